"""After `recover`, gateways show the tables and columns of the history that goes on."""

import psycopg
import pytest
from test_rights_commit import CONTROLLERS, lose_the_catalog, nodes_with_the_state_first

from analysts import add_analyst
from harness import wait_until


def declare(cluster, command, table, *measures, entity="id bigint", options=()):
    path = cluster.folder / "declared.toml"
    head = f'table = "{table}"\nentity = "{entity}"\nmeasures = {list(measures)}\n'
    path.write_text(head + '[dimensions]\nd = ["d text"]\n')
    cluster.run(command, *options, path)


def load_lines(cluster, table, *lines):
    (path := cluster.folder / f"{table}.csv").write_text("\n".join(lines) + "\n")
    cluster.load(table, "one", path)


def lose(cluster, work):
    """Does the work on only three nodes, which then lose their disks."""
    cluster.kill(*CONTROLLERS)
    nodes = nodes_with_the_state_first(cluster)
    cluster.kill(*nodes[:2])
    work()
    cluster.kill(*nodes[2:], "gateway-0")
    cluster.wipe(*nodes[2:])
    cluster.run("start", "--wait", 0, "--name", *nodes)
    wait_until(lambda: all(node["state"] != "down" for node in cluster.status()["nodes"]))


def test_what_is_declared_again_has_its_new_form(make_cluster):
    cluster = make_cluster(nodes=5, disks=1)
    declare(cluster, "create", "study", "n integer")

    def add():
        declare(cluster, "alter", "study", "n integer", "gone integer", "dose integer")
        declare(cluster, "create", "later", "n integer")
        with cluster.connect() as session:
            session.execute("CREATE VIEW stays AS SELECT n FROM study")
            session.execute("CREATE VIEW of_later AS SELECT n FROM later")
            session.execute("CREATE VIEW every AS TABLE study")

    lose(cluster, add)
    cluster.run("recover", "--accept-loss")
    declare(cluster, "alter", "study", "n integer", "dose double precision")
    declare(cluster, "create", "later", "n integer", entity="id text")
    cluster.up()
    load_lines(cluster, "study", "id,d,n,dose", "1,a,2,1.5")
    load_lines(cluster, "later", "id,d,n", "x,a,3")

    assert cluster.query("SELECT dose, sum(dose) FROM study GROUP BY 1") == [(1.5, 1.5)]
    assert cluster.query("TABLE study") == [(1, "a", 2, 1.5)]
    assert cluster.query("SELECT s::text FROM study s") == [("(1,a,2,1.5)",)]
    assert cluster.query("SELECT s::text, count(*) FROM study s GROUP BY s") == [("(1,a,2,1.5)", 1)]
    bands = "generate_series(1, 3) low"
    assert cluster.query(f"SELECT sum(dose) FROM study JOIN {bands} ON n >= low") == [(3.0,)]
    assert cluster.query("TABLE stays") == [(2,)]
    assert cluster.query("TABLE later") == [("x", "a", 3)]
    assert cluster.query("SELECT n, to_regclass('of_later') IS NULL FROM every") == [(2, False)]
    with pytest.raises(psycopg.errors.UndefinedColumn):
        cluster.query("SELECT dose FROM every")
    with pytest.raises(psycopg.errors.UndefinedTable):
        cluster.query("TABLE of_later")
    with pytest.raises(psycopg.errors.UndefinedColumn):
        cluster.query("SELECT gone FROM study")
    declare(cluster, "alter", "study", "n integer", "dose double precision", "gone bigint")
    assert cluster.query("TABLE study") == [(1, "a", 2, 1.5, None)]


def test_columns_that_are_added_again_take_their_new_order(make_cluster):
    cluster = make_cluster(nodes=5, disks=1)
    added = {"swapped": ["b", "a"], "replaced": ["c", "b"], "same": ["a", "b"]}

    def alter(table, *names):
        for count in 1, 2:
            declare(cluster, "alter", table, *(f"{one} integer" for one in ("n", *names[:count])))

    def add():
        for table in added:
            alter(table, "a", "b")
        with cluster.connect() as session:
            session.execute("CREATE VIEW stays AS SELECT n FROM swapped")

    for table in added:
        declare(cluster, "create", table, "n integer")
    lose(cluster, add)
    cluster.run("recover", "--accept-loss")
    for table, names in added.items():
        alter(table, *names)
    cluster.up()
    with cluster.connect() as session:
        for table, names in added.items():
            columns = session.execute(f"TABLE {table}").description
            assert [column.name for column in columns] == ["id", "d", "n", *names]
        assert session.execute("TABLE stays").fetchall() == []


def test_a_column_is_never_read_as_another_type(make_cluster):
    cluster = make_cluster(nodes=3, disks=1)
    declare(cluster, "create", "study", "dose double precision")
    load_lines(cluster, "study", "id,d,dose", "1,a,1.5")
    with cluster.connect(autocommit=False) as session:  # As a gateway has it until it catches up.
        session.execute("ALTER FOREIGN TABLE study ALTER dose TYPE bigint")
        with pytest.raises(psycopg.errors.SerializationFailure):
            session.execute("SELECT dose FROM study")
        session.rollback()


def test_recover_says_that_revocations_are_lost_with_the_catalog(make_cluster):
    cluster = make_cluster(nodes=5, disks=1)
    declare(cluster, "create", "study", "n integer")
    add_analyst(cluster, "ana", "study")
    lose(cluster, lambda: cluster.run("revoke", "--user", "ana", "--table", "study"))
    lose_the_catalog(cluster)
    printed = cluster.run("recover", check=False).stdout
    assert "changes of rights are undone as well, since the catalog has lost" in printed


@pytest.mark.parametrize("recovered", [False, True])
def test_a_column_that_was_renamed_in_sql_costs_no_view(make_cluster, recovered):
    cluster = make_cluster(nodes=5 if recovered else 3, disks=1)
    declare(cluster, "create", "study", "n integer")
    if recovered:
        with cluster.connect() as session:  # As an earlier release made it.
            session.execute("ALTER FOREIGN TABLE study ALTER d OPTIONS (DROP shellcube_id)")
        lose(cluster, lambda: declare(cluster, "create", "later", "n integer"))
        cluster.run("recover", "--accept-loss")
        cluster.up()
    with cluster.connect() as session:
        session.execute("CREATE VIEW every AS TABLE study")
        session.execute("ALTER TABLE study RENAME d TO area")
    declare(cluster, "create", "other", "n integer")
    assert cluster.query("SELECT count(n), count(d) FROM every") == [(0, 0)]
