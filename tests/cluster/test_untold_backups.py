"""A withdrawal succeeds only once no backup can bring the participant back."""

import shutil

import pytest
from test_controller import CATALOG

from backed_up import SCHEMA, drop, load, people
from points import point


@pytest.fixture(scope="module")
def source(make_module_cluster):
    cluster = make_module_cluster(nodes=3, disks=1)
    load(cluster, "visits", "one", *range(1, 10))
    return cluster


@pytest.fixture(scope="module")
def restored(make_module_cluster):
    """Gives the people whom a cluster that knows of no withdrawal gets from a folder."""
    cluster = make_module_cluster(nodes=3, disks=1)

    def people_from(folder):
        cluster.run("restore", "--from", folder)
        found = people(cluster, "visits")
        drop(cluster, "visits")
        return found

    return people_from


def withdrawal(leaver):
    return "withdraw", "--table", "visits", leaver


def forget(cluster, *folders):
    for folder in folders:
        cluster.run("backup", "--forget", "--to", folder)


def test_disks_that_are_never_mounted_together(source, restored, tmp_path):
    first, second = tmp_path / "first", tmp_path / "second"
    for folder in first, second:
        source.run("backup", "--to", folder)
        folder.rename(folder.with_suffix(".away"))
    told = source.refusal(*withdrawal(1))
    assert str(first) in told and str(second) in told and "backup --forget" in told
    assert 1 not in people(source, "visits")

    first.with_suffix(".away").rename(first)
    told = source.refusal(*withdrawal(1))
    assert str(first) not in told and str(second) in told
    assert source.status()["untold_backups"] == [str(second)]

    first.rename(first.with_suffix(".away"))
    second.with_suffix(".away").rename(second)
    source.run(*withdrawal(1))
    assert source.status()["untold_backups"] == []
    assert 1 not in restored(second)
    forget(source, first, second)


def test_a_place_is_forgotten_only_when_the_operator_says_so(source, tmp_path):
    folders = [tmp_path / f"night-{night}" for night in range(33)]
    for folder in folders:
        source.run("backup", "--to", folder)
    shutil.rmtree(folders[0])
    assert f"{folders[0]} was not told" in source.refusal(*withdrawal(2))
    forget(source, folders[0])
    source.run(*withdrawal(2))
    forget(source, *folders[1:])


def test_a_backup_makes_up_for_a_withdrawal_that_was_killed(source, tmp_path):
    folder = tmp_path / "backup"
    source.run("backup", "--to", folder)
    with point("withdraw.before_notice") as telling, source.spawn(*withdrawal(3)) as command:
        telling.reached(command.pid).kill()
    assert source.status()["untold_backups"] == [str(folder)]
    source.run("backup", "--to", folder)
    shutil.rmtree(folder)
    source.run(*withdrawal(3))
    forget(source, folder)


def test_a_first_backup_that_dies_after_its_manifest_is_told(source, restored, tmp_path):
    with (
        point("backup.copied") as copied,
        point("backup.written") as written,
        source.spawn("backup", "--to", tmp_path) as backup,
    ):
        held = copied.reached(backup.pid)
        source.run(*withdrawal(4))
        held.go()
        written.reached(backup.pid).kill()
    assert 4 not in restored(tmp_path)
    source.run(*withdrawal(5))
    assert 5 not in restored(tmp_path)
    forget(source, tmp_path)


def test_the_places_outlast_the_catalog(source, restored, tmp_path):
    source.run("backup", "--to", tmp_path)
    source.kill(*CATALOG)
    source.run("reset-catalog")
    source.up()
    source.run(*withdrawal(6))
    assert 6 not in restored(tmp_path)
    forget(source, tmp_path)


def test_a_backup_that_was_made_while_nothing_could_commit_is_told(source, restored, tmp_path):
    source.kill("node-2")
    source.run("backup", "--to", tmp_path)
    source.up()
    source.run(*withdrawal(8))
    assert 8 not in restored(tmp_path)
    forget(source, tmp_path)


def test_a_table_that_bars_the_withdrawn_tells_them_too(source, restored, tmp_path):
    load(source, "labs", "one", 7)
    source.run("withdraw", "--table", "labs", "--only", 7)
    drop(source, "labs")
    source.run("backup", "--to", tmp_path / "backup")
    schema = tmp_path / "visits.toml"
    schema.write_text(SCHEMA.format("visits"))
    source.run("create", schema, "--bar-withdrawn")
    assert 7 not in restored(tmp_path / "backup")
    forget(source, tmp_path / "backup")
