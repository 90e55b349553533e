"""A node that answers, but can't build, costs only time."""

import contextlib
import shutil

from test_learned_cuboids import check, filled, ids, optimize

from harness import Cluster, wait_until
from small_table import TOTALS, fill, load_small, totals


def test_a_load_does_without_a_node_that_has_lost_its_key(make_cluster, tmp_path):
    cluster, host = make_cluster(disks=1), Cluster(tmp_path)
    cluster.run("down", "--name", "node-2")
    shutil.copytree(cluster.folder / "credentials", tmp_path / "credentials")
    shutil.copy(cluster.folder / "cluster.toml", tmp_path)
    (tmp_path / "data").mkdir()
    shutil.move(cluster.folder / "data/node-2", tmp_path / "data/node-2")
    try:
        host.run("start", "--name", "node-2")
        fill(cluster).wait_until_healthy()
        (tmp_path / "credentials/node.key").unlink()
        load_small(cluster, "second")
        assert cluster.query(TOTALS) == totals(2)
        problem = "unreadable or about to expire: node-2"
        wait_until(lambda: problem in str(cluster.status()["problems"]))
    finally:
        host.run("down", "--name", "node-2")


@contextlib.contextmanager
def on_own_host(cluster, folder, node):
    """Yields the key that only this node uses."""
    host = Cluster(folder)
    cluster.run("down", "--name", node)
    shutil.copytree(cluster.folder / "credentials", folder / "credentials")
    shutil.copy(cluster.folder / "cluster.toml", folder)
    (folder / "data").mkdir()
    shutil.move(cluster.folder / "data" / node, folder / "data" / node)
    try:
        host.run("start", "--name", node)
        yield folder / "credentials/node.key"
    finally:
        host.run("down", "--name", node)


def test_a_withdrawal_does_without_any_one_builder(make_cluster, tmp_path):
    cluster, nodes = make_cluster(disks=1), [f"node-{i}" for i in range(5)]
    with contextlib.ExitStack() as hosts:
        keys = [hosts.enter_context(on_own_host(cluster, tmp_path / node, node)) for node in nodes]
        check(filled(cluster), "training")
        optimize(cluster)
        assert ids(cluster)
        cluster.wait_until_healthy()
        for person, key in enumerate(keys):
            aside = key.rename(key.with_suffix(".aside"))
            cluster.run("withdraw", "--table", "visits", "--timeout", 60, person)
            aside.rename(key)
        assert cluster.query("SELECT count(*) FROM visits WHERE person < 5") == [(0,)]
