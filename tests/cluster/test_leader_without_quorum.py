"""The leading controller reaches three nodes, but too few witnesses to commit. Another must lead.

It needs what the history checker's partitions need, and runs in a process of its own.
"""

from types import SimpleNamespace

from harness import BIN, Cluster, wait_until
from history.faults import _cut
from history.lab import Lab
from own_network import run_scenario, run_script
from small_table import TOTALS, fill, totals


def lose_a_node_while_the_leader_reaches_few(folder):
    with Lab(BIN / "shellcube", folder / "cluster", isolated=True) as lab:
        (cluster := Cluster(lab.cluster)).status()
        fill(cluster).wait_until_healthy()
        leader = wait_until(lambda: cluster.status()["leader"])
        # Six witnesses need four for a commit. The other controllers reach five.
        with _cut(SimpleNamespace(lab=lab), ([leader], ["node-4", "node-5"], "original")):
            cluster.kill("node-1")

            def is_repaired():
                status = cluster.status()
                lost = next(node for node in status["nodes"] if node["name"] == "node-1")
                return not lost["in_ring"] and lost["files"] == 0

            wait_until(is_repaired, 75, "the lost node's shards to regain three copies")
            assert cluster.query(TOTALS) == totals()


def test_a_lost_node_is_repaired_although_the_leader_lacks_a_quorum(tmp_path):
    assert run_script(__file__, tmp_path) == 0


if __name__ == "__main__":
    run_scenario(lose_a_node_while_the_leader_reaches_few)
