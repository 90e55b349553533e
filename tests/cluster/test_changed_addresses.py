"""Nodes change their addresses as docs/reference/cluster-folder.md says."""

from harness import free_port
from small_table import TOTALS, fill, load_small, totals

NODES = [f"node-{number}" for number in range(5)]


def readdress(cluster, name):
    old = cluster.member(name)["address"].rpartition(":")[2]
    settings = cluster.folder / "cluster.toml"
    text = settings.read_text()
    assert f"\nport = {old}\n" in text
    settings.write_text(text.replace(f"\nport = {old}\n", f"\nport = {free_port()}\n"))


def test_a_stopped_cluster_starts_after_all_its_nodes_have_new_addresses(make_cluster):
    cluster = fill(make_cluster(disks=1))
    cluster.wait_until_healthy()
    cluster.down()
    for name in NODES:
        readdress(cluster, name)
    cluster.run("start", "--wait", 10, check=False)
    cluster.run("node add", "--name", *NODES)
    cluster.wait_until_healthy()
    assert cluster.query(TOTALS) == totals()


def test_a_transaction_follows_nodes_to_their_new_addresses(make_cluster):
    cluster = fill(make_cluster(disks=1))
    cluster.wait_until_healthy()
    with cluster.connect() as session:
        session.execute("SET shellcube.result_cache = off; SET shellcube.use_cubes = off")
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert session.execute(TOTALS).fetchall() == totals()
        load_small(cluster, "second")
        for name in NODES:
            cluster.run("down", "--name", name)
            readdress(cluster, name)
            cluster.run("start", "--name", name, "--wait", 0)
            cluster.run("node add", "--name", name)
            cluster.wait_until_healthy()
            assert cluster.query(TOTALS) == totals(2)
            assert session.execute(TOTALS).fetchall() == totals()
