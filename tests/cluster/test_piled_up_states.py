"""Removals on full disks don't depend on how soon clean-up deletes the states before theirs."""

import random

import pytest

from backed_up import SCHEMA
from own_network import run_scenario, run_script
from small_disks import cluster_on_small_disks, leave_room

LONG = 100_000
SINGLES = 12


def single_withdrawals_follow_a_long_one(folder):
    ids = random.Random(1).sample(range(1 << 62), LONG + SINGLES)
    (facts := folder / "t.csv").write_text("id,d,n\n" + "".join(f"{i},a,1\n" for i in ids))
    (leavers := folder / "ids").write_text("".join(f"{i}\n" for i in ids[:LONG]))
    with cluster_on_small_disks(folder, 80) as (cluster, disks):
        cluster.create(SCHEMA.format("t"))
        cluster.load("t", "first", facts)
        cluster.kill("controller-0", "controller-1", "controller-2")  # This holds up clean-up.
        leave_room(disks, 0)
        cluster.run("withdraw", "--table", "t", "--file", leavers)
        for leaver in ids[LONG:]:
            done = cluster.run("withdraw", "--table", "t", leaver, check=False)
            assert done.returncode == 0, f"one id: {done.stderr!r}"
        assert cluster.query("SELECT count(*) FROM t") == [(0,)]


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="one id: .*No space left"),
    reason="journal/bugs/states-pile-up-on-full-disks.md",
)
def test_single_withdrawals_follow_a_long_one_on_full_disks(tmp_path, capfd):
    assert run_script(__file__, tmp_path) == 0, capfd.readouterr().err


if __name__ == "__main__":
    run_scenario(single_withdrawals_follow_a_long_one)
