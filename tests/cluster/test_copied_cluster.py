"""A copy of a cluster's folders is started at other addresses, as for a drill."""

import os
import re
import shutil
import subprocess

from test_interrupted_recovery import without_three
from test_moved_etcd import site_etcd

from harness import free_port, site_certificate, wait_until
from small_table import TOTALS, fill, load_small, totals

NODES = [f"node-{number}" for number in range(3)]


def copy_of(original, make_cluster, readdress):
    copy = make_cluster(start=False)
    original.down()
    subprocess.run(["cp", "-a", original.folder, copy.folder], check=True)
    settings = copy.folder / "cluster.toml"
    settings.write_text(readdress(settings.read_text()))
    return copy


def own_address(number):
    return f"127.{os.getpid() // 256 % 250 + 1}.{os.getpid() % 256}.{number}"


def test_a_copy_uses_only_its_own_members(make_cluster):
    original = fill(make_cluster(nodes=3, disks=1))
    there = own_address(31)
    copy = copy_of(original, make_cluster, lambda text: re.sub(r"127\.0\.0\.1", there, text))
    original.up()
    load_small(original, "second")

    copy.run("renew")
    copy.run("reset-catalog")
    copy.run("start", "--host", there)
    copy.wait_until_healthy()
    assert copy.query(TOTALS) == totals(1)
    copy.run("node add", "--name", *NODES)
    load_small(copy, "drill")
    assert copy.query(TOTALS) == totals(2)
    copy.run("drop", "--table", "visits")
    wait_until(lambda: copy.status()["purged"])

    assert original.query(TOTALS) == totals(2)
    load_small(original, "third")
    original.wait_until_healthy()
    assert original.query(TOTALS) == totals(3)


def test_a_copy_deletes_none_of_the_originals_backups(make_cluster, tmp_path):
    original, there = fill(make_cluster(nodes=3, disks=1)), own_address(34)
    original.run("backup", "--to", tmp_path)
    saved = set(tmp_path.glob("*/*"))
    copy = copy_of(original, make_cluster, lambda text: text.replace("127.0.0.1", there))
    original.up()
    copy.run("renew")
    copy.run("reset-catalog")
    copy.run("start", "--host", there)
    copy.run("drop", "--table", "visits")
    copy.run("backup", "--to", tmp_path, "--keep", 1, check=False)
    assert saved <= set(tmp_path.glob("*/*"))
    original.run("backup", "--to", tmp_path)


def test_a_copy_gets_the_keys_in_a_sites_etcd_only_by_a_reset_after_a_stop(make_cluster, tmp_path):
    original, port = make_cluster(start=False), free_port()
    here, there = own_address(32), own_address(33)
    (tmp_path / "hosts").write_text(f"{here} listen={here}\n" * 3)
    authority, _ = site_certificate(tmp_path)
    etcd = ["--etcd", f"https://127.0.0.1:{port}", "--etcd-authority", authority]
    original.run("init", tmp_path / "hosts", *etcd)
    with site_etcd(tmp_path, "etcd", port, original.folder / "credentials/control-authority.crt"):
        original.run("start", "--host", here)
        original.status()
        copy = copy_of(fill(original), make_cluster, lambda text: text.replace(here, there))
        original.run("start", "--host", here)
        wait_until(lambda: original.status()["leader"])

        copy.run("start", "--host", there, "--wait", 0)
        assert "another copy of this cluster" in copy.refusal("drop", "--table", "visits")
        assert "another copy of this cluster" in copy.refusal("reset-catalog")
        wait_until(lambda: "another copy of this cluster" in str(copy.status()["problems"]))
        load_small(original, "second")
        assert original.query(TOTALS) == totals(2)

        original.down()
        wait_until(lambda: copy.run("reset-catalog", check=False).returncode == 0)
        copy.wait_until_healthy()
        assert copy.query(TOTALS) == totals(1)
        copy.run("drop", "--table", "visits")

        original.run("start", "--host", here)
        assert original.query(TOTALS) == totals(2)
        assert "another copy of this cluster" in original.refusal("drop", "--table", "visits")


def test_a_copy_that_keeps_a_catalog_address_or_its_catalogs_data_is_refused(make_cluster):
    original, there = fill(make_cluster(nodes=3, disks=1)), own_address(35)

    def readdress(text):
        entries = text.split("[[member]]")
        kept = next(entry for entry in entries if "'catalog'" in entry)
        moved = (one if one is kept else one.replace("127.0.0.1", there) for one in entries)
        return "[[member]]".join(moved)

    copy = copy_of(original, make_cluster, readdress)
    copy.run("renew")
    assert "run 'shellcube reset-catalog'" in copy.refusal("start", "--name", "catalog-1")
    assert "panic" not in copy.log("catalog-1")
    copy.run("reset-catalog")

    original.up()
    assert "another copy of this cluster" in copy.refusal("drop", "--table", "visits")
    assert "another copy of this cluster" in copy.refusal("start", "--host", there)
    assert load_small(original, "second") != copy.status()["epoch"]
    original.wait_until_healthy()
    assert original.query(TOTALS) == totals(2)


def test_a_copy_that_keeps_the_catalogs_addresses_changes_nothing(make_cluster):
    original, there = fill(make_cluster(nodes=3, disks=1)), own_address(36)
    entries = (original.folder / "cluster.toml").read_text().split("[[member]]")
    catalog = [entry for entry in entries if "'catalog'" in entry]
    copy = copy_of(original, make_cluster, str)
    original.up()
    for kept in catalog[1:], catalog:
        moved = (one if one in kept else one.replace("127.0.0.1", there) for one in entries)
        (copy.folder / "cluster.toml").write_text("[[member]]".join(moved))
        for command in ["drop", "--table", "visits"], ["node add", "--name", *NODES]:
            assert "another copy of this cluster" in copy.refusal(*command)
    assert original.query(TOTALS) == totals(1)


def test_a_copy_that_keeps_the_catalogs_addresses_recovers_nothing(make_cluster):
    original, _, away = without_three(make_cluster)
    copy, there = make_cluster(start=False), own_address(37)
    shutil.copytree(original.folder / "credentials", copy.folder / "credentials")
    entries = (original.folder / "cluster.toml").read_text().split("[[member]]")
    moved = (one if "'catalog'" in one else one.replace("127.0.0.1", there) for one in entries)
    (copy.folder / "cluster.toml").write_text("[[member]]".join(moved))
    for command in ["recover", "--accept-loss"], ["node remove", "--lost-witnesses", *away]:
        assert "another copy of this cluster" in copy.refusal(*command)
    original.up()
    assert original.query("SELECT shellcube.epoch()") == [(1,)]


def test_members_that_missed_a_move_of_the_catalog_are_named(make_cluster):
    cluster = fill(make_cluster(nodes=3, disks=1))
    settings = cluster.folder / "cluster.toml"
    first = settings.read_text()
    others = [one["name"] for role in ("gateways", "controllers") for one in cluster.status()[role]]

    def move(number):
        """Only in the file, since the other three servers are a quorum."""
        cluster.status()
        cluster.kill(f"catalog-{number}", *others)
        current = settings.read_text()
        settings.write_text(first)  # A loader's host may have missed the last move.
        cluster.run("release create", f"before{number}")
        settings.write_text(current)
        entries = settings.read_text().split("[[member]]")
        old = [entry for entry in entries if "'catalog'" in entry][number]
        new = old.replace("127.0.0.1", own_address(40 + number))
        settings.write_text(settings.read_text().replace(old, new))
        cluster.run("start", "--name", *others, "--wait", 0)

    named = "node-0, node-1, node-2 started with a cluster.toml that has other addresses"
    move(4)
    assert named in cluster.refusal("status", "--check")
    wait_until(lambda: cluster.status()["leader"])  # It has told the catalog of the move.
    move(3)
    assert named in cluster.refusal("status", "--check")
    assert named in cluster.refusal("recover")
    cluster.restart(*NODES)
    assert "started with a cluster.toml" not in str(cluster.status()["problems"])
    load_small(cluster, "second")
    assert cluster.query(TOTALS) == totals(2)
