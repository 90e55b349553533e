"""`purged` is the least that every disk and every gateway has completed."""

import shutil
import subprocess
import time
from contextlib import closing

import psycopg
import pytest
from test_lost_disks import CONTROLLERS

from harness import Cluster, wait_until
from small_table import TOTALS, fill, totals

SECRET = "RareClinicOf7777"


def fill_with_secret(cluster, tmp_path):
    facts = tmp_path / "facts.csv"
    facts.write_text(f"participant_id,region,clinic,sex,cost\n7777,r0,{SECRET},F,1.25\n")
    fill(cluster).load("visits", "rare", facts)
    return cluster


def files_with_secret(folder):
    return subprocess.run(["grep", "-rlaF", SECRET, folder], capture_output=True).stdout.split()


def is_purged(cluster):
    return cluster.status()["purged"]


def without_second_gateway(cluster, folder):
    """An operator's folder, from before that gateway was added."""
    shutil.copytree(cluster.folder / "credentials", folder / "credentials")
    entries = (cluster.folder / "cluster.toml").read_text().split("[[member]]")
    kept = (entry for entry in entries if "data/gateway-1" not in entry)
    (folder / "cluster.toml").write_text("[[member]]".join(kept))
    return Cluster(folder)


@pytest.mark.parametrize("member", ["node-0", "gateway-0"])
def test_an_old_disk_is_purged_again(make_cluster, tmp_path, member):
    cluster = fill_with_secret(make_cluster(nodes=3, disks=1), tmp_path)
    # Only PostgreSQL's log keeps it.
    with cluster.connect() as session:
        session.execute("CREATE TABLE seen (clinic text)")
        session.execute("INSERT INTO seen SELECT DISTINCT clinic FROM visits")
        session.execute("DROP TABLE seen")
    folder = cluster.folder / "data" / member
    cluster.kill(member)
    subprocess.run(["cp", "-a", folder, tmp_path / "old"], check=True)
    assert files_with_secret(tmp_path / "old")
    cluster.up()
    cluster.run("withdraw", "--table", "visits", "--allow-unknown", 7777)
    wait_until(lambda: is_purged(cluster))

    cluster.run("down", "--name", member)
    shutil.rmtree(folder)
    subprocess.run(["cp", "-a", tmp_path / "old", folder], check=True)
    cluster.up()
    wait_until(lambda: is_purged(cluster))
    assert files_with_secret(folder) == []


def test_a_purge_waits_for_a_gateways_archive_and_says_so(make_cluster):
    cluster = fill(make_cluster(nodes=3, disks=1))
    cluster.run("down", "--name", "gateway-0")
    (cluster.folder / "site").mkdir(exist_ok=True)
    settings = cluster.folder / "site/postgresql.conf"
    archiving = "wal_level = replica\narchive_mode = on\narchive_command = '{}'\n"
    settings.write_text(archiving.format(""))
    cluster.up()
    cluster.run("withdraw", "--table", "visits", "--allow-unknown", 1)
    wait_until(lambda: "gateway-0 (PostgreSQL keeps earlier files" in cluster.run("status").stdout)
    assert not is_purged(cluster)
    settings.write_text(archiving.format("sleep 0.5"))
    wait_until(lambda: is_purged(cluster))


def test_revoke_waits_for_a_gateway_that_the_operators_file_lacks(make_cluster, tmp_path):
    cluster = fill(make_cluster(nodes=3, disks=1, gateways=2))
    operator = without_second_gateway(cluster, tmp_path)
    password = cluster.run("user add", "ann").stdout.split()[0]
    cluster.run("grant", "--user", "ann", "--table", "visits")
    with cluster.connect(1, user="ann", password=password) as ann:
        ann.execute("BEGIN; DECLARE k CURSOR FOR SELECT * FROM visits ORDER BY 1; FETCH 1 FROM k")
        cluster.pause("gateway-1")
        try:
            warning = operator.run("revoke", "--user", "ann", "--table", "visits").stderr
        finally:
            cluster.resume("gateway-1")
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            ann.execute("FETCH 1 FROM k")
    assert "gateway-1 does not answer" in warning


def test_status_and_cancel_reach_a_gateway_that_the_operators_file_lacks(make_cluster, tmp_path):
    cluster = fill(make_cluster(nodes=3, disks=1, gateways=2))
    operator = without_second_gateway(cluster, tmp_path)
    password = cluster.run("user add", "ann").stdout.split()[0]
    with cluster.connect(1, user="ann", password=password) as ann:
        ann.execute("BEGIN; SELECT 1")
        session = f"gateway-1/{ann.info.backend_pid}"
        assert session in operator.run("query list").stdout
        assert session in operator.run("query cancel", "--user", "ann").stdout
        asked = "SELECT FROM pg_stat_activity WHERE usename = 'ann'"
        wait_until(lambda: not cluster.query(asked, gateway=1))
        ann.close()
    wait_until(lambda: "not in cluster.toml: gateway-1" in str(operator.status()["problems"]))


def test_a_purge_waits_for_an_added_gateway_until_it_is_removed(make_cluster):
    cluster = fill(make_cluster(nodes=3, disks=1, gateways=2))
    settings = cluster.folder / "cluster.toml"
    with_both = settings.read_text()
    assert "is running" in cluster.refusal("gateway remove", "gateway-1")
    cluster.run("down", "--name", "gateway-1")
    cluster.run("gateway remove", "gateway-1")
    cluster.run("restart", "--name", *CONTROLLERS)

    settings.write_text(with_both)
    cluster.start("gateway-1")
    assert cluster.query(TOTALS, gateway=1) == totals()
    cluster.run("down", "--name", "gateway-1")
    cluster.run("withdraw", "--table", "visits", "--allow-unknown", 1)
    wait_until(lambda: "purging gateway-0" not in cluster.run("status").stdout)
    assert "purging gateway-1 (it does not answer)" in cluster.run("status").stdout
    assert not is_purged(cluster)
    cluster.run("gateway remove", "gateway-1")
    wait_until(lambda: is_purged(cluster))


def test_a_cancel_does_not_wait_for_nodes_that_are_down(make_cluster):
    cluster = make_cluster(nodes=3, disks=1)
    password = cluster.run("user add", "ann").stdout.split()[0]
    with closing(cluster.connect(user="ann", password=password)) as ann:
        ann.execute("BEGIN; SELECT 1")
        cluster.kill("node-0", "node-1", "node-2")
        cancel = cluster.run("query cancel", f"gateway-0/{ann.info.backend_pid}")
    assert "of ann" in cancel.stdout
    assert not cancel.stderr  # It would warn that it had not been able to read the state.


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="it waited for the witnesses"),
    reason="bugs/cancel-waited-for-the-nodes.md",
)
def test_a_list_does_not_wait_for_nodes_that_are_down(make_cluster):
    cluster = make_cluster(nodes=3, disks=1)
    cluster.kill("node-0", "node-1", "node-2")
    began = time.monotonic()
    for command in ["query list"], ["query cancel", "--user", "ann"]:
        cluster.run(*command)
    assert time.monotonic() - began < 8, "it waited for the witnesses"  # Each waits 5 s.
