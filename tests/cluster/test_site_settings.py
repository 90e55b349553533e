"""A site's settings are for its clients, and change nothing in the gateway's own work."""

import psycopg
import pytest

from analysts import add_analyst, add_table
from harness import wait_until


def set_for_site(cluster, **settings):
    (cluster.folder / "site").mkdir(exist_ok=True)
    lines = "".join(f"{name} = {value}\n" for name, value in settings.items())
    (cluster.folder / "site/postgresql.conf").write_text(lines)
    name, value = settings.popitem()
    wait_until(lambda: cluster.query(f"SHOW {name}") == [(value,)])


def test_rights_change_and_the_gateway_restarts_where_clients_only_read(make_cluster):
    cluster = make_cluster(nodes=3, disks=1)
    add_table(cluster, "study")
    ana, bo = (add_analyst(cluster, name, "study") for name in ("ana", "bo"))
    set_for_site(cluster, default_transaction_read_only="on")
    cluster.run("revoke", "--user", "ana", "--table", "study")
    with ana() as session, pytest.raises(psycopg.errors.InsufficientPrivilege):
        session.execute("SELECT count(*) FROM study")
    cluster.run("restart", "--name", "gateway-0")
    with bo() as session:
        assert session.execute("SELECT count(*) FROM study").fetchall() == [(2,)]
    cluster.run("status", "--check")


def test_a_shared_table_has_its_authors_values(make_cluster):
    cluster = make_cluster(nodes=3, disks=1)
    ana = add_analyst(cluster, "ana")
    cluster.run("group add", "cardio", "ana")
    set_for_site(cluster, array_nulls="off", intervalstyle="sql_standard", xmloption="document")
    with ana() as session:
        session.execute(
            """CREATE TABLE odd AS SELECT NULL::text AS code, NULL::int AS n, ARRAY[NULL] AS list,
                 make_interval(days => -1, hours => 2) AS span, xmlparse(CONTENT 'text') AS note"""
        )
        session.execute("SELECT shellcube.share('odd', 'cardio')")
        shared = session.execute("SELECT to_jsonb(odd) FROM cardio.odd").fetchall()
        assert shared == session.execute("SELECT to_jsonb(odd) FROM ana.odd").fetchall()
