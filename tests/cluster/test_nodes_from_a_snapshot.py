"""Nodes' disks are put back from one snapshot, and the catalog is not."""

import fcntl
import os
import shutil
import subprocess
from pathlib import Path

import pytest
from test_lost_disks import CONTROLLERS

from backed_up import SCHEMA, drop, facts, load, people
from harness import wait_until
from held_up import held_up, needs_strace
from tapped_catalog import puts_of, tapped

NODES = [f"node-{number}" for number in range(3)]
CATALOG = [f"catalog-{number}" for number in range(5)]


def save(cluster, folder):
    cluster.pause(*NODES)
    for node in NODES:
        shutil.copytree(cluster.folder / "data" / node, folder / node)
    cluster.resume(*NODES)


def put_back(cluster, folder, *also_started):
    cluster.down()
    for node in NODES:
        shutil.rmtree(cluster.folder / "data" / node)
        shutil.copytree(folder / node, cluster.folder / "data" / node)
    cluster.start(*CATALOG)
    cluster.run("start", "--wait", 0, "--name", *NODES, *also_started)
    wait_until(lambda: all(node["state"] != "down" for node in cluster.status()["nodes"][:3]))


@pytest.mark.parametrize("controllers", [[], ["controller-0"]])
def test_recover_goes_on_from_the_snapshot(make_cluster, tmp_path, controllers):
    cluster = make_cluster(nodes=3, disks=1)
    load(cluster, "visits", "one", 1, 2)
    save(cluster, tmp_path)
    load(cluster, "visits", "two", 3)
    put_back(cluster, tmp_path, *controllers)
    if controllers:  # It tells them of the catalog's root, whose state is gone.
        for old in tmp_path.glob("node-*/*/witness"):
            record = cluster.folder / "data" / old.relative_to(tmp_path)
            wait_until(lambda old=old, record=record: old.read_bytes() != record.read_bytes())
    printed = cluster.run("recover", "--accept-loss").stdout
    assert "Epoch 2 is known to have existed, and is lost" in printed
    cluster.up()
    assert people(cluster, "visits") == [1, 2]
    load(cluster, "visits", "two", 3)
    assert people(cluster, "visits") == [1, 2, 3]


def test_a_purge_reaches_a_node_whose_addition_was_lost(make_cluster, tmp_path):
    cluster = make_cluster(nodes=4, disks=1)
    load(cluster, "visits", "one", *range(40))
    save(cluster, tmp_path)
    cluster.run("node add")
    runs = "data/node-4/*/files-v1/1-1-*"
    assert list(cluster.folder.glob(runs))
    put_back(cluster, tmp_path)
    cluster.run("recover", "--accept-loss")
    cluster.up()
    drop(cluster, "visits")
    wait_until(lambda: cluster.status()["purged"])
    assert list(cluster.folder.glob(runs)) == []
    cluster.run("node add", "--name", "node-4")
    cluster.wait_until_healthy()


def test_a_restore_that_was_lost_undoes_no_revocation_unasked(make_cluster, tmp_path):
    source, cluster = make_cluster(nodes=3, disks=1), make_cluster(nodes=4, disks=1)
    load(source, "visits", "one", 1, 2, 3)
    for user in "ana", "bob", "cat":
        source.run("user add", user)
        source.run("grant", "--user", user, "--table", "visits")
    source.run("group add", "cardio")
    source.run("grant", "--group", "cardio", "--table", "visits", "--columns", "d")
    source.run("backup", "--to", tmp_path / "backup")
    save(cluster, tmp_path)
    cluster.run("restore", "--from", tmp_path / "backup")
    cluster.run("revoke", "--user", "bob", "--table", "visits")
    cluster.run("revoke", "--user", "cat", "--table", "visits", "--columns", "id")

    def rights(of):
        return [of.run(command).stdout for command in ("user list", "group list")]

    put_back(cluster, tmp_path)
    cluster.run("recover", "--accept-loss")
    cluster.up()
    assert "--rights" in cluster.refusal("restore", "--from", tmp_path / "backup")
    cluster.run("restore", "--from", tmp_path / "backup", "--rights", "backup")
    assert rights(cluster) == rights(source)


@pytest.mark.parametrize("was_heard_of", [False, True])
def test_a_purge_reaches_the_state_of_a_recovery_that_failed(make_cluster, tmp_path, was_heard_of):
    cluster = make_cluster(nodes=4, disks=1)
    load(cluster, "visits", "one", 1, 2)
    save(cluster, tmp_path)
    load(cluster, "visits", "two", 3)
    if was_heard_of:
        cluster.run("withdraw", "--table", "visits", 2)
    cluster.down()
    data, whole = cluster.folder / "data", tmp_path / "whole"
    for node in NODES:
        shutil.move(data / node, whole / node)
        shutil.copytree(tmp_path / node, data / node)
    if was_heard_of:  # The fourth has the latest root, and not its state.
        shutil.copytree(data / "node-3", whole / "node-3")
        for state in data.glob("node-3/*/files-v1/0-0-0-*"):
            state.unlink()
    cluster.run("start", "--wait", 0, "--name", *NODES, *["node-3"] * was_heard_of)
    wait_until(lambda: "can go on" in cluster.run("recover", check=False).stdout)
    cluster.run("recover", "--accept-loss")
    cluster.down()

    # The disks come back as if it had died just after storing its state.
    left = []
    for file in data.glob("node-[012]/*/files-v1/*"):
        name = file.relative_to(data)
        if not (tmp_path / name).exists() and not (whole / name).exists():
            shutil.copy(file, whole / name)
            left.append(file)
    assert left
    for node in list(whole.iterdir()):
        shutil.rmtree(data / node.name)
        shutil.move(node, data / node.name)
    cluster.up()
    if not was_heard_of:
        cluster.run("withdraw", "--table", "visits", 2)
    assert people(cluster, "visits") == [1, 3]
    wait_until(lambda: cluster.status()["purged"])
    assert [file for file in left if file.exists()] == []


@needs_strace
def test_recover_takes_no_state_that_was_never_committed(make_cluster, tmp_path):
    cluster = make_cluster(nodes=3, disks=1)
    load(cluster, "visits", "one", 1)
    tables = [f"t{number}" for number in range(5)]
    for table in tables:
        cluster.create(SCHEMA.format(table))
    cluster.kill(*CONTROLLERS)  # So that nothing is cleaned up.

    def states():
        return {path.name for path in cluster.folder.glob("data/node-1/*/files-v1/0-0-0-*")}

    # A trial, and commands that die, store states with the number that the next commit takes.
    cluster.run("status", "--check", check=False)
    with held_up(cluster.pid("node-0"), "fsync"):
        for table in tables:
            before = states()
            with cluster.spawn("drop", "--table", table) as loser:
                wait_until(lambda before=before: states() - before)
                loser.kill()
    load(cluster, "visits", "two", 2)
    save(cluster, tmp_path)
    load(cluster, "visits", "three", 3)
    put_back(cluster, tmp_path, "controller-0")
    for old in tmp_path.glob("node-*/*/witness"):
        record = cluster.folder / "data" / old.relative_to(tmp_path)
        wait_until(lambda old=old, record=record: old.read_bytes() != record.read_bytes())
    cluster.run("recover", "--accept-loss")
    cluster.up()
    assert people(cluster, "visits") == [1, 2]


def recover_beside(cluster, commit):
    """A commit comes while the command waits to print its plan, so its first try leaves a state."""
    output, full = os.pipe()
    os.write(full, b"\n" * fcntl.fcntl(full, fcntl.F_GETPIPE_SZ))
    command = ["stdbuf", "-oL", *cluster.command("recover", "--accept-loss")]
    with subprocess.Popen(command, stdout=full, stderr=full) as recovery, open(output) as said:
        os.close(full)
        call = Path(f"/proc/{recovery.pid}/syscall")
        wait_until(lambda: call.read_text().split()[1:2] == ["0x1"])
        commit()
        return said.read().strip()


def recover_twice(cluster):
    said = recover_beside(cluster, lambda: cluster.run("group add", "any", check=False))
    return said + cluster.run("recover", "--accept-loss").stdout


def test_recover_goes_on_past_the_state_of_its_own_first_try(make_cluster, tmp_path):
    cluster = make_cluster(nodes=3, disks=1)
    load(cluster, "visits", "one", 1, 2)
    save(cluster, tmp_path)
    load(cluster, "visits", "two", 3)
    put_back(cluster, tmp_path)

    def elect():
        """A new leader commits an empty version, since the catalog has restarted."""
        cluster.run("start", "--wait", 0, "--name", "controller-0")
        stuck = "keeping the layout must wait: the cluster's state can't be read"
        wait_until(lambda: stuck in cluster.log("controller-0"))

    said = recover_beside(cluster, elect)
    assert "The facts of epoch 1 are now" in said
    cluster.up()
    assert people(cluster, "visits") == [1, 2]


@pytest.mark.parametrize("has_failed", [False, True])
def test_recover_passes_over_a_state_that_a_controller_stored_again(
    make_cluster, tmp_path, has_failed
):
    cluster = make_cluster(nodes=3, disks=1)
    load(cluster, "visits", "one", 1, 2)
    save(cluster, tmp_path)
    load(cluster, "visits", "two", 3)
    version = cluster.status()["version"]
    cluster.kill(*NODES)
    for node in NODES:
        shutil.rmtree(cluster.folder / "data" / node)
        shutil.copytree(tmp_path / node, cluster.folder / "data" / node)
    cluster.run("start", "--wait", 0, "--name", *NODES)
    wait_until(lambda: cluster.status()["version"] > version)
    said = recover_twice(cluster) if has_failed else cluster.run("recover", "--accept-loss").stdout
    assert "Epoch 2 is known" in said
    assert "The facts of epoch 1 are now" in said
    assert people(cluster, "visits") == [1, 2]


@needs_strace
@pytest.mark.parametrize("is_forgotten", [False, True])
def test_recover_takes_no_loser_whose_rival_came_after_the_snapshot(
    make_cluster, tmp_path, is_forgotten
):
    cluster = make_cluster(nodes=3, disks=1)
    cluster.kill(*CONTROLLERS)  # So that nothing is cleaned up.
    load(cluster, "visits", "one", 1)

    def states():
        return set(cluster.folder.glob("data/node-1/*/files-v1/0-0-0-*"))

    before = states()
    with (
        held_up(cluster.pid("node-0"), "fsync"),
        cluster.spawn("drop", "--table", "visits") as loser,
    ):
        wait_until(lambda: states() - before)
        loser.kill()
    save(cluster, tmp_path)
    load(cluster, "visits", "two", 2)
    if is_forgotten:  # No root lists those versions, as when 512 have followed.
        for record in tmp_path.glob("node-*/*/witness"):
            record.unlink()
        cluster.down()
        cluster.run("reset-catalog")
    put_back(cluster, tmp_path, "controller-0")
    for old in tmp_path.glob("node-*/*/witness"):
        record = cluster.folder / "data" / old.relative_to(tmp_path)
        wait_until(lambda old=old, record=record: old.read_bytes() != record.read_bytes())
    assert "go on from epoch 1." in cluster.run("recover", "--accept-loss").stdout
    cluster.up()
    assert people(cluster, "visits") == [1]


def test_recover_tells_a_load_from_rivals_that_no_root_lists(make_cluster, tmp_path):
    cluster = make_cluster(start=False)
    plan = plan_after_killed_loads(cluster, tmp_path, lambda: load(cluster, "visits", "won", 2))
    assert "The last batch of visits is then 'won'" in plan


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="a killed load won"),
    reason="bugs/recover-chose-the-wrong-stored-state.md",
)
def test_recover_tells_a_release_from_rivals_that_no_root_lists(make_cluster, tmp_path):
    cluster = make_cluster(start=False)
    plan = plan_after_killed_loads(cluster, tmp_path, lambda: cluster.run("release create", "won"))
    assert "go on from epoch 1." in plan, "a killed load won"


def test_recover_names_a_command_that_a_killed_load_may_displace(make_cluster, tmp_path):
    cluster = make_cluster(start=False)
    plan = plan_after_killed_loads(cluster, tmp_path, lambda: cluster.run("group add", "won"))
    assert "batch 'b' into other4, which is kept, or a command that changed no facts, at" in plan


def test_recover_names_a_removal_that_a_killed_load_may_displace(make_cluster, tmp_path):
    cluster = make_cluster(start=False)
    retract = "retract", "--table", "visits", "--batch", "first"
    plan = plan_after_killed_loads(cluster, tmp_path, lambda: cluster.run(*retract))
    assert "batch 'b' into other4, which is kept, or a command, at" in plan


def test_recover_gives_up_no_load_for_a_command_killed_during_its_commit(make_cluster, tmp_path):
    cluster = make_cluster(start=False)
    plan = plan_after_killed_loads(
        cluster, tmp_path, lambda: load(cluster, "visits", "won", 2), rival=["group add", "never"]
    )
    assert "batch 'won' into visits, which is kept, or a command that changed no facts" in plan


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="a killed load won"),
    reason="bugs/recover-chose-the-wrong-stored-state.md",
)
def test_recover_tells_a_load_from_one_killed_during_its_commit(make_cluster, tmp_path):
    cluster = make_cluster(start=False)
    (rows := tmp_path / "rival.csv").write_text("id,d,n\n1,a,1\n")
    rival = ["load", "--table", "other0", "--batch", "b", rows]
    plan = plan_after_killed_loads(
        cluster, tmp_path, lambda: load(cluster, "visits", "won", 2), rival
    )
    assert "Nothing shows which of these committed" in plan
    assert "batch 'won' into visits, which is kept" in plan, "a killed load won"


def plan_after_killed_loads(cluster, tmp_path, winner, rival=None):
    """Given a rival command, that is killed instead, once the winner has stored its state."""

    def is_notice(request):
        return any(key.endswith("/proposal") for key in puts_of(request))

    def kill_at_its_notice(request):
        if losers and is_notice(request):
            losers[-1].kill()
            losers[-1].wait()

    def lose(*command):
        tap.before_request = kill_at_its_notice
        losers.append(cluster.spawn(*command))
        losers[-1].communicate()

    losers = []
    with tapped(cluster, tmp_path, ["node,gateway", "node", "node"]) as tap:
        others = [f"other{number}" for number in range(5)]
        for table in "visits", *others:
            cluster.create(SCHEMA.format(table))
        cluster.load("visits", "first", facts(cluster, 3))
        cluster.kill(*CONTROLLERS)  # So that nothing is cleaned up.
        if rival:
            tap.before_request = lambda request: is_notice(request) and lose(*rival)
        else:
            for table in others:
                lose("load", "--table", table, "--batch", "b", facts(cluster, 1))
        winner()
        cluster.run("down")
        for record in cluster.folder.glob("data/node-*/*/witness"):
            record.unlink()
        tap.is_cut = True
        cluster.run("start", "--wait", 0, "--name", *NODES)
        return wait_until(lambda: cluster.run("recover", check=False).stdout)


def test_recover_gives_up_no_table_that_has_all_its_files(make_cluster):
    cluster = make_cluster(nodes=3, disks=1)
    cluster.kill(*CONTROLLERS)  # So that the earlier states stay.
    load(cluster, "trial", "one", 1)
    load(cluster, "visits", "one", 2, 3)
    for run in cluster.folder.glob("data/node-*/*/files-v1/1-1-*"):
        run.unlink()
    cluster.restart(*NODES)
    assert "nothing to recover" in cluster.run("recover", "--accept-loss").stdout
    assert people(cluster, "visits") == [2, 3]


def test_recover_empties_no_table_for_one_lost_run(make_cluster):
    cluster = make_cluster(nodes=3, disks=1)
    cluster.kill(*CONTROLLERS)
    load(cluster, "visits", "one", *range(40))
    runs = list(cluster.folder.glob("data/node-*/*/files-v1/1-1-*"))
    for copy in (run for run in runs if run.name == runs[0].name):
        copy.unlink()
    cluster.restart(*NODES)
    assert "nothing to recover" in cluster.run("recover", "--accept-loss").stdout
