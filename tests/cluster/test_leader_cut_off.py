"""The leading controller reaches the catalog, but no node. Another must do its work.

It needs what the history checker's partitions need, and runs in a process of its own.
"""

from types import SimpleNamespace

from harness import BIN, Cluster, wait_until
from history.faults import _cut
from history.lab import Lab
from own_network import run_scenario, run_script
from small_table import TOTALS, fill, totals


def lose_a_node_while_the_leader_reaches_none(folder):
    with Lab(BIN / "shellcube", folder / "cluster", isolated=True) as lab:
        (cluster := Cluster(lab.cluster)).status()
        fill(cluster).wait_until_healthy()
        leader = wait_until(lambda: cluster.status()["leader"])
        aim = SimpleNamespace(lab=lab)
        with _cut(aim, ([leader], lab.named("node"), "original")):
            cluster.kill("node-1")

            def is_repaired():
                status = cluster.status()
                lost = next(node for node in status["nodes"] if node["name"] == "node-1")
                return not lost["witness"] and status["under_replicated"] == 0

            wait_until(is_repaired, 120, "the lost node's shards to regain three copies")
            assert cluster.query(TOTALS) == totals()


def test_a_lost_node_is_repaired_although_the_leader_reaches_no_node(tmp_path):
    assert run_script(__file__, tmp_path) == 0


if __name__ == "__main__":
    run_scenario(lose_a_node_while_the_leader_reaches_none)
