"""A part whose links are broken is run on another machine, as the manual says."""

import os
import subprocess
import time

import pytest

from conftest import cluster_factory
from own_network import run_scenario, run_script
from points import point
from small_table import fill

CUT_OFF = 60999  # The group of the process whose links are broken.


def load_with_a_moved_part(folder):
    with cluster_factory() as make:
        cluster = fill(make())
        nodes = [cluster.member(f"node-{i}")["address"].rpartition(":")[2] for i in range(5)]
        rule = f"meta skgid {CUT_OFF} tcp dport {{{', '.join(nodes)}}} reject with tcp reset"
        chain = f"chain out {{ type filter hook output priority 0; {rule}; }}"

        def run_part(part, **options):
            arguments = "--table", "visits", "--batch", "b", "--timeout", 30, "--part", f"{part}/3"
            command = cluster.command("load", *arguments, folder / f"{part}.csv")
            return subprocess.Popen(command, stderr=subprocess.PIPE, text=True, **options)

        for part in 1, 2, 3:
            rows = "".join(f"{i},r0,c0,F,{part}\n" for i in range(1000))
            (folder / f"{part}.csv").write_text(f"participant_id,region,clinic,sex,cost\n{rows}")
        with point("load.before_feed") as feeding:
            first, broken = run_part(1), run_part(2, group=CUT_OFF)
            feeding.reached(broken.pid)
            subprocess.run(["nft", f"table inet broken {{ {chain}; }}"], check=True)
        assert "trying again" in broken.stderr.readline()
        if os.environ["STOPPED"] == "before":
            broken.kill()
        moved = run_part(2)
        time.sleep(10)  # It has fed, and the broken one has tried again since.
        broken.kill()
        parts = [first, moved, run_part(3)]
        try:
            assert first.wait() == 0, first.stderr.read()[-300:]
            assert [part.wait() for part in parts] == [0, 0, 0]
        finally:
            for part in parts:
                part.kill()
        assert cluster.query("SELECT count(*) FROM visits") == [(6000,)]


@pytest.mark.parametrize("stopped", ["before", "after"])
def test_the_batch_commits_whenever_the_broken_part_is_stopped(tmp_path, monkeypatch, stopped):
    monkeypatch.setenv("STOPPED", stopped)
    assert run_script(__file__, tmp_path) == 0


if __name__ == "__main__":
    run_scenario(load_with_a_moved_part)
