"""A suspended analyst stays out of every gateway until `user resume`."""

import psycopg
import pytest

from analysts import add_analyst, add_table
from harness import wait_until

COUNT = "SELECT count(*) FROM study"


@pytest.fixture(scope="module")
def two(make_module_cluster):
    cluster = make_module_cluster(nodes=3, disks=1, gateways=2)
    add_table(cluster, "study")
    return cluster


def assert_barred(connect, gateways=(0, 1)):
    for gateway in gateways:
        with pytest.raises(psycopg.OperationalError, match="user resume"):
            connect(gateway)


def test_a_suspension_ends_sessions_and_outlasts_whatever_else_changes(two):
    ana = add_analyst(two, "ana", "study")
    with ana(0) as idle, ana(1) as reading:
        idle.execute("CREATE TABLE notes AS SELECT 7 AS n")
        reading.execute("BEGIN; DECLARE rows CURSOR FOR SELECT * FROM study")
        two.run("user suspend", "ana")
        assert two.query("SELECT FROM pg_stat_activity WHERE usename = 'ana'") == []
        for session, sql in (idle, "SELECT 1"), (reading, "FETCH ALL FROM rows"):
            with pytest.raises(psycopg.errors.AdminShutdown):
                session.execute(sql)
    assert "ana (suspended): study" in two.run("user list").stdout
    two.run("user suspend", "ana")
    add_analyst(two, "bo", "study")
    two.run("group add", "team", "ana")
    two.run("user confirm")
    two.restart("gateway-1")
    assert_barred(ana)

    two.run("user resume", "ana")
    with ana(0) as first, ana(1) as second:
        assert first.execute("TABLE notes").fetchall() == [(7,)]
        assert second.execute(COUNT).fetchall() == [(2,)]
    assert "no user 'anna'" in two.refusal("user suspend", "anna")


def test_a_gateway_that_was_down_and_a_restored_cluster_keep_it(two, make_cluster, tmp_path):
    password = two.run("user add", "cy").stdout.strip()
    two.run("down", "--name", "gateway-1")
    two.run("user suspend", "cy")
    two.start("gateway-1")
    assert_barred(lambda gateway: two.connect(gateway, user="cy", password=password))
    two.run("backup", "--to", tmp_path / "backup")
    new = make_cluster(nodes=3, disks=1)
    new.run("restore", "--from", tmp_path / "backup")
    new.run("user confirm")
    assert_barred(lambda gateway: new.connect(gateway, user="cy", password=password), [0])
    new.run("user resume", "cy")
    new.connect(user="cy", password=password).close()


def test_sql_changes_the_login_only_of_its_own_roles(two):
    di = add_analyst(two, "di")
    with two.connect() as admin:
        for sql in "ALTER ROLE di NOLOGIN", "DO 'BEGIN ALTER USER di NOLOGIN; END'":
            with pytest.raises(psycopg.errors.FeatureNotSupported, match="user suspend"):
                admin.execute(sql)
        admin.execute("ALTER ROLE di LOGIN CONNECTION LIMIT 5")
        admin.execute("CREATE ROLE made_in_sql LOGIN; ALTER ROLE made_in_sql NOLOGIN")
        two.run("user suspend", "di")
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            admin.execute("ALTER ROLE di LOGIN")
    assert_barred(di)


def test_the_url_of_all_gateways_leads_to_each(two):
    def port():
        with psycopg.connect(url) as session:
            return session.info.port

    url = two.status()["url"]
    ports = set()
    wait_until(lambda: ports.add(port()) or len(ports) == 2)
