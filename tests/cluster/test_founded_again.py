"""The first nodes' hosts were retired and erased. They run again while the catalog is reset."""

import base64
import shutil
import tomllib

import pytest
from test_controller import CATALOG
from test_lost_disks import CONTROLLERS, launch, nodes
from test_old_catalog import ask_etcd

from harness import Cluster, wait_until
from small_table import TOTALS, fill, load_small, totals

SMALL = ("--threads", 1, "--memory-mib", 256)
FIRST = nodes(0, 1, 2)


def has_key(cluster, key):
    prefix = "shellcube/" + tomllib.loads((cluster.folder / "cluster.toml").read_text())["id"]
    encoded = base64.b64encode(f"{prefix}/{key}".encode()).decode()
    reply = wait_until(lambda: ask_etcd(cluster, "catalog-0", "kv/range", key=encoded))
    return "kvs" in reply


def forget_founding(cluster):
    for mark in "founded", "run/founded":
        (cluster.folder / mark).unlink(missing_ok=True)


def test_nothing_is_founded_while_data_and_run_are_not_mounted(make_cluster, tmp_path):
    cluster = fill(make_cluster(nodes=3, disks=1, options=SMALL))
    cluster.down()
    for name in "data", "run":
        shutil.move(cluster.folder / name, tmp_path / name)
    cluster.start(*CATALOG)
    launch(cluster, *CONTROLLERS, *FIRST)
    wait_until(
        lambda: (
            has_key(cluster, "cluster/root")
            or any("the cluster has existed" in cluster.log(name) for name in CONTROLLERS)
        )
    )
    assert not has_key(cluster, "cluster/root")
    cluster.down()
    for name in "data", "run":
        shutil.rmtree(cluster.folder / name)
        shutil.move(tmp_path / name, cluster.folder / name)
    cluster.up()
    assert cluster.query(TOTALS) == totals(1)


@pytest.mark.parametrize("kept_hosts", ["catalog", "controllers"])
def test_an_old_cluster_toml_founds_no_second_history(make_cluster, kept_hosts):
    cluster = fill(make_cluster(nodes=3, disks=1, options=SMALL))
    own = shutil.ignore_patterns("data", "logs", "run", "founded")
    stale = Cluster(shutil.copytree(cluster.folder, cluster.folder.with_name("stale"), ignore=own))
    try:
        cluster.run("down", "--name", *CONTROLLERS)
        # So that only catalog members have written to the one folder, and controllers to the other.
        cluster.run("down", "--name", *CATALOG)
        forget_founding(cluster)
        cluster.start(*CATALOG)
        stale.start(*CONTROLLERS)
        cluster.run("node add", "--count", 3, *SMALL)
        cluster.run("node remove", *FIRST)
        stale.run("down", "--name", *CONTROLLERS)
        cluster.run("down", "--name", *CATALOG)
        replaced = stale if kept_hosts == "catalog" else cluster
        forget_founding(replaced)
        cluster.run("reset-catalog")
        cluster.start(*CATALOG)
        if kept_hosts == "catalog":
            wait_until(lambda: has_key(cluster, "cluster/founded"))

        launch(stale, *CONTROLLERS, *FIRST)
        wait_until(
            lambda: (
                has_key(cluster, "cluster/root")
                or any("the cluster has existed" in stale.log(name) for name in CONTROLLERS)
            )
        )
        assert not has_key(cluster, "cluster/root")
    finally:
        stale.run("down", "--name", *CONTROLLERS, *FIRST)

    cluster.up()
    assert cluster.status()["epoch"] == 1
    load_small(cluster, "second")
    assert cluster.query(TOTALS) == totals(2)


def test_new_hosts_found_nothing_while_a_catalog_host_is_silent(make_cluster):
    cluster = fill(make_cluster(nodes=3, disks=1, options=SMALL))
    cluster.down()
    new = make_cluster(start=False)
    shutil.copytree(
        cluster.folder, new.folder, ignore=shutil.ignore_patterns("data", "logs", "run", "founded")
    )
    launch(new, *FIRST, *CATALOG[:4])
    new.run("wait", "--name", *CATALOG[:4])
    new.status()
    launch(new, *CONTROLLERS)
    wait_until(
        lambda: (
            has_key(new, "cluster/root")
            or any("catalog-4 has yet to confirm" in new.log(name) for name in CONTROLLERS)
        )
    )
    assert not has_key(new, "cluster/root")
    cluster.start("catalog-4")
    wait_until(lambda: has_key(new, "cluster/founded"))
    assert not has_key(new, "cluster/root")


def test_a_cluster_that_never_had_a_version_is_founded_after_a_reset(make_cluster):
    cluster = make_cluster(nodes=3, disks=1, options=SMALL)
    cluster.down()
    for name in ("data", "run"):
        shutil.rmtree(cluster.folder / name)
    forget_founding(cluster)
    cluster.start(*CATALOG)
    cluster.down()
    cluster.run("reset-catalog")
    cluster.up()
    assert fill(cluster).query(TOTALS) == totals(1)


def test_an_earlier_clusters_mark_stops_no_new_one(make_cluster):
    cluster = make_cluster(nodes=3, disks=1, options=SMALL)
    mark, settings = cluster.folder / "founded", cluster.folder / "cluster.toml"
    wait_until(mark.exists)
    cluster.down()
    for name in "data", "run", "logs", "credentials":
        shutil.rmtree(cluster.folder / name)
    settings.unlink()
    cluster.run("up", "--nodes", 3, "--disks", 1, *SMALL, timeout=60)
    wait_until(lambda: mark.read_text() == tomllib.loads(settings.read_text())["id"])
