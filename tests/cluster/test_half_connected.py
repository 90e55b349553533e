"""Nodes that the loader reaches, but other nodes don't. Needs what the history checker's
partitions need, and runs in a process of its own, since it has its own network.
"""

from types import SimpleNamespace

from test_controller import assert_right, wait_until_settled
from test_query_path import loaded

from harness import BIN, Cluster
from history.faults import _cut
from history.lab import Lab
from own_network import run_scenario, run_script


def load_beside_two_cut_off_nodes(folder):
    with Lab(BIN / "shellcube", folder / "cluster", isolated=True) as lab:
        (cluster := Cluster(lab.cluster)).status()
        facts = loaded(cluster, 3000)
        few, rest = lab.named("node")[:2], lab.named("node")[2:]
        aim = SimpleNamespace(lab=lab)
        with _cut(aim, (few, rest, "original"), (rest, few, "original")):
            run = cluster.run
            complaints = []
            cluster.run = lambda *words: complaints.append((done := run(*words)).stderr) or done
            facts.load("while cut off", 1000)
            assert "trying again" not in complaints[0]
            wait_until_settled(cluster)
            # The two have been given their share, so they can stand in for others.
            cluster.kill(rest[0], rest[-1])
            assert_right(facts)
        assert not aim.missed


def test_loads_go_on_beside_two_nodes_that_are_cut_off_from_the_others(tmp_path):
    assert run_script(__file__, tmp_path) == 0


if __name__ == "__main__":
    run_scenario(load_beside_two_cut_off_nodes)
