"""A backup replaces and deletes only what is of its own past."""

import os
import re
import shutil
import subprocess

import pytest

from backed_up import contents, drop, facts, load, people
from harness import LAST, LATEST, PREVIOUS, RELEASED
from needs import each_release, needs_last


def run_by(cluster, program):
    if (cluster.folder / "cluster.toml").exists():
        cluster.down()
        cluster.program = program
        cluster.up()
    else:
        cluster.program = program
        cluster.up("--nodes", 3, "--disks", 1)
    return cluster


def copy(source, target):
    subprocess.run(["cp", "-a", "--sparse=always", source, target], check=True)


@pytest.mark.parametrize("first", [None, pytest.param(LAST, marks=needs_last, id="0.3.0")])
def test_a_cluster_that_went_back_is_refused_at_any_epoch(make_cluster, tmp_path, first):
    cluster, saved = make_cluster(start=False), tmp_path / "backup"
    present = cluster.program
    load(run_by(cluster, first / "bin/shellcube" if first else present), "visits", "monday", 1)
    cluster.down()
    copy(cluster.folder, tmp_path / "snapshot")
    cluster.up()
    load(cluster, "visits", "tuesday", 2)
    cluster.run("backup", "--to", saved)
    before = contents(saved)
    cluster.down()
    shutil.rmtree(cluster.folder)
    shutil.move(tmp_path / "snapshot", cluster.folder)
    run_by(cluster, present)
    for night in (3, 4):
        load(cluster, "visits", f"night {night}", night)
        command = "backup", "--to", saved, "--keep", 1
        cluster.refusal(*command)
        assert "has gone back" in cluster.refusal(*command, "--adopt-folder")
        assert before.items() <= contents(saved).items()


@each_release
def test_the_way_back_from_an_upgrade_stays(make_cluster, tmp_path, release):
    cluster, earlier = make_cluster(start=False), release / "bin/shellcube"
    present = cluster.program
    epoch = load(run_by(cluster, earlier), "visits", "one", 1, 2)
    cluster.run("backup", "--to", tmp_path)
    before = contents(tmp_path)
    run_by(cluster, present)
    cluster.run("user add", "ana")
    cluster.run("policy add", "p", "--user", "ana", "--table", "visits", "--where", "d=b")
    cluster.run("grant", "--user", "ana", "--table", "visits")
    for adoption in ["--adopt-folder"] * (release not in (LATEST, PREVIOUS)), []:
        cluster.run("backup", "--to", tmp_path, "--keep", 1, *adoption)
        assert before.items() < contents(tmp_path).items()
    load(cluster, "visits", "two", 3)
    cluster.run("backup", "--to", tmp_path)
    cluster.run("withdraw", "--table", "visits", 2)
    cluster.run("drop", "--table", "visits")
    cluster.run("restore", "--from", tmp_path, "--epoch", epoch)
    assert people(cluster, "visits") == [1]
    cluster.down()

    back = run_by(make_cluster(start=False), earlier)
    back.refusal("restore", "--from", tmp_path)
    back.run("restore", "--from", tmp_path, "--epoch", epoch, check=False)
    assert back.run("user list").stdout == ""
    (tmp_path / "epochs" / str(epoch + 1)).unlink()
    if release in (RELEASED, LATEST, PREVIOUS):  # Earlier ones overlook a second manifest.
        (tmp_path / "epochs" / f"{epoch}.v6").unlink()
    back.run("restore", "--from", tmp_path)
    assert people(back, "visits") == [1, 2]


@pytest.fixture(scope="module")
def small(make_module_cluster):
    cluster = make_module_cluster(nodes=3, disks=1)
    load(cluster, "visits", "one", 1, 2)
    return cluster


def test_a_manifest_that_cannot_be_examined_is_not_absent(small, tmp_path):
    small.run("backup", "--to", tmp_path)
    [first] = (tmp_path / "epochs").iterdir()
    small.run("withdraw", "--table", "visits", 2)
    small.run("backup", "--to", tmp_path)
    before = set((tmp_path / "files").iterdir())
    for manifest in sorted((tmp_path / "epochs").iterdir()):
        aside = manifest.rename(tmp_path / "aside")
        manifest.symlink_to(manifest)  # stat() fails, and not for a missing file.
        assert str(manifest) in small.refusal("backup", "--to", tmp_path)
        assert str(manifest) in small.refusal("restore", "--from", tmp_path)
        aside.rename(manifest)
    first.write_bytes(b"")
    assert str(first) in small.refusal("backup", "--to", tmp_path, "--keep", 1)
    assert before <= set((tmp_path / "files").iterdir())


def test_a_releases_row_that_awaits_its_purge_is_warned_of(small, tmp_path):
    load(small, "labs", "one", 5, 6)
    small.run("release create", "q1")
    small.run("load", "--table", "labs", "--batch", "two", "--replace", "one", facts(small, 5))
    small.kill(*(controller["name"] for controller in small.status()["controllers"]))
    small.run("withdraw", "--table", "labs", 6)
    small.kill("node-2")  # Or else the backup would finish the purge.
    assert "withdrawal from labs" in small.run("backup", "--to", tmp_path).stderr
    small.start("node-2")
    assert "withdrawal from labs" not in small.run("backup", "--to", tmp_path).stderr


def test_only_files_that_a_backup_wrote_are_deleted(make_cluster, tmp_path):
    cluster, files = make_cluster(nodes=3, disks=1), tmp_path / "files"
    files.mkdir()
    theirs = {files / ("a" * 32 + end) for end in ("", ".pdf", "b" * 32, ".12.tmp")}
    for path in theirs:
        path.write_text("a signed consent form")
    epoch = load(cluster, "visits", "one", 1, 2)
    told = cluster.run("backup", "--to", tmp_path).stderr
    assert theirs < set(files.iterdir())
    assert "They stay" in told

    # A backup that fails, since a folder has the name of one of its files, leaves some others.
    load(cluster, "labs", "one", 3, 4)
    cluster.kill(*(controller["name"] for controller in cluster.status()["controllers"]))
    cluster.run("backup", "--to", tmp_path / "whole")
    new = {files / path.name for path in tmp_path.glob("whole/files/*")} - set(files.iterdir())
    max(new).mkdir()
    cluster.refusal("backup", "--to", tmp_path)
    max(new).rmdir()
    max(new).with_suffix(".12.tmp").write_text("half")
    assert new & set(files.iterdir())
    assert [path.name for path in tmp_path.glob("epochs/*")] == [str(epoch)]

    drop(cluster, "visits", "labs")
    cluster.run("backup", "--to", tmp_path, "--keep", 1)
    assert set(files.iterdir()) == theirs


def test_what_a_backup_keeps_can_be_restored(make_cluster, tmp_path):
    def back_up(*options):
        told = cluster.run("backup", "--to", tmp_path, *options).stdout
        return tuple(map(int, re.search(r"(\d+) bytes, and verified (\d+)", told).groups()))

    def spoil(path):
        """As a disk would, leaving its size and time."""
        before, bytes_ = path.stat(), path.read_bytes()
        path.write_bytes(bytes_[:-1] + bytes([bytes_[-1] ^ 1]))
        os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
        return before.st_size

    cluster = make_cluster(nodes=3, disks=1)
    cluster.kill(*(one["name"] for one in cluster.status()["controllers"]))  # So no file changes.
    load(cluster, "visits", "one", 1, 2)
    whole, _ = back_up()
    assert back_up() == (0, whole)
    first = set((tmp_path / "files").iterdir())
    for path in first:
        size = spoil(path)
        assert back_up() == (size, whole - size)

    damaged = load(cluster, "labs", "one", 3)
    back_up()
    for path in set((tmp_path / "files").iterdir()) - first:
        spoil(path)
    drop(cluster, "labs")
    before = contents(tmp_path)
    for options in ["--keep", 2], ["--verify-all"]:
        told = cluster.refusal("backup", "--to", tmp_path, *options)
        assert f"epoch {damaged} can't be restored" in told
        assert before.items() <= contents(tmp_path).items()
    back_up("--keep", 1)
    drop(cluster, "visits")
    cluster.run("restore", "--from", tmp_path)
    assert people(cluster, "visits") == [1, 2]
