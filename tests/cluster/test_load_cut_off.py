"""A part whose own links are bad holds up its batch, but makes no other part feed again. It runs in
a process of its own, since it has its own network.
"""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from test_half_connected import NOT_ISOLATED
from test_load_faults import acknowledged, start_part, write_parts

from harness import BIN, Cluster
from history.faults import _add_rules, _nft
from history.lab import Lab, enter_namespaces, group_of
from typed_table import TypedTable


def load_with_a_part_cut_off(folder):
    with Lab(BIN / "shellcube", folder / "cluster", isolated=True) as lab:
        (cluster := Cluster(lab.cluster)).status()
        table = TypedTable(cluster)
        files, rows = write_parts(folder, 3)
        ports = {lab.members()[name]["port"] for name in lab.named("node")[:2]}
        group = group_of("loader-9")
        _add_rules("cut", "output", f"meta skgid {group} tcp dport {ports} reject with tcp reset")

        writer, second = (start_part(table, files, part) for part in (1, 2))
        words = ["--table", table.name, "--batch", "night", "--part", "3/3", files[2]]
        command = cluster.command("load", *words)
        third = subprocess.Popen(command, stdout=subprocess.PIPE, text=True, group=group)
        said = next(line for line in writer.stderr if "part 3 couldn't feed" in line)
        assert "trying again" not in said
        _nft("delete table inet cut")
        assert len(acknowledged(third, writer)) == 1
        assert "trying again" not in second.communicate()[1]
        table.assert_holds(rows)


def test_a_part_with_bad_links_tries_again_alone(tmp_path):
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    done = subprocess.run([sys.executable, __file__, tmp_path], env=environment, check=False)
    if done.returncode == NOT_ISOLATED:
        pytest.skip("partitions need root, nftables and iproute2")
    assert done.returncode == 0


if __name__ == "__main__":
    if not enter_namespaces():
        sys.exit(NOT_ISOLATED)
    load_with_a_part_cut_off(Path(sys.argv[1]))
