"""Removals on full disks don't depend on how soon clean-up deletes the states before theirs."""

import os
import random

import pytest

from backed_up import SCHEMA
from harness import wait_until
from own_network import run_scenario, run_script
from small_disks import cluster_on_small_disks, leave_room

LONG = 100_000
SINGLES = 12
CONTROLLERS = "controller-0", "controller-1", "controller-2"


def load(cluster):
    ids = random.Random(1).sample(range(1 << 62), LONG + SINGLES)
    (facts := cluster.folder / "t.csv").write_text("id,d,n\n" + "".join(f"{i},a,1\n" for i in ids))
    cluster.create(SCHEMA.format("t"))
    cluster.load("t", "first", facts)
    return ids


def states_on(disks):
    return {file.name.split("-")[3] for disk in disks for file in disk.glob("files-v1/0-0-0-*")}


def withdraw_on_full_disks(cluster, disks, ids, meanwhile=lambda: None):
    (leavers := cluster.folder / "ids").write_text("".join(f"{i}\n" for i in ids[:LONG]))
    leave_room(disks, 0)
    cluster.run("withdraw", "--table", "t", "--file", leavers)
    for leaver in ids[LONG:]:
        meanwhile()
        done = cluster.run("withdraw", "--table", "t", leaver, check=False)
        assert done.returncode == 0, f"one id: {done.stderr!r}"
    assert cluster.query("SELECT count(*) FROM t") == [(0,)]


def single_withdrawals_follow_a_long_one(cluster, disks):
    ids = load(cluster)
    cluster.kill(*CONTROLLERS)  # This holds up clean-up.
    withdraw_on_full_disks(cluster, disks, ids)


def another_program_takes_what_the_states_free(cluster, disks):
    ids = load(cluster)
    cluster.kill(*CONTROLLERS)
    withdraw_on_full_disks(cluster, disks, ids, lambda: leave_room(disks, 0))


def the_reserve_is_there_when_the_load_ends(cluster, disks):
    load(cluster)
    assert min((disk / "reserve").stat().st_size for disk in disks) >= 30 * LONG


def an_open_transaction_keeps_its_facts(cluster, disks):
    ids = load(cluster)
    cluster.kill(*CONTROLLERS)  # The next leader must read the pinned state from the nodes.
    before = states_on(disks)
    with cluster.connect() as session:
        session.execute("SET shellcube.result_cache = off; SET shellcube.use_cubes = off")
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert session.execute("SELECT count(*) FROM t").fetchall() == [(len(ids),)]
        withdraw_on_full_disks(cluster, disks, ids)
        assert not states_on(disks) & before
        for disk in disks:
            (disk / "other").unlink()
        cluster.start(*CONTROLLERS)

        def is_cleaned():
            return cluster.status()["purged"] or "a transaction" in cluster.run("status").stdout

        wait_until(is_cleaned, 240)
        wait_until(lambda: all(states_on([disk]) & before for disk in disks))  # For restarts.
        assert session.execute("SELECT sum(n) FROM t").fetchall() == [(len(ids),)]
    wait_until(lambda: cluster.status()["purged"], 240)


def restarts_keep_an_open_transactions_state(cluster, disks):
    """Without it, the next leader ignores the pin, and deletes the transaction's facts."""
    ids = load(cluster)
    cluster.kill(*CONTROLLERS)
    before = states_on(disks)
    with cluster.connect() as session:
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t")
        withdraw_on_full_disks(cluster, disks, ids)
        for disk in disks:
            (disk / "other").unlink()
        for node in range(len(disks)):
            cluster.run("down", "--name", f"node-{node}")
            cluster.start(f"node-{node}")
        assert states_on(disks) & before, "the pinned state is gone"


def on_small_disks(folder):
    with cluster_on_small_disks(folder, 80) as (cluster, disks):
        globals()[os.environ["SCENARIO"]](cluster, disks)


@pytest.mark.parametrize(
    "scenario",
    [
        "single_withdrawals_follow_a_long_one",
        "the_reserve_is_there_when_the_load_ends",
        "an_open_transaction_keeps_its_facts",
        pytest.param(
            "restarts_keep_an_open_transactions_state",
            marks=pytest.mark.xfail(
                strict=True,
                raises=pytest.RaisesExc(AssertionError, match="Error: the pinned state is gone"),
                reason="journal/bugs/restarts-lost-a-moved-state.md",
            ),
        ),
        pytest.param(
            "another_program_takes_what_the_states_free",
            marks=pytest.mark.xfail(
                strict=True,
                raises=pytest.RaisesExc(AssertionError, match="one id: .*No space left"),
                reason="journal/bugs/another-program-drains-the-reserve.md",
            ),
        ),
    ],
)
def test_commits_find_room(tmp_path, monkeypatch, capfd, scenario):
    monkeypatch.setenv("SCENARIO", scenario)
    assert run_script(__file__, tmp_path) == 0, capfd.readouterr().err


if __name__ == "__main__":
    run_scenario(on_small_disks)
