"""What is shared changes, or goes, while members' transactions hold it."""

import psycopg
import pytest
from psycopg import errors

from analysts import add_analyst, add_table
from harness import wait_until


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return make_module_cluster(nodes=3, disks=1)


def add_team(cluster, group):
    """Its one member has shared a cohort of 300."""
    connect = add_analyst(cluster, f"{group}_ana")
    cluster.run("group add", group, f"{group}_ana")
    with connect() as author:
        author.execute("CREATE TABLE cohort AS SELECT generate_series(1, 300) participant_id")
        author.execute(f"SELECT shellcube.share('cohort', '{group}')")
    return connect


def count(session, relation):
    """Or the error's SQLSTATE."""
    try:
        return session.execute(f"SELECT count(*) FROM {relation}", prepare=True).fetchone()[0]
    except psycopg.Error as error:
        return error.sqlstate


def test_a_table_that_is_shared_with_other_columns_never_reads_as_empty(cluster):
    add_table(cluster, "trial")
    connect = add_team(cluster, "arms")
    with connect() as author, connect() as holder, cluster.connect() as admin, connect() as older:
        for session in holder, admin:
            session.execute("BEGIN")
            assert count(session, "arms.cohort") == 300
        older.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        author.execute(
            "ALTER TABLE cohort ADD arm integer; SELECT shellcube.share('cohort', 'arms')"
        )
        assert count(author, "arms.cohort WHERE arm IS NULL") == 300
        cluster.run("withdraw", "--table", "trial", "--allow-unknown", 1000, timeout=50)
        assert {count(session, "arms.cohort") for session in (holder, admin)} <= {300, "42P01"}
        assert count(older, "arms.cohort") == "42P01"
    wait_until(lambda: not cluster.query("SELECT FROM pg_class WHERE relname LIKE 'dropped %'"))


def test_no_reader_holds_up_the_removal_of_a_group_or_its_namesake(cluster):
    connect = add_team(cluster, "brief")
    with connect() as author, connect() as holder:
        holder.execute("BEGIN; DECLARE c CURSOR FOR TABLE brief.cohort")
        author.execute("SELECT shellcube.unshare('cohort', 'brief')")
        cluster.run("group remove", "brief", timeout=50)
        cluster.run("group add", "brief", "brief_ana", timeout=50)
        author.execute("SELECT shellcube.share('cohort', 'brief')")
        assert count(author, "brief.cohort") == 300
        with pytest.raises(errors.UndefinedTable):
            holder.execute("FETCH c")
    names = "SELECT rolname FROM pg_roles UNION SELECT nspname FROM pg_namespace"
    wait_until(lambda: "brief_removed" not in str(cluster.query(names)))


def test_a_shared_view_follows_its_table_to_a_namesake_beside_a_reader(cluster):
    add_table(cluster, "study")
    connect = add_team(cluster, "views")
    cluster.run("grant", "--group", "views", "--table", "study")
    with connect() as author:
        author.execute("CREATE VIEW a AS TABLE study; SELECT shellcube.share('a', 'views')")
        author.execute("CREATE VIEW b AS TABLE views.a; SELECT shellcube.share('b', 'views')")
    with connect() as reader:
        with connect() as holder:
            holder.execute("BEGIN; TABLE study")
            cluster.run("drop", "--table", "study")
            assert "views.a" in str(cluster.status()["problems"])
            add_table(cluster, "study", "south")
            cluster.run("grant", "--group", "views", "--table", "study")
            assert count(reader, "views.b WHERE region = 'south'") == 2
        wait_until(lambda: not cluster.query("SELECT FROM pg_class WHERE relname LIKE 'dropped %'"))
        assert count(reader, "views.b WHERE region = 'south'") == 2
    cluster.wait_until_healthy()
