"""A group's USAGE on a schema is all that let a member in, and she has kept a view or function."""

import pytest
from psycopg import errors

from analysts import add_analyst
from small_table import ROWS, fill

TOTAL = "RETURNS bigint SECURITY DEFINER RETURN (SELECT count(*) FROM public.visits)"
KEPT = {
    "view": ("CREATE VIEW kept AS SELECT count(*) FROM host.v", "TABLE kept"),
    "function": (
        "CREATE FUNCTION kept() RETURNS bigint BEGIN ATOMIC SELECT count(*) FROM host.v; END",
        "SELECT kept()",
    ),
    "call": ("CREATE VIEW kept AS SELECT host.total()", "TABLE kept"),
}


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    cluster = fill(make_module_cluster(nodes=3, disks=1))
    with add_analyst(cluster, "host", "visits")() as host:
        host.execute("CREATE VIEW v AS TABLE visits; GRANT SELECT ON v TO PUBLIC")
        host.execute(f"CREATE FUNCTION total() {TOTAL}")
    return cluster


@pytest.mark.parametrize("kind", KEPT)
def test_a_leaver_gets_nothing_in_a_new_session(cluster, kind):
    definition, read = KEPT[kind]
    user, group = f"{kind}_bo", f"{kind}_team"
    connect = add_analyst(cluster, user)
    cluster.run("group add", group, user)
    cluster.run("policy add", "p", "--group", group, "--table", "visits", "--where", "region=r1")
    with cluster.connect() as admin:
        admin.execute(f"GRANT USAGE ON SCHEMA host TO {group}")
    with connect() as session:
        session.execute(definition)
        assert session.execute(read).fetchone() == (ROWS // 4,)
    cluster.run("group leave", group, user)
    with connect() as session, pytest.raises(errors.InsufficientPrivilege):
        pytest.fail(f"she reads {session.execute(read).fetchone()} of {ROWS} facts")


def test_a_view_may_call_into_a_schema_that_the_administrator_never_opened(cluster):
    with cluster.connect() as admin:
        admin.execute(f"CREATE SCHEMA inside; CREATE FUNCTION inside.total() {TOTAL}")
        admin.execute("CREATE VIEW front AS SELECT inside.total(); GRANT SELECT ON front TO PUBLIC")
    with add_analyst(cluster, "guest")() as session:
        assert session.execute("TABLE front").fetchone() == (ROWS,)


@pytest.mark.parametrize("hold", ["WITH", "WITHOUT"])
def test_a_cursor_does_not_outlast_a_colleagues_row_security(cluster, hold):
    name = f"{hold.lower()}_hold"
    owner, reader = add_analyst(cluster, f"{name}_owner"), add_analyst(cluster, name)
    cluster.run("group add", f"{name}_team", name)
    with owner() as session:
        session.execute(
            f"""CREATE TABLE t AS SELECT generate_series(1, 9) n;
                ALTER TABLE t ENABLE ROW LEVEL SECURITY; GRANT SELECT ON t TO PUBLIC;
                GRANT USAGE ON SCHEMA {name}_owner TO PUBLIC;
                CREATE POLICY p ON t TO {name}_team USING (true)"""
        )
    with reader() as session:
        session.execute(f"BEGIN; DECLARE c CURSOR {hold} HOLD FOR TABLE {name}_owner.t")
        if hold == "WITH":
            session.execute("COMMIT")
        add_analyst(cluster, f"{name}_stranger")
        assert session.execute("FETCH c").fetchall() == [(1,)]
        cluster.run("group leave", f"{name}_team", name)
        with pytest.raises(errors.InsufficientPrivilege):
            session.execute("FETCH c")
