"""The path from a gateway's coordinator to the nodes: retries, hedges, the tree and the cache."""

import re
import threading
import tomllib

import psycopg
import pytest

from harness import wait_until
from query_facts import BY_REGION, SCHEMA, check_under_faults, loaded, metric, pause_each


@pytest.fixture(scope="module")
def facts(shared_cluster):
    return loaded(shared_cluster)


def test_paused_and_restarted_nodes_fail_no_query(facts):
    cluster = facts.cluster
    names = [f"node-{i}" for i in range(5)]
    restarts = [lambda name=name: cluster.restart(name) for name in names]
    check_under_faults(facts, [*pause_each(cluster, names), *restarts])
    assert metric(cluster, "gateway-0", "query_hedges_total") > 0
    assert metric(cluster, "gateway-0", "query_retries_total") > 0


def test_a_slow_scan_is_logged_with_its_last_node(facts):
    cluster = facts.cluster
    names = [f"node-{i}" for i in range(5)]
    with facts.connect() as connection:
        connection.execute("SET shellcube.use_cubes = off")
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        connection.execute(BY_REGION)  # The next statement needs no witness.
        before = len(cluster.log("gateway-0"))
        cluster.pause(*names)
        threading.Timer(1, cluster.resume, names).start()
        assert connection.execute(BY_REGION).fetchall() == facts.by_region()
    logged = cluster.log("gateway-0")[before:]
    assert re.search(
        r"a slow scan took \d+ ms.* Last, node-\d was asked .* of merging 0 kB", logged
    )


def test_a_statements_later_scans_keep_its_place(facts):
    def ages():
        name = "node_query_age_seconds_total"
        return sum(metric(facts.cluster, f"node-{node}", name) for node in range(5))

    scan = "SELECT sum(cost) FROM facts WHERE cost > {}"
    with facts.connect() as connection:
        before = ages()
        connection.execute(f"{scan.format(1)}; SELECT pg_sleep(2); {scan.format(2)}")
    assert ages() - before >= 2


def test_the_result_cache_serves_one_epoch(facts):
    def hits():
        return metric(facts.cluster, "gateway-0", 'query_seconds_count{path="result_cache"}')

    for batch in ("second", "third"):
        facts.load(batch, 300)
        before = hits()
        assert facts.cluster.query(BY_REGION) == facts.by_region()
        assert hits() == before
        assert facts.cluster.query(BY_REGION) == facts.by_region()
        assert hits() == before + 1
        with facts.connect() as uncached:
            assert uncached.execute(BY_REGION).fetchall() == facts.by_region()
        assert hits() == before + 1


def test_new_labels_are_fetched_before_their_commit(facts):
    cluster = facts.cluster
    before = metric(cluster, "gateway-0", "dictionaries_foreseen_total")
    # The announcement is sent before the build, and the commit may still overtake it.
    for number in range(5):
        path = cluster.folder.parent / "labels.csv"
        path.write_text(f"person,cost,region,site,year\n1,5,z{number},s0,2020")
        cluster.load("facts", f"labels-{number}", path)
        facts.rows.append((1, 5, f"z{number}", "s0", 2020))
        assert cluster.query(BY_REGION) == facts.by_region()
    assert metric(cluster, "gateway-0", "dictionaries_foreseen_total") > before


def test_an_unreachable_slice_is_waited_for_and_then_named(facts):
    cluster = facts.cluster
    names = [f"node-{i}" for i in range(3)]
    with facts.connect() as connection:
        # The transaction has its epoch, so it doesn't need the witnesses among these nodes.
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        connection.execute("SELECT shellcube.epoch()")
        connection.execute("SAVEPOINT pinned")
        cluster.kill(*names, "node-3")
        with pytest.raises(
            psycopg.OperationalError, match=r"slice \d+ of table facts.*unreachable"
        ):
            connection.execute(BY_REGION)
        assert re.search("slow query.*sqlstate=08006", cluster.log("gateway-0"))

        connection.execute("ROLLBACK TO pinned")
        starter = threading.Timer(1, cluster.up)
        starter.start()
        assert connection.execute(BY_REGION).fetchall() == facts.by_region()
        starter.join()


def test_a_merge_tree_survives_faults_at_every_node(make_cluster, monkeypatch):
    monkeypatch.setenv("SHELLCUBE_TREE_FROM_NODES", "2")
    cluster = make_cluster(nodes=8, disks=1)
    facts = loaded(cluster)
    names = [f"node-{i}" for i in range(8)]
    faults = [
        *pause_each(cluster, names),
        lambda: cluster.restart("node-1"),
        lambda: cluster.kill("node-2", "node-3"),
    ]
    check_under_faults(facts, faults)
    assert metric(cluster, "node-0", "node_query_branches_total") > 0


def test_groups_too_many_for_the_nodes_come_in_passes(make_cluster):
    cluster = make_cluster(nodes=3, options=["--memory-mib", 48])
    facts = loaded(cluster, 400_000)
    wide = "SELECT cost, person, site, sum(cost), min(year), max(year) FROM facts GROUP BY 1, 2, 3"
    expected = [
        (cost, person, site, cost, year, year) for person, cost, _, site, year in facts.rows
    ]
    with facts.connect() as connection:
        assert sorted(connection.execute(wide).fetchall()) == sorted(expected)
        assert "exchange, pass" in str(connection.execute(f"EXPLAIN ANALYZE {wide}").fetchall())
    assert cluster.query(BY_REGION) == facts.by_region()


def test_lost_cubes_fall_back_to_the_slices(make_cluster):
    cluster = make_cluster(nodes=3, disks=1)
    facts = loaded(cluster, 100_000)
    sql = "SELECT sum(cost) FROM facts WHERE region = 'r1'"
    expected = [(cost,) for region, _, cost in facts.by_region() if region == "r1"]

    def check(path):
        with facts.connect() as connection:
            assert connection.execute(sql).fetchall() == expected
            assert f"Path: {path}" in str(connection.execute(f"EXPLAIN ANALYZE {sql}").fetchall())

    check("cube")
    cluster.down()
    for cube in cluster.folder.glob("data/node-*/disk-0/files-v1/1-2-*"):
        cube.unlink()
    cluster.up()
    check("assembly")


def test_holders_that_each_lost_a_different_slice_still_answer(make_cluster):
    cluster = make_cluster(nodes=3, disks=1)
    facts = loaded(cluster)
    cluster.down()
    runs = sorted(path.name for path in cluster.folder.glob("data/node-0/disk-0/files-v1/1-1-*"))
    for node in range(3):
        # Each loses a third of the slices, so no parcel is whole anywhere.
        for run in runs[node::3]:
            (cluster.folder / f"data/node-{node}/disk-0/files-v1" / run).unlink()
    # Without a controller, nothing is repaired.
    members = tomllib.loads((cluster.folder / "cluster.toml").read_text())["member"]
    cluster.start(*(f"{m['role']}-{m['id']}" for m in members if m["role"] != "controller"))
    assert cluster.query(BY_REGION) == facts.by_region()


def test_an_old_epoch_finds_its_files_on_their_new_holders(make_cluster):
    cluster = make_cluster(nodes=3, disks=1)
    facts = loaded(cluster)
    first_holders = [f"node-{i}" for i in range(3)]
    cluster.create(SCHEMA.replace('"facts"', '"other"'))
    with facts.connect() as connection:
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        [(epoch,)] = connection.execute("SELECT shellcube.epoch()")
        assert cluster.load("other", "later", cluster.folder.parent / "first.csv") > epoch
        # One at a time, since six nodes would split the slices into new files.
        for name in first_holders:
            cluster.run("node add", "--count", 1)
            cluster.run("node drain", name)
        wait_until(lambda: cluster.status()["misplaced_shards"] == 0)
        assert cluster.query(BY_REGION) == facts.by_region()
        cluster.kill(*first_holders)
        assert connection.execute(BY_REGION).fetchall() == facts.by_region()
