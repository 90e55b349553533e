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


@pytest.mark.parametrize(
    ("name", "rights"),
    [
        ("unopened", "SELECT"),
        ("hardened", "REVOKE ALL ON SCHEMA hardened FROM PUBLIC"),
        ("tended", "GRANT USAGE ON SCHEMA tended TO host"),
    ],
)
def test_anothers_view_or_policy_may_call_into_a_private_schema(cluster, name, rights):
    with cluster.connect() as admin:
        admin.execute(
            f"""CREATE SCHEMA {name}; {rights}; CREATE FUNCTION {name}.total() {TOTAL};
                CREATE VIEW {name}_front AS SELECT {name}.total();
                CREATE TABLE {name}_rows AS SELECT 1;
                ALTER TABLE {name}_rows ENABLE ROW LEVEL SECURITY;
                CREATE POLICY p ON {name}_rows USING ({name}.total() > 0);
                GRANT SELECT ON {name}_front, {name}_rows TO PUBLIC"""
        )
    with add_analyst(cluster, f"{name}_guest")() as session:
        assert session.execute(f"TABLE {name}_front").fetchone() == (ROWS,)
        assert session.execute(f"TABLE {name}_rows").fetchone() == (1,)


def test_anothers_view_of_a_function_neither_opens_a_leavers_own_nor_is_closed_by_it(cluster):
    leaver, guest = add_analyst(cluster, "leaver"), add_analyst(cluster, "guest")
    cluster.run("group add", "insiders", "leaver")
    with cluster.connect() as admin:
        admin.execute(
            f"""CREATE SCHEMA gate; GRANT USAGE ON SCHEMA gate TO insiders;
                CREATE FUNCTION gate.total() {TOTAL};
                CREATE VIEW front AS SELECT gate.total(); GRANT SELECT ON front TO guest"""
        )
    with leaver() as session:
        session.execute("CREATE VIEW kept AS SELECT gate.total()")
    cluster.run("group leave", "insiders", "leaver")
    with leaver() as session, pytest.raises(errors.InsufficientPrivilege):
        session.execute("TABLE kept")
    with guest() as session:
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
