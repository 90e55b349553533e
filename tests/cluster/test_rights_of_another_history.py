"""Where rights may have changed in another history, the operator says which hold."""

import psycopg
import pytest
from test_recovered_schemas import lose
from test_restore_namesakes import share
from test_rights_commit import lose_the_catalog

from analysts import add_analyst
from backed_up import SCHEMA, drop, load
from harness import wait_until
from held_up import needs_strace, stalled_at_start
from points import command_of, point


def rights(cluster):
    return [cluster.run(f"{kind} list").stdout for kind in ("user", "group", "policy")]


def count(connect, table="visits"):
    """Or the error's code."""
    try:
        with connect() as session:
            return session.execute(f"SELECT count(*) FROM {table}").fetchone()[0]
    except psycopg.Error as error:
        return error.sqlstate or "refused"


@pytest.mark.parametrize("loses_catalog", [False, True])
def test_no_kind_of_lost_edit_lets_anybody_read_more(make_cluster, loses_catalog):
    cluster = make_cluster(nodes=5, disks=1)
    cluster.create(SCHEMA.format("visits"))  # With no facts, since three nodes lose their disks.
    names = "revoked", "narrowed", "removed", "limited", "rekeyed", "untouched"
    analysts = {name: add_analyst(cluster, name, "visits") for name in names}
    analysts["member"] = add_analyst(cluster, "member")
    cluster.run("group add", "cardio", "member", "untouched")
    cluster.run("grant", "--group", "cardio", "--table", "visits")
    share(cluster, "treated")
    wanted = []

    def take_away():
        cluster.run("revoke", "--user", "revoked", "--table", "visits")
        cluster.run("revoke", "--user", "narrowed", "--table", "visits", "--columns", "id")
        cluster.run("user remove", "removed")
        cluster.run("policy add", "b", "--user", "limited", "--table", "visits", "--where", "d=b")
        cluster.run("user password", "rekeyed")
        cluster.run("group leave", "cardio", "member")
        cluster.query("SELECT shellcube.unshare('treated', 'cardio')")
        wanted.append(rights(cluster))

    lose(cluster, take_away)
    if loses_catalog:
        lose_the_catalog(cluster)
    cluster.run("recover", "--accept-loss")
    cluster.up()
    load(cluster, "visits", "one", 1, 2)
    assert {count(connect) for connect in analysts.values()} == {"refused"}
    if loses_catalog:
        take_away()
    assert rights(cluster) == wanted[0]
    cluster.run("user confirm")
    assert {name: count(connect) for name, connect in analysts.items()} == {
        "revoked": "42501",
        "narrowed": 2,
        "removed": "refused",
        "limited": 0,
        "rekeyed": "refused",
        "untouched": 2,
        "member": "42501",
    }
    assert count(analysts["narrowed"], "visits WHERE id > 0") == "42501"
    assert count(analysts["untouched"], "cardio.treated") == "42P01"

    cluster.run("grant", "--user", "revoked", "--table", "visits")
    cluster.kill("gateway-0")
    cluster.up()
    assert count(analysts["revoked"]) == 2


def test_a_gateway_that_comes_late_undoes_no_later_edit(make_cluster):
    cluster = make_cluster(nodes=5, disks=1)
    cluster.create(SCHEMA.format("visits"))
    bob, cat = add_analyst(cluster, "bob", "visits"), add_analyst(cluster, "cat")
    ana = add_analyst(cluster, "ana", "visits")

    def edit():
        cluster.run("user remove", "ana")
        cluster.run("grant", "--user", "cat", "--table", "visits")

    lose(cluster, edit)
    lose_the_catalog(cluster)
    cluster.run("recover", "--accept-loss")
    cluster.start("controller-0")
    cluster.run("revoke", "--user", "bob", "--table", "visits")
    dan = add_analyst(cluster, "dan", "visits")
    cluster.run("user remove", "ana")  # No node or catalog member has the first.
    cluster.run("user confirm")
    cluster.up()
    wait_until(lambda: count(dan) == 0)
    assert (count(ana), count(bob), count(cat)) == ("refused", "42501", "42501")
    assert cluster.run("user list").stdout == "bob: nothing\ncat: nothing\ndan: visits\n"


@pytest.mark.parametrize("loses_gateway", [False, True])
def test_nobody_reads_after_a_lost_revocation_until_rights_are_confirmed(
    make_cluster, tmp_path, loses_gateway
):
    cluster = make_cluster(nodes=5, disks=1)
    cluster.create(SCHEMA.format("visits"))  # With no facts, since three nodes lose their disks.
    ana, bob = (add_analyst(cluster, name, "visits") for name in ("ana", "bob"))
    cluster.run("group add", "cardio", "ana")
    share(cluster, "treated")
    revoke = "revoke", "--user", "ana", "--table", "visits"
    lose(cluster, lambda: cluster.run(*revoke))
    lose_the_catalog(cluster)
    if loses_gateway:
        cluster.wipe("gateway-0")
    told = cluster.run("recover", "--accept-loss").stdout
    cluster.up()
    load(cluster, "visits", "one", 1, 2)
    with pytest.raises(psycopg.OperationalError, match="user confirm"):
        ana()
    assert "user confirm" in told
    assert "user confirm" in cluster.run("user list").stderr
    assert "user confirm" in cluster.run("status", "--check", check=False).stdout

    cluster.run("backup", "--to", tmp_path)
    new = make_cluster(nodes=3, disks=1)
    assert "user confirm" in new.run("restore", "--from", tmp_path).stderr
    assert new.query("SELECT rolcanlogin FROM pg_roles WHERE rolname = 'ana'") == [(False,)]

    cluster.run(*revoke)
    assert count(bob) == "refused"
    cluster.run("user confirm")
    assert (count(ana), count(ana, "cardio.treated"), count(bob)) == ("42501", 0, 2)


def test_a_standby_with_edits_of_its_own_is_refreshed_only_by_choice(make_cluster, tmp_path):
    main, standby = (make_cluster(nodes=3, disks=1) for _ in range(2))
    monday, tuesday = (("restore", "--from", tmp_path / day) for day in ("monday", "tuesday"))
    load(main, "visits", "one", 1, 2)
    for name in "ana", "bob", "cat":
        add_analyst(main, name, "visits")
    main.run("group add", "cardio", "ana", "bob", "cat")
    share(main, "treated")
    main.run("backup", "--to", tmp_path / "monday")
    standby.run(*monday)
    standby.run("user confirm")
    own = add_analyst(standby, "own")
    standby.run("group join", "cardio", "own")

    main.run("user remove", "ana")
    main.run("group leave", "cardio", "bob")
    main.run("policy add", "b", "--user", "cat", "--table", "visits", "--where", "d=b")
    main.run("backup", "--to", tmp_path / "tuesday")
    drop(standby, "visits")
    before = rights(standby)
    assert "--rights" in standby.refusal(*tuesday)
    standby.run(*tuesday, "--rights", "cluster")
    assert (rights(standby), count(own, "cardio.treated")) == (before, 2)
    assert "already has tables" in standby.refusal(*tuesday, "--rights", "backup")

    drop(standby, "visits")
    assert "--rights" in standby.refusal(*tuesday)
    standby.run(*tuesday, "--rights", "backup")
    standby.run("user confirm")
    assert (rights(standby), count(own, "cardio.treated")) == (rights(main), "refused")

    drop(standby, "visits")
    assert "--rights" in standby.refusal(*monday)  # It would bring ana back.
    standby.run(*tuesday)
    standby.run("revoke", "--user", "bob", "--table", "visits")
    drop(standby, "visits")
    assert "--rights" in standby.refusal(*tuesday)


@needs_strace
def test_a_confirmation_that_stalls_at_its_start_confirms_no_later_recovery(make_cluster):
    cluster = make_cluster(nodes=5, disks=1)
    cluster.create(SCHEMA.format("visits"))
    connect = add_analyst(cluster, "ann", "visits")
    with stalled_at_start(cluster.command("user confirm")) as (_, finish):
        lose(cluster, lambda: cluster.run("group add", "lost"))
        cluster.run("recover", "--accept-loss")
        cluster.up()
        assert "lost its turn" in finish()
    assert count(connect) == "refused"
    cluster.run("user confirm")
    assert count(connect) == 0


def test_a_stalled_confirmation_confirms_no_later_recovery(make_cluster):
    cluster = make_cluster(nodes=5, disks=1)
    cluster.create(SCHEMA.format("visits"))
    connect = add_analyst(cluster, "ann", "visits")
    with (
        point("commit.before_queueing", when=lambda pid: "confirm" in command_of(pid)) as queueing,
        cluster.spawn("user confirm") as older,
    ):
        try:
            held = queueing.reached(older.pid)
            queueing.hold_no_more()
            lose(cluster, lambda: cluster.run("group add", "lost"))
            cluster.run("recover", "--accept-loss")
            cluster.up()
            held.go()
            assert "lost its turn" in older.communicate(timeout=60)[1]
        finally:
            older.kill()
    assert count(connect) == "refused"
    cluster.run("user confirm")
    assert count(connect) == 0
