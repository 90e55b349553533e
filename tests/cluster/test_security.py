"""Users, grants, certificates and the record of changes."""

import json
import os
import ssl
import urllib.request
from pathlib import Path

import psycopg
import pytest
from psycopg.errors import InsufficientPrivilege

from harness import wait_until
from small_table import SCHEMA, TOTALS, fill, load_small, totals


@pytest.fixture(scope="module")
def loaded(make_module_cluster):
    return fill(make_module_cluster(nodes=3, gateways=2))


def add_user(cluster, name):
    """Returns a function that connects as the new user."""
    password = cluster.run("user add", name).stdout.strip()
    return lambda gateway=0: cluster.connect(gateway, user=name, password=password)


def grant(cluster, user, *options, command="grant"):
    cluster.run(command, "--user", user, "--table", "visits", *options)


def readable(connection):
    columns = []
    for column in ("participant_id", "region", "clinic", "sex", "cost"):
        try:
            connection.execute(f"SELECT count({column}) FROM visits")
            columns.append(column)
        except InsufficientPrivilege:
            pass
    return columns


def ask_etcd(cluster, role):
    keys = cluster.folder / "credentials"
    context = ssl.create_default_context(cafile=keys / "authority.crt")
    if role:
        context.load_cert_chain(keys / f"{role}.crt", keys / f"{role}.key")
    handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    url = f"https://{cluster.member('catalog-0')['address']}/v3/cluster/member/list"
    return json.load(urllib.request.build_opener(*handlers).open(url, b"{}"))


def test_connections_need_the_password_and_use_tls(loaded):
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        loaded.connect(password="wrong")
    authority = loaded.folder / "credentials/authority.crt"
    options = {"sslmode": "verify-full", "sslrootcert": authority, "require_auth": "scram-sha-256"}
    with loaded.connect(**options) as connection:
        assert connection.pgconn.ssl_in_use
        assert int(connection.execute("SHOW max_connections").fetchone()[0]) >= 500


def test_grants_reach_every_gateway_and_a_rebuilt_one(loaded):
    connect = add_user(loaded, "analyst")
    with connect(0) as first, connect(1) as second:
        assert readable(first) == []
        grant(loaded, "analyst", "--columns", "geography,COST")
        assert readable(first) == readable(second) == ["region", "clinic", "cost"]
        grant(loaded, "analyst")
        assert first.execute(TOTALS).fetchall() == totals()
        grant(loaded, "analyst", "--columns", "participant_id", command="revoke")
        with pytest.raises(InsufficientPrivilege):
            first.execute(TOTALS)
    version = loaded.paths("gateway-1")[0] / "postgres/PG_VERSION"
    for damage in (version.unlink, lambda: loaded.wipe("gateway-1")):
        loaded.kill("gateway-1")
        damage()
        loaded.up()
        with connect(1) as rebuilt:
            assert readable(rebuilt) == ["region", "clinic", "sex", "cost"]
    assert "analyst: visits (region, clinic, sex, cost)" in loaded.run("user list").stdout


def test_an_analyst_has_views_but_no_powers(loaded):
    connect = add_user(loaded, "viewer")
    grant(loaded, "viewer")
    with connect() as connection:
        connection.execute("CREATE VIEW women AS SELECT * FROM visits WHERE sex = 'F'")
        connection.execute("CREATE TEMP TABLE codes (code text)")
        assert connection.execute("SELECT count(*) FROM women").fetchone() == (1500,)
        for statement in (
            "DROP FOREIGN TABLE visits",
            "CREATE ROLE other",
            "CREATE TABLE public.other (n int)",
            "CREATE FOREIGN TABLE visits (cost numeric(12,2)) SERVER shellcube",
            "SELECT * FROM pg_authid",
            "SET shellcube.audit_directory = ''",
        ):
            with pytest.raises((InsufficientPrivilege, psycopg.errors.CantChangeRuntimeParam)):
                connection.execute(statement)


def test_a_removed_user_is_shut_out_even_by_a_gateway_that_was_down(loaded):
    connect = add_user(loaded, "leaver")
    grant(loaded, "leaver")
    loaded.kill("gateway-1")
    with connect(0) as session:
        assert "gateway-1 does not answer" in loaded.run("user remove", "leaver").stderr
        with pytest.raises(psycopg.OperationalError):
            session.execute(TOTALS)
    loaded.up()
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        connect(1)
    with add_user(loaded, "leaver")(1) as namesake:
        assert readable(namesake) == []


def test_an_open_change_of_password_delays_neither_a_revoke_nor_a_removal(loaded):
    connect = add_user(loaded, "lingerer")
    grant(loaded, "lingerer")
    with connect() as reader, connect() as changer:
        changer.execute("BEGIN; ALTER ROLE lingerer PASSWORD 'mine'")
        with loaded.spawn("revoke", "--user", "lingerer", "--table", "visits") as revoke:
            wait_until(lambda: readable(reader) == [])
            loaded.run("user remove", "lingerer")
        assert revoke.returncode == 0
        with pytest.raises(psycopg.OperationalError):
            changer.execute("COMMIT")


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_root_leaves_another_accounts_cluster_to_it(make_cluster, tmp_path):
    cluster, owner = make_cluster(start=False), 54321
    (tmp_path / "hosts").write_text("127.0.0.1 node node node listen=127.0.0.1")
    cluster.run("init", tmp_path / "hosts")
    (cluster.folder / "data/node-0").mkdir(parents=True)
    for path in (cluster.folder.parent, *cluster.folder.parent.rglob("*")):
        os.chown(path, owner, owner)
    cluster.run("renew")
    cluster.run("rekey", "--at-once")
    for command in ("start", "run"):
        assert "systemctl start shellcube@node-0" in cluster.refusal(command, "--name", "node-0")
    assert (cluster.folder / "logs/changes.jsonl").exists()
    assert {path.stat().st_uid for path in cluster.folder.rglob("*")} == {owner}


def test_a_new_table_of_the_same_name_inherits_no_grant(loaded):
    connect = add_user(loaded, "heir")
    loaded.create(SCHEMA.replace("visits", "trial"))
    loaded.run("grant", "--user", "heir", "--table", "trial")
    loaded.run("drop", "--table", "trial")
    loaded.create(SCHEMA.replace("visits", "trial"))
    with connect() as connection, pytest.raises(InsufficientPrivilege):
        connection.execute("SELECT count(*) FROM trial")


def test_bad_requests_are_refused(loaded):
    add_user(loaded, "twice")
    assert "already a user" in loaded.refusal("user add", "twice")
    assert "reserved" in loaded.refusal("user add", "shellcube")
    assert "not a user's name" in loaded.refusal("user add", 'a"; --')
    assert "no user" in loaded.refusal("grant", "--user", "nobody", "--table", "visits")
    options = ["--user", "twice", "--table", "visits", "--columns", "regoin"]
    assert "region" in loaded.refusal("grant", *options)


def test_etcd_admits_only_the_roles_that_need_it(loaded):
    assert len(ask_etcd(loaded, "controller")["members"]) == 5
    for role in (None, "node", "sql"):
        with pytest.raises(OSError):
            ask_etcd(loaded, role)


def test_renewed_certificates_are_taken_up_without_a_restart(loaded):
    def shown_by(name):
        keys = loaded.folder / "credentials"
        context = ssl.create_default_context(cafile=keys / "authority.crt")
        context.load_cert_chain(keys / "admin.crt", keys / "admin.key")
        host, _, port = loaded.member(name)["address"].rpartition(":")
        with context.wrap_socket(ssl.socket(), server_hostname=host) as peer:
            peer.connect((host, int(port)))
            return peer.getpeercert()["serialNumber"]

    before = {name: shown_by(name) for name in ("node-0", "gateway-0", "controller-0", "catalog-0")}
    with loaded.connect() as connection:
        loaded.run("renew")
        wait_until(lambda: all(shown_by(name) != serial for name, serial in before.items()))
        load_small(loaded, "renewed")
        assert connection.execute(TOTALS).fetchall() == totals(2)
    given = loaded.paths("gateway-0")[0] / "postgres/server.crt"
    wait_until(lambda: given.read_text() == (loaded.folder / "credentials/sql.crt").read_text())


def test_changes_are_recorded_and_secrets_are_not(loaded):
    secret = "pässword with spaces"
    loaded.run("user add", "recorded", "--password-stdin", input=secret + "\r\n")
    loaded.connect(user="recorded", password=secret).close()
    lines = (loaded.folder / "logs/changes.jsonl").read_text().splitlines()
    began, ended = map(json.loads, lines[-2:])
    assert (began["event"], ended["event"]) == ("began", "succeeded")
    assert "recorded" in ended["command"] and ended["user"]
    assert ended["epoch"] == loaded.status()["epoch"]

    status = loaded.status()
    pids = [m["pid"] for role in ("nodes", "gateways", "catalog") for m in status[role]]
    places = [Path(f"/proc/{pid}/cmdline") for pid in pids]
    places += [path for path in (loaded.folder / "logs").rglob("*") if path.is_file()]
    secrets = [secret, (loaded.folder / "credentials/password").read_text(), "SCRAM-SHA-256$"]
    for place in places:
        assert not any(text in place.read_text(errors="replace") for text in secrets), place
    assert (loaded.folder / "credentials").stat().st_mode & 0o077 == 0
