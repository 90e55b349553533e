"""Each node can't reach one other, which is too far away to be called before a plan is made. So
whichever two build a cube, each lacks some node's pieces. It has its own network.
"""

import re
from types import SimpleNamespace

from harness import BIN, Cluster
from history.faults import _cut
from history.lab import Lab
from own_network import run_scenario, run_script
from small_table import TOTALS, fill, load_small, totals

NODES = 16


def load_across_broken_links(folder):
    with Lab(BIN / "shellcube", folder / "cluster", isolated=True, nodes=NODES) as lab:
        (cluster := Cluster(lab.cluster)).status()
        fill(cluster)
        nodes = lab.named("node")
        opposite = nodes[NODES // 2 :] + nodes[: NODES // 2]
        aim = SimpleNamespace(lab=lab)
        with _cut(aim, *(([a], [b], "original") for a, b in zip(nodes, opposite, strict=True))):
            run = cluster.run
            complaints = []
            cluster.run = lambda *words: complaints.append((done := run(*words)).stderr) or done
            load_small(cluster, "second", "--timeout", 120)
            # On a busy machine a builder may really be starved.
            assert not re.findall("trying again(?!.*very slow).*", complaints[0])
        assert not aim.missed
        assert cluster.query(TOTALS) == totals(2)
        assert cluster.query("SELECT count(*) FROM visits") == [totals(2)[0][:1]]


def test_a_load_commits_in_one_try_though_no_builder_is_reached_by_all(tmp_path):
    assert run_script(__file__, tmp_path) == 0


if __name__ == "__main__":
    run_scenario(load_across_broken_links)
