"""`drop` must keep a table's list of the withdrawn, unless that is really lost."""

import itertools
import shutil

import pytest
from test_lost_disks import CONTROLLERS

from backed_up import SCHEMA, facts, people

numbers = itertools.count()


@pytest.fixture(scope="module")
def wide(make_module_cluster):
    cluster = make_module_cluster(nodes=10, disks=1, options=("--threads", 1, "--memory-mib", 256))
    cluster.wait_until_healthy()
    cluster.kill(*CONTROLLERS)  # So that nothing is repaired.
    return cluster


def withdraw(cluster, table, person):
    """Gives the copies of the file that lists them."""
    pattern = "data/node-*/*/files-v1/[1-9]*-4-0-*"
    before = set(cluster.folder.glob(pattern))
    cluster.run("withdraw", "--table", table, "--allow-unknown", "--only", person)
    return set(cluster.folder.glob(pattern)) - before


def table_with_a_list(cluster):
    """One whose list has a holder that is no witness, so that commits don't need the holders."""
    witnesses = {node["name"] for node in cluster.status()["nodes"] if node["witness"]}
    for person in itertools.islice(numbers, 20):
        cluster.create(SCHEMA.format(table := f"t{person}"))
        copies = withdraw(cluster, table, person)
        holders = {copy.parts[-4] for copy in copies}
        if holders - witnesses:
            return table, person, copies, holders
    raise AssertionError("every list is on witnesses")


def made_again(cluster, table, *loaded):
    """Gives what `create` warns of, and who is in the table after a load."""
    schema = cluster.folder / "again.toml"
    schema.write_text(SCHEMA.format(table))
    warnings = cluster.run("create", schema, "--bar-withdrawn").stderr
    cluster.load(table, "again", "--skip-withdrawn", facts(cluster, *loaded))
    return warnings, people(cluster, table)


def test_it_waits_for_holders_that_are_only_down(wide):
    table, person, _, holders = table_with_a_list(wide)
    wide.kill(*holders)
    first = wide.run("drop", "--table", table, "--timeout", 1, check=False)
    wide.start(*holders)
    if first.returncode:
        wide.run("drop", "--table", table)
    assert made_again(wide, table, person, 900)[1] == [900]
    assert "--accept-loss" in first.stderr


def test_the_operator_may_give_them_up(wide):
    table, _, _, holders = table_with_a_list(wide)
    wide.kill(*holders)
    dropped = wide.run("drop", "--table", table, "--accept-loss", check=False)
    wide.start(*holders)
    assert dropped.returncode == 0
    assert "won't know of all its withdrawals" in dropped.stderr


def test_it_keeps_what_is_left_of_a_list_that_is_partly_lost(wide):
    table, _, copies, _ = table_with_a_list(wide)
    withdraw(wide, table, 901)
    for copy in copies:
        copy.unlink()
    wide.restart(*{copy.parts[-4] for copy in copies})
    assert "--accept-loss" in wide.refusal("drop", "--table", table)
    wide.run("drop", "--table", table, "--accept-loss")
    warnings, loaded = made_again(wide, table, 900, 901)
    assert loaded == [900]
    assert f"{table} was dropped without its whole list" in warnings


def test_it_waits_for_holders_whose_disks_are_late(make_cluster, tmp_path):
    cluster = make_cluster(nodes=5, disks=3, options=("--threads", 1, "--memory-mib", 256))
    cluster.wait_until_healthy()
    cluster.kill(*CONTROLLERS)
    cluster.create(SCHEMA.format("visits"))
    disks = {copy.parts[-4]: copy.parents[1] for copy in withdraw(cluster, "visits", 2)}
    cluster.run("down", "--name", *disks)
    for node, disk in disks.items():
        shutil.move(disk, tmp_path / node)
        disk.mkdir()
    cluster.start(*disks)
    first = cluster.run("drop", "--table", "visits", "--timeout", 30, check=False)
    cluster.run("down", "--name", *disks)
    for node, disk in disks.items():
        shutil.rmtree(disk)
        shutil.move(tmp_path / node, disk)
    cluster.up()
    if first.returncode:
        cluster.run("drop", "--table", "visits")
    assert made_again(cluster, "visits", 2, 900)[1] == [900], "the participant is back"
