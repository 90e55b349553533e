"""Too few witnesses are left to publish a version. Nothing commits one, so queries go on."""

import contextlib

from test_controller import CATALOG
from test_late_disks import away, is_out_of_use
from test_lost_disks import CONTROLLERS, nodes

from harness import wait_until
from small_table import TOTALS, fill, load_small, querying, totals
from tapped_catalog import puts_of, tapped

SMALL = ("--threads", 1, "--memory-mib", 256)


def test_a_load_waits_for_a_write_quorum_before_it_commits(make_cluster, tmp_path):
    cluster = fill(make_cluster(nodes=9, disks=1, options=SMALL))
    cluster.wait_until_healthy()
    # No shard has all three of its copies on these.
    down = [node["name"] for node in cluster.status()["nodes"] if node["witness"]][0:6:2]
    cluster.kill(*down)
    facts = tmp_path / "facts.csv"
    facts.write_text("participant_id,region,clinic,sex,cost\n7777,r0,c0,F,1.25\n")
    with querying(cluster):
        load = cluster.spawn("load", "--table", "visits", "--batch", "second", facts)
        waiting = next(line for line in load.stderr if "witnesses" in line)
        assert cluster.query(TOTALS) == totals()
    assert all(name in waiting for name in down)
    cluster.start(down[0])
    assert load.wait(60) == 0
    assert cluster.query("SELECT count(*) FROM visits WHERE participant_id = 7777") == [(1,)]


def test_an_election_in_the_catalog_stops_no_query(make_cluster):
    cluster = fill(make_cluster(nodes=3, disks=1, options=SMALL))
    cluster.wait_until_healthy()
    cluster.kill("node-2", *CONTROLLERS)
    cluster.restart(*CATALOG)
    logged = {name: len(cluster.log(name)) for name in CONTROLLERS}
    with querying(cluster):
        cluster.start(*CONTROLLERS)
        wait_until(
            lambda: any(
                "needs the witnesses node-2" in cluster.log(name)[since:]
                for name, since in logged.items()
            )
        )
        assert cluster.query(TOTALS) == totals()
    cluster.start(*nodes(2))
    assert load_small(cluster, "second") == 2


def count_elections(cluster):
    return sum(cluster.log(name).count(f"{name} leads") for name in CONTROLLERS)


def test_a_witness_without_a_working_disk_counts_in_no_write_quorum(make_cluster):
    cluster = fill(make_cluster(nodes=9, disks=1, options=SMALL))
    cluster.wait_until_healthy()
    *down, sick = [node["name"] for node in cluster.status()["nodes"] if node["witness"]][0:6:2]
    with away(cluster.paths(sick)):
        wait_until(lambda: is_out_of_use(cluster, int(sick.removeprefix("node-")), 0))
        # Queries must wait if the quorum goes during the last sync of a repair's commit.
        cluster.kill(*CONTROLLERS)
        assert cluster.query(TOTALS) == totals()  # It finishes any such sync.
        cluster.kill(*down)
        elections = count_elections(cluster)
        cluster.start(*CONTROLLERS)
        wait_until(lambda: count_elections(cluster) > elections)
        dropping = cluster.spawn("drop", "--table", "visits")
        assert sick in next(line for line in dropping.stderr if "witnesses" in line)
        assert cluster.query(TOTALS) == totals()
    assert dropping.wait(60) == 0


def test_a_witness_whose_disk_fails_during_a_commit_is_named(make_cluster, tmp_path):
    cluster = make_cluster(start=False)
    with tapped(cluster, tmp_path, ["node,gateway", "node", "node"]) as tap:
        fill(cluster)
        cluster.kill(*CONTROLLERS)  # So that the next commit is the command's.
        disks = cluster.paths("node-2")
        with contextlib.ExitStack() as fault:

            def fail_at_the_commit(request):
                if any(key.endswith("/cluster/root") for key in puts_of(request)):
                    tap.before_request = lambda request: None
                    fault.enter_context(away(disks))

            tap.before_request = fail_at_the_commit
            dropping = cluster.spawn("drop", "--table", "visits")
            wait_until(lambda: "no disk can keep" in cluster.log("node-2"))
            assert "node-2" in next(line for line in dropping.stderr if "witnesses" in line)
        assert dropping.wait(60) == 0
