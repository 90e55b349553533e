"""A part whose own links are bad holds up its batch, but makes no other part feed again. It runs in
a process of its own, since it has its own network.
"""

import subprocess

from test_load_faults import acknowledged, start_part, write_parts

from harness import BIN, Cluster
from history.faults import _add_rules, _nft
from history.lab import Lab, group_of
from own_network import run_scenario, run_script
from points import command_of, point
from typed_table import TypedTable


def load_with_a_part_cut_off(lab, folder, cut_nodes):
    (cluster := Cluster(lab.cluster)).status()
    table = TypedTable(cluster)
    files, rows = write_parts(folder, 3)
    ports = {lab.members()[name]["port"] for name in lab.named("node")[:cut_nodes]}
    group = group_of("loader-9")

    writer, second = (start_part(table, files, part) for part in (1, 2))
    words = ["--table", table.name, "--batch", "night", "--part", "3/3", files[2]]
    command = cluster.command("load", *words)
    with point("load.before_feed", lambda pid: "3/3" in command_of(pid)) as feeding:
        third = subprocess.Popen(command, stdout=subprocess.PIPE, text=True, group=group)
        feeding.reached()
        _add_rules("cut", "output", f"meta skgid {group} tcp dport {ports} reject with tcp reset")
    if cut_nodes < 3:  # Each slice still has a builder that it reaches.
        third.wait(120)
    else:
        said = next(line for line in writer.stderr if "part 3 couldn't feed" in line)
        assert "trying again" not in said
    _nft("delete table inet cut")
    assert len(acknowledged(third, writer)) == 1
    assert "trying again" not in second.communicate()[1]
    table.assert_holds(rows)


def load_with_parts_cut_off(folder):
    with Lab(BIN / "shellcube", folder / "cluster", isolated=True) as lab:
        for cut_nodes in 2, 5:
            load_with_a_part_cut_off(lab, folder, cut_nodes)


def test_a_part_with_bad_links_tries_again_alone(tmp_path):
    assert run_script(__file__, tmp_path) == 0


if __name__ == "__main__":
    run_scenario(load_with_parts_cut_off)
