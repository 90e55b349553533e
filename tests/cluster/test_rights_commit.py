"""A change of rights that has succeeded outlasts whatever befalls the catalog, and a recovery."""

import os
import signal
from pathlib import Path

import psycopg
import pytest
from test_controller import CATALOG, copy_disks

from analysts import add_analyst, add_table
from harness import EARLIER, Cluster, wait_until
from needs import needs_earlier
from small_table import SCHEMA

CONTROLLERS = [f"controller-{i}" for i in range(3)]


@pytest.fixture(scope="module")
def two_gateways(make_module_cluster):
    add_table(cluster := make_module_cluster(nodes=3, disks=1, gateways=2), "study")
    return cluster


def may_read(connect, what, gateway=0):
    with connect(gateway) as session:
        try:
            session.execute(f"SELECT {what}")
        except psycopg.errors.InsufficientPrivilege:
            return False
    return True


def lose_the_catalog(cluster):
    cluster.kill(*CATALOG)
    cluster.run("reset-catalog")
    cluster.run("start", "--name", *CATALOG)


def test_a_revoke_holds_if_the_catalog_goes_back_while_it_runs(two_gateways, tmp_path):
    cluster = two_gateways
    ana = add_analyst(cluster, "ana", "study")
    cluster.pause(*CATALOG)
    restores = [copy_disks(cluster, name, tmp_path) for name in CATALOG]
    cluster.wait_until_healthy()
    cluster.pause("gateway-1")
    try:
        revoke = cluster.spawn("revoke", "--user", "ana", "--table", "study")
        wait_until(lambda: not may_read(ana, "sex FROM study"))
        revoke.send_signal(signal.SIGSTOP)
        cluster.kill(*CATALOG)
        for restore in restores:
            restore()
        cluster.run("start", "--name", *CATALOG)
    finally:
        cluster.resume("gateway-1")
        revoke.send_signal(signal.SIGCONT)
    revoke.communicate()
    cluster.wait_until_healthy()
    assert "ana: nothing" in cluster.run("user list").stdout
    assert not any(may_read(ana, "sex FROM study", gateway) for gateway in (0, 1))


def test_shares_and_a_later_revoke_hold_after_the_catalog_is_lost(two_gateways):
    cluster = two_gateways
    bo = add_analyst(cluster, "bo", "study")
    cluster.run("group add", "cardio", "bo")
    with bo(1) as session:
        session.execute("CREATE TABLE old AS SELECT 1 n; CREATE TABLE new AS SELECT 2 n")
        session.execute("SELECT shellcube.share('old', 'cardio', ids => '{}')")
        cluster.run("grant", "--group", "cardio", "--table", "study", "--columns", "region")
        cluster.kill(*CONTROLLERS)
        session.execute("SELECT shellcube.unshare('old', 'cardio')")
        session.execute("SELECT shellcube.share('new', 'cardio', ids => '{}')")
    cluster.pause("gateway-1")
    try:
        lose_the_catalog(cluster)
        cluster.run("start", "--name", *CONTROLLERS)
        cluster.run("revoke", "--user", "bo", "--table", "study")
    finally:
        cluster.resume("gateway-1")
    cluster.wait_until_healthy()
    for gateway in 1, 0:
        assert not may_read(bo, "sex FROM study", gateway)
        tables = "SELECT tablename FROM pg_tables WHERE schemaname = 'cardio'"
        assert cluster.query(tables, gateway=gateway) == [("new",)]


def is_connected(pid, member):
    port = int(member["address"].rpartition(":")[2])
    peers = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines())
    sockets = {f"socket:[{peer[9]}]" for peer in peers if peer[2].endswith(f":{port:04X}")}
    try:
        return any(os.readlink(path) in sockets for path in Path(f"/proc/{pid}/fd").iterdir())
    except FileNotFoundError:
        return False


def test_a_stalled_command_brings_back_no_removed_user(two_gateways):
    cluster = two_gateways
    gone = add_analyst(cluster, "gone", "study")
    cluster.pause("gateway-0")
    stalled = cluster.spawn("user add", "late", "--external")
    try:
        # It has then read the state, and waits for that gateway.
        wait_until(lambda: is_connected(stalled.pid, cluster.member("gateway-0")))
        stalled.send_signal(signal.SIGSTOP)
        cluster.resume("gateway-0")
        cluster.run("user remove", "gone")
        lose_the_catalog(cluster)
        cluster.wait_until_healthy()
    finally:
        stalled.send_signal(signal.SIGCONT)
    stalled.communicate()
    cluster.run("user add", "next", "--external")
    users = cluster.run("user list").stdout
    assert "gone" not in users and ("late" in users or stalled.returncode != 0)
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        gone()


def nodes_with_the_state_first(cluster):
    def newest_state(node):
        files = (file for disk in cluster.paths(node) for file in disk.glob("files-v*/0-0-0-*"))
        return max(map(os.path.getmtime, files), default=0)

    # Paused, so that no file goes while they are listed.
    nodes = [node["name"] for node in cluster.status()["nodes"]]
    cluster.pause(*nodes)
    try:
        return sorted(nodes, key=newest_state, reverse=True)
    finally:
        cluster.resume(*nodes)


def test_a_recovery_undoes_no_change_of_rights_and_passes_on_no_grant(make_cluster):
    cluster = make_cluster(nodes=5, disks=1)
    for table in "study", "taken":  # With no facts, since three nodes will lose their disks.
        cluster.create(SCHEMA.replace("visits", table))
    ana, gone = add_analyst(cluster, "ana", "taken"), add_analyst(cluster, "gone")
    cluster.run("grant", "--user", "ana", "--table", "study", "--columns", "region")
    cluster.run("group add", "cardio", "ana")
    with ana() as session:
        for name in "stays", "goes":
            session.execute(f"CREATE TABLE {name} AS SELECT 1 n")
            session.execute(f"SELECT shellcube.share('{name}', 'cardio', ids => '{{}}')")
    cluster.run("user add", "other", "--external")
    cluster.kill(*CONTROLLERS)
    nodes = nodes_with_the_state_first(cluster)
    kept, lost = nodes[:2], nodes[2:]

    def add_to_study(measure):
        wider = SCHEMA.replace("visits", "study").replace('"]', f'", "{measure} integer"]', 1)
        (cluster.folder / "wider.toml").write_text(wider)
        cluster.run("alter", cluster.folder / "wider.toml")

    cluster.kill(*kept)
    cluster.create(SCHEMA.replace("visits", "parking"))
    add_to_study("minutes")
    cluster.run("grant", "--user", "ana", "--table", "parking")
    cluster.run("grant", "--user", "ana", "--table", "study", "--columns", "minutes,sex")
    cluster.run("revoke", "--user", "ana", "--table", "taken")
    cluster.run("user remove", "gone")
    with ana() as session:
        session.execute("SELECT shellcube.unshare('goes', 'cardio')")
    cluster.kill(*lost, "gateway-0")
    cluster.wipe(*lost)
    cluster.run("start", "--wait", 0, "--name", *nodes)
    wait_until(lambda: all(node["state"] != "down" for node in cluster.status()["nodes"]))
    cluster.run("recover", "--accept-loss")

    # With no controller and no gateway, these come before anything else looks at the rights.
    cluster.create(SCHEMA.replace("visits", "parking"))
    add_to_study("income")
    cluster.up()
    with pytest.raises(psycopg.OperationalError, match="not permitted to log in"):
        ana()
    cluster.run("user confirm")
    assert cluster.run("user list").stdout == (
        "ana: study (region, sex); as one of cardio: nothing\nother (external): nothing\n"
    )
    assert cluster.run("group list").stdout.splitlines()[1:] == ["  table stays, shared by ana"]
    assert may_read(ana, "region, sex FROM study")
    for what in "income FROM study", "sex FROM parking", "sex FROM taken":
        assert not may_read(ana, what)
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        gone()


@needs_earlier
def test_rights_that_only_the_catalog_had_come_through_the_upgrade(make_cluster):
    new = make_cluster(start=False)
    old = Cluster(new.folder, EARLIER / "bin/shellcube")
    old.up("--nodes", 3, "--disks", 1)
    add_table(old, "study")
    for name in "ana", "gone":
        old.run("user add", name, "--password-stdin", input="secret")
        old.run("grant", "--user", name, "--table", "study")
    old.kill(*CONTROLLERS, "node-2")
    old.run("user remove", "gone")
    old.run("revoke", "--user", "ana", "--table", "study", "--columns", "cost")
    users = old.run("user list").stdout
    old.down()

    new.up()
    for _ in range(2):
        assert new.run("user list").stdout == users
        with new.connect(user="ana", password="secret") as session:
            assert session.execute("SELECT count(sex) FROM study").fetchone() == (2,)
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                session.execute("SELECT cost FROM study")
        with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
            new.connect(user="gone", password="secret")
        lose_the_catalog(new)
        new.wait_until_healthy()
