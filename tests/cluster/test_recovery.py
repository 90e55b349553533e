"""The remedies that docs/guide/recovery.md and docs/guide/security.md give for rare troubles."""

import contextlib
import os
import shutil

import psycopg
import pytest

from harness import Cluster, free_port, serving, site_certificate, wait_until
from small_table import SCHEMA, TOTALS, fill, load_small, querying, totals


@pytest.fixture(scope="module")
def loaded(make_module_cluster):
    return fill(make_module_cluster(nodes=3, gateways=2))


def schema_file(cluster, table):
    path = cluster.folder / f"{table}.toml"
    path.write_text(SCHEMA.replace("visits", table))
    return path


def test_a_name_taken_in_sql_is_refused(loaded):
    with loaded.connect(1) as connection:
        connection.execute("CREATE TABLE taken (n int); CREATE ROLE rival; CREATE SCHEMA other")
    assert "on gateway-1, an object" in loaded.refusal("create", schema_file(loaded, "taken"))
    assert "has the name of user rival" in loaded.refusal("user add", "rival")
    assert "has the name of user other" in loaded.refusal("user add", "other")
    assert loaded.query("SELECT to_regclass('taken')") == [(None,)]
    assert loaded.run("user list").stdout == ""
    loaded.run("create", schema_file(loaded, "batches"))
    assert loaded.query("SELECT count(region) FROM batches") == [(0,)]


def test_a_clash_that_slips_through_holds_up_nothing_else(loaded):
    with loaded.connect(1) as connection:
        connection.execute("CREATE TABLE public.trial AS SELECT 'private' AS region")
    loaded.kill("gateway-1")
    loaded.run("create", schema_file(loaded, "trial"))
    loaded.up()
    assert "out of step on gateway-1: table trial" in loaded.refusal("status", "--check")

    loaded.run("create", schema_file(loaded, "later"))
    analyst = {"user": "analyst", "password": loaded.run("user add", "analyst").stdout.strip()}
    for table in ("trial", "visits"):
        loaded.run("grant", "--user", "analyst", "--table", table)
    with loaded.connect(1, **analyst) as connection:
        assert connection.execute(TOTALS).fetchall() == totals()
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute("SELECT region FROM trial")
        with loaded.connect(1) as administrator:
            administrator.execute("ALTER TABLE public.trial RENAME TO notes")
        loaded.wait_until_healthy()
        assert connection.execute("SELECT count(region) FROM trial").fetchone() == (0,)


def test_a_removal_fails_while_too_few_nodes_are_up_to_commit_and_can_be_repeated(loaded):
    password = loaded.run("user add", "leaver").stdout.strip()
    loaded.kill("node-2")
    assert "three nodes" in loaded.refusal("user remove", "leaver")
    assert "leaver" in loaded.run("user list").stdout
    loaded.up()
    loaded.run("user remove", "leaver")
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        loaded.connect(user="leaver", password=password)


def test_a_gateway_learns_of_a_removal_from_the_nodes_while_the_catalog_is_down(loaded):
    passwords = {name: loaded.run("user add", name).stdout.strip() for name in ("goes", "stays")}
    loaded.kill("gateway-1")
    loaded.run("user remove", "goes")
    loaded.kill(*(member["name"] for member in loaded.status()["catalog"]))
    loaded.start("gateway-1")
    loaded.connect(1, user="stays", password=passwords["stays"]).close()
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        loaded.connect(1, user="goes", password=passwords["goes"])
    loaded.up()


def test_status_reports_site_files_that_postgres_refuses(loaded):
    site = loaded.folder / "site"
    site.mkdir()
    for name, text in ("pg_hba.conf", "hostssl all all all ldapp"), ("postgresql.conf", "wrok = 1"):
        (site / name).write_text(text)
        problem = f"out of step on gateway-1: file site/{name}."
        wait_until(lambda problem=problem: problem in str(loaded.status()["problems"]))
        (site / name).unlink()
    (site / "postgresql.conf").write_text("max_connections = 1100\nmax_files_per_process = 900")
    loaded.wait_until_healthy()
    (site / "postgresql.conf").unlink()


def leak(cluster, folder):
    """An operator's copy of the folder, which trusts whichever authorities the cluster does."""
    shutil.copytree(cluster.folder / "credentials", folder / "credentials")
    shutil.copy(cluster.folder / "cluster.toml", folder)
    (folder / "credentials/authority.crt").unlink()
    (folder / "credentials/authority.crt").symlink_to(cluster.folder / "credentials/authority.crt")
    return Cluster(folder)


def test_a_copy_without_the_authorities_keys_is_not_renewed(loaded, tmp_path):
    keys = shutil.ignore_patterns("*-authority.key")
    copy = shutil.copytree(loaded.folder / "credentials", tmp_path / "credentials", ignore=keys)
    shutil.copy(loaded.folder / "cluster.toml", tmp_path)
    before = {path: path.read_bytes() for path in copy.iterdir()}
    for command in ("renew", "rekey"):
        assert "lacks the authorities' keys" in Cluster(tmp_path).refusal(command)
    assert {path: path.read_bytes() for path in copy.iterdir()} == before


def test_every_key_is_replaced_under_queries(loaded, tmp_path):
    retired = leak(loaded, tmp_path)
    retired.run("status", "--check")
    catalog = [member["name"] for member in loaded.status()["catalog"]]
    with querying(loaded):
        loaded.run("rekey")
        assert f"not trusted by {', '.join(catalog)}." in loaded.refusal("rekey")
        assert "being replaced" in loaded.refusal("renew")
        loaded.run("restart", "--name", *catalog)
        assert "Step 2" in loaded.run("rekey").stdout
        assert "Step 3" in loaded.run("rekey").stdout
        assert f"still accepted by {', '.join(catalog)}." in loaded.refusal("rekey")
        loaded.run("restart", "--name", *catalog, "node-0", "controller-0", "gateway-1")
        assert "Finished" in loaded.run("rekey").stdout
    loaded.wait_until_healthy()
    assert retired.status()["epoch"] is None
    assert "password authentication failed" in retired.refusal("sql", "-c", "SELECT 1")
    loaded.run("renew")
    load_small(loaded, "rekeyed")
    assert loaded.query(TOTALS) == totals(2)


def test_most_witnesses_are_lost(make_cluster):
    cluster = fill(make_cluster(nodes=9, disks=1))
    witnesses = [node["name"] for node in cluster.status()["nodes"] if node["witness"]]
    # Every other one, so that no shard loses all three copies.
    lost = witnesses[::2]
    assert "is running" in cluster.refusal("node remove", "--lost-witnesses", *lost)
    cluster.kill(*lost)
    assert "only 3 of 7 witnesses" in cluster.run("status").stdout
    cluster.run("node remove", "--lost-witnesses", *lost)
    cluster.wait_until_healthy()
    assert cluster.query(TOTALS) == totals()
    # The epoch leaps past any that the lost witnesses may have seen.
    assert load_small(cluster, "second") == 1_000_002


@contextlib.contextmanager
def site_etcd(folder, port, trusted):
    """Its JSON gateway calls it with its own certificate, so it must trust that too."""
    certificate, key = folder / "server.crt", folder / "server.key"
    (folder / "trusted.crt").write_text(trusted.read_text() + certificate.read_text())
    url, peer = f"https://127.0.0.1:{port}", f"http://127.0.0.1:{free_port()}"
    settings = {
        "data-dir": folder / "etcd",
        "listen-client-urls": url,
        "advertise-client-urls": url,
        "listen-peer-urls": peer,
        "initial-advertise-peer-urls": peer,
        "initial-cluster": f"default={peer}",
        "cert-file": certificate,
        "key-file": key,
        "trusted-ca-file": folder / "trusted.crt",
        "client-cert-auth": "true",
    }
    with serving(port, "etcd", *(f"--{name}={value}" for name, value in settings.items())):
        yield


def test_a_sites_own_etcd(make_cluster, tmp_path):
    cluster, port = make_cluster(start=False), free_port()
    # An address of its own leaves the usual ports free.
    address = f"127.{os.getpid() // 256 % 250 + 1}.{os.getpid() % 256}.9"
    (tmp_path / "hosts").write_text(f"{address} listen={address}\n" * 3)
    authority, _ = site_certificate(tmp_path)
    etcd = ["--etcd", f"https://127.0.0.1:{port}", "--etcd-authority", authority]
    cluster.run("init", tmp_path / "hosts", *etcd)
    trusted = cluster.folder / "credentials/control-authority.crt"
    with site_etcd(tmp_path, port, trusted):
        cluster.run("start", "--host", address)
        assert "the site's own etcd" in cluster.run("status", "--check").stdout
        cluster.status()
        cluster.run("renew")
        assert fill(cluster).query(TOTALS) == totals()
    wait_until(lambda: "catalog has no quorum" in cluster.run("status").stdout)
    assert cluster.query(TOTALS) == totals()

    cluster.down()
    (cluster.folder / "credentials/control-authority.key").unlink()
    cluster.run("rekey", "--at-once")
    with site_etcd(tmp_path, port, trusted):
        cluster.run("start", "--host", address)
        assert load_small(cluster, "second") == 2
