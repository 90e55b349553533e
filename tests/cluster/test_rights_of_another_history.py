"""Rights that were taken away in another history stay so: after `recover`, and on a standby."""

import psycopg
import pytest
from test_recovered_schemas import lose
from test_restore_namesakes import share
from test_rights_commit import lose_the_catalog

from analysts import add_analyst
from backed_up import SCHEMA, drop, load
from harness import wait_until


def rights(cluster):
    return [cluster.run(f"{kind} list").stdout for kind in ("user", "group", "policy")]


def count(connect, table="visits"):
    """Or the error's code."""
    try:
        with connect() as session:
            return session.execute(f"SELECT count(*) FROM {table}").fetchone()[0]
    except psycopg.Error as error:
        return error.sqlstate or "refused"


@pytest.fixture
def cluster(make_cluster):
    """With no facts yet, since three nodes are to lose their disks."""
    cluster = make_cluster(nodes=5, disks=1)
    cluster.create(SCHEMA.format("visits"))
    return cluster


def test_a_gateway_repeats_what_the_catalog_lost_too(cluster):
    names = "revoked", "narrowed", "removed", "limited", "rekeyed", "untouched"
    analysts = {name: add_analyst(cluster, name, "visits") for name in names}
    analysts["member"] = add_analyst(cluster, "member")
    cluster.run("group add", "cardio", "member")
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
        wanted.extend(rights(cluster))

    lose(cluster, take_away)
    lose_the_catalog(cluster)
    cluster.run("recover", "--accept-loss")
    cluster.up()
    load(cluster, "visits", "one", 1, 2)
    wait_until(lambda: count(analysts["untouched"]) == 2)
    assert {name: count(connect) for name, connect in analysts.items()} == {
        "revoked": "42501",
        "narrowed": 2,
        "removed": "refused",
        "limited": 0,
        "rekeyed": "refused",
        "untouched": 2,
        "member": "42501",
    }
    assert rights(cluster) == wanted

    cluster.run("grant", "--user", "revoked", "--table", "visits")
    cluster.kill("gateway-0")
    cluster.up()
    assert count(analysts["revoked"]) == 2


def test_a_gateway_that_comes_late_undoes_no_later_edit(cluster):
    for name in "ana", "bob":
        add_analyst(cluster, name, "visits")
    add_analyst(cluster, "cat")

    def edit():
        cluster.run("user remove", "ana")
        cluster.run("grant", "--user", "cat", "--table", "visits")

    lose(cluster, edit)
    lose_the_catalog(cluster)
    cluster.run("recover", "--accept-loss")
    cluster.start("controller-0")
    cluster.run("revoke", "--user", "bob", "--table", "visits")
    cluster.run("user add", "dan")
    cluster.run("grant", "--user", "dan", "--table", "visits")
    cluster.up()
    wait_until(lambda: "ana" not in cluster.run("user list").stdout)
    assert cluster.run("user list").stdout == "bob: nothing\ncat: nothing\ndan: visits\n"


@pytest.mark.xfail(strict=True, reason="no disk has a trace of the revocation")
def test_a_revocation_outlives_its_every_copy(cluster):
    ana = add_analyst(cluster, "ana", "visits")
    lose(cluster, lambda: cluster.run("revoke", "--user", "ana", "--table", "visits"))
    lose_the_catalog(cluster)
    cluster.wipe("gateway-0")
    cluster.run("recover", "--accept-loss")
    cluster.up()
    wait_until(lambda: count(ana) in (0, "42501"))
    assert count(ana) == "42501"


def test_a_refreshed_standby_drops_whom_the_source_has(make_cluster, tmp_path):
    main, standby = (make_cluster(nodes=3, disks=1) for _ in range(2))
    load(main, "visits", "one", 1, 2)
    for name in "ana", "bob", "cat":
        main.run("user add", name)
    main.run("group add", "cardio", "ana", "bob", "cat")
    share(main, "treated")
    main.run("backup", "--to", tmp_path / "monday")
    standby.run("restore", "--from", tmp_path / "monday")
    own = add_analyst(standby, "own")
    standby.run("group join", "cardio", "own")

    main.run("user remove", "ana")
    main.run("group leave", "cardio", "bob")
    main.run("policy add", "b", "--user", "cat", "--table", "visits", "--where", "d=b")
    main.run("backup", "--to", tmp_path / "tuesday")
    for day in "tuesday", "monday":
        drop(standby, "visits")
        standby.run("restore", "--from", tmp_path / day)
        users, groups, policies = rights(standby)
        assert [line.split(":")[0] for line in users.splitlines()] == ["bob", "cat", "own"]
        assert groups.startswith("cardio (cat, own)")
        assert policies == main.run("policy list").stdout
        assert count(own, "cardio.treated") == 2
