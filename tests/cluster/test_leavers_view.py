"""A group's USAGE on a schema is all that let a member in, and she has kept a view or function."""

import pytest
from psycopg import errors

from analysts import add_analyst
from small_table import ROWS, fill

KEPT = {
    "view": ("CREATE VIEW kept AS SELECT count(*) FROM host.v", "TABLE kept"),
    "function": (
        "CREATE FUNCTION kept() RETURNS bigint BEGIN ATOMIC SELECT count(*) FROM host.v; END",
        "SELECT kept()",
    ),
}


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    cluster = fill(make_module_cluster(nodes=3, disks=1))
    with add_analyst(cluster, "host", "visits")() as host:
        host.execute("CREATE VIEW v AS TABLE visits; GRANT SELECT ON v TO PUBLIC")
    return cluster


@pytest.mark.xfail(strict=True, reason="a stored definition looks up no schema")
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
