"""Nodes' disks are put back from one snapshot, and the catalog is not."""

import contextlib
import shutil
import subprocess

import pytest
from test_lost_disks import CONTROLLERS

from backed_up import SCHEMA, drop, facts, load, people
from harness import wait_until
from held_up import held_up, needs_strace
from needs import needs
from points import point
from rivals import choose, rivals, state_with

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


def recover_beside(cluster, commit, *options):
    """A commit comes after the command has stored its state, so its first try leaves that."""
    with contextlib.ExitStack() as stack:
        command = "recover", "--accept-loss", *options
        with point("recover.stored") as watched:
            watched.reached((recovery := stack.enter_context(cluster.spawn(*command))).pid)
            commit()
        return "".join(recovery.communicate())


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
    wait_until(lambda: cluster.status()["shards_to_compact"] == 0)  # A merge makes a version too.
    version = cluster.status()["version"]
    cluster.kill(*NODES)
    for node in NODES:
        shutil.rmtree(cluster.folder / "data" / node)
        shutil.copytree(tmp_path / node, cluster.folder / "data" / node)
    cluster.run("start", "--wait", 0, "--name", *NODES)
    wait_until(lambda: cluster.status()["version"] > version)
    listed = rivals(cluster)
    assert "lost every copy" in listed[state_with(listed, "epoch 2,")]
    whole = "--state", state_with(listed, "epoch 1,")
    said = ""
    if has_failed:
        said = recover_beside(cluster, lambda: cluster.run("group add", "any", check=False), *whole)
    said += cluster.run("recover", "--accept-loss", *whole, check=not has_failed).stdout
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
    if is_forgotten:
        assert "go on from epoch 1." in choose(cluster, "It was published")
    else:
        assert "go on from epoch 1." in cluster.run("recover", "--accept-loss").stdout
    cluster.up()
    assert people(cluster, "visits") == [1]


COMMANDS = {
    "load": (["load", "--table", "visits", "--batch", "won"], "load of batch 'won' into visits"),
    "other load": (["load", "--table", "other", "--batch", "b"], "load of batch 'b' into other"),
    "release": (["release create", "won"], "the release won"),
    "group": (["group add", "won"], "the group won"),
    "retract": (
        ["retract", "--table", "visits", "--batch", "first"],
        "retraction of batch 'first'",
    ),
}


@needs(shutil.which("faketime"), "faketime")
@pytest.mark.parametrize(
    ("winner", "loser", "losers_clock", "is_during"),
    [
        ("load", "other load", "+1h", False),
        ("load", "other load", "-1h", True),
        ("load", "group", "+1h", True),
        ("release", "other load", "-1h", False),
        ("group", "other load", "+0", False),
        ("retract", "other load", "+1h", False),
    ],
)
def test_recover_does_not_choose_between_a_command_and_a_killed_rival(
    make_cluster, winner, loser, losers_clock, is_during
):
    """Both store a state of one version. The loser dies before the winner begins, or commits."""
    cluster = make_cluster(nodes=3, disks=1)
    cluster.create(SCHEMA.format("other"))
    load(cluster, "visits", "first", 3)
    cluster.kill(*CONTROLLERS)  # So that nothing is cleaned up.

    def command(name):
        return cluster.command(*COMMANDS[name][0], *[facts(cluster, 2)] * name.endswith("load"))

    def lose(watched):
        skewed = "env", "FAKETIME_DONT_FAKE_MONOTONIC=1", "faketime", "-m", "-f", losers_clock
        with subprocess.Popen([*skewed, *command(loser)]):
            watched.reached().kill()

    with point("commit.before_catalog") as watched:
        if not is_during:
            lose(watched)
        with subprocess.Popen(command(winner)) as won:
            held = watched.reached(won.pid)
            if is_during:
                lose(watched)
            held.go()
    assert won.returncode == 0
    cluster.down()
    for record in cluster.folder.glob("data/node-*/*/witness"):  # As when 512 have followed.
        record.unlink()
    cluster.run("reset-catalog")
    cluster.run("start", "--wait", 0, "--name", *NODES)
    wait_until(lambda: all(node["state"] != "down" for node in cluster.status()["nodes"]))

    listed = rivals(cluster)
    kept, given_up = (state_with(listed, COMMANDS[name][1]) for name in (winner, loser))
    assert kept != given_up
    assert all("Nothing shows whether" in listed[state] for state in (kept, given_up))
    cluster.run("recover", "--accept-loss", "--state", kept)
    cluster.up()
    assert people(cluster, "other") == []
    assert people(cluster, "visits") == {"load": [2, 3], "retract": []}.get(winner, [3])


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
