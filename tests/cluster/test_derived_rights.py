"""A derived table shows nobody what the facts wouldn't, and withdrawals and backups reach it."""

import pytest
from psycopg import errors

from derived import EPISODES, new_analyst, on_nodes, rows, value
from harness import wait_until
from small_table import ROWS, SCHEMA, fill

PEOPLE = "SELECT count(DISTINCT participant_id) FROM {}"


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return fill(make_module_cluster(nodes=3, disks=1, gateways=2))


def offer(cluster, author, reader, query):
    """Gives the table's name. The reader uses gateway 1."""
    with author(0) as session, author(1) as other:
        session.execute(f"CREATE TABLE t AS {query}; GRANT SELECT ON t TO {reader.name}")
        other.execute(f"GRANT USAGE ON SCHEMA {author.name} TO {reader.name}")
        assert on_nodes(session) == {"t"}
    return f"{author.name}.t"


def assert_denied(session, table, why):
    with pytest.raises(errors.InsufficientPrivilege, match=why):
        session.execute(f"SELECT count(*) FROM {table}")


def test_a_reader_needs_every_column_that_went_into_it(cluster):
    ana, bo = new_analyst(cluster, "visits"), new_analyst(cluster)
    table = offer(cluster, ana, bo, "SELECT DISTINCT region FROM visits WHERE sex = 'F'")
    grant = "--user", bo.name, "--table", "visits", "--columns"
    with bo(1) as session, ana(0) as author:
        assert_denied(session, table, "columns of")
        cluster.run("grant", *grant, "region")
        assert_denied(session, table, "columns of")
        cluster.run("grant", *grant, "sex")
        session.execute(f"CREATE TABLE copied AS TABLE {table}")
        assert len(rows(session, "TABLE copied")) == 4 and on_nodes(session) == {"copied"}

        author.execute("INSERT INTO t SELECT DISTINCT clinic FROM visits")
        assert_denied(session, table, "columns of")
        author.execute("TRUNCATE t")
        assert rows(session, f"TABLE {table}") == []
        author.execute(f"REVOKE SELECT ON t FROM {bo.name}")
        assert_denied(session, table, "permission denied for foreign table t")

        cluster.run("revoke", "--user", bo.name, "--table", "visits")
        assert_denied(session, "copied", "columns of")
        with pytest.raises(errors.InsufficientPrivilege):
            session.execute("CREATE INDEX ON copied (region)")
        session.execute("DROP TABLE copied")


def test_a_reader_is_under_no_policy_that_it_was_not_made_under(cluster):
    ana, bo = new_analyst(cluster, "visits"), new_analyst(cluster, "visits")

    def confine(who, regions):
        where = "--table", "visits", "--where", f"region={regions}"
        cluster.run("policy add", "own", "--user", who.name, *where)

    confine(ana, "r0,r1")
    table = offer(cluster, ana, bo, "SELECT participant_id, clinic AS region FROM visits")
    with bo(1) as session:
        assert len(rows(session, f"TABLE {table}")) == ROWS // 2
        confine(bo, "r0")
        assert_denied(session, table, "not made under")
        confine(bo, "r0,r1")
        assert len(rows(session, f"TABLE {table}")) == ROWS // 2
        cluster.run("policy add", "few", "--user", bo.name, "--min-participants", 5)
        with pytest.raises(errors.InsufficientPrivilege):
            session.execute(f"TABLE {table}")
        assert_denied(session, table, "small counts")
        session.execute("CREATE TABLE masked AS SELECT region, count(*) FROM visits GROUP BY 1")
        assert on_nodes(session) == set()


def test_a_later_loss_of_consent_hides_the_participant(cluster):
    def consent(batch, people, *options):
        path = cluster.folder / f"{batch}.csv"
        lines = [f"{one},a,a,F,1" for one in people]
        path.write_text("\n".join(["participant_id,region,clinic,sex,cost", *lines]))
        cluster.load("consent", batch, path, *options)

    cluster.create(SCHEMA.replace("visits", "consent"))
    consent("all", [1, 2, 3])
    ana = new_analyst(cluster, "visits")
    cluster.run("policy add", "asked", "--user", ana.name, "--participants-in", "consent")
    with ana() as session:
        session.execute("CREATE TABLE t AS SELECT DISTINCT participant_id AS person FROM visits")
        consent("fewer", [1, 3, 4], "--replace", "all")
        assert rows(session, "TABLE t ORDER BY 1") == [(1,), (3,)] and on_nodes(session) == {"t"}


def test_a_withdrawal_reaches_it_and_its_files(cluster):
    ana = new_analyst(cluster, "visits")
    labelled = """SELECT DISTINCT participant_id AS person,
                    CASE WHEN participant_id = 900 + 1 THEN upper('leaver-7qx') END FROM visits"""
    has_label = lambda: any(  # noqa: E731
        b"LEAVER-7QX" in file.read_bytes()
        for node in range(3)
        for file in cluster.paths(f"node-{node}")[0].rglob("*")
        if file.is_file()
    )
    with ana(0) as session, ana(1) as other:
        session.execute(f"CREATE TABLE t AS {labelled}")
        session.execute("CREATE TEMP TABLE list AS SELECT 901::bigint AS id UNION SELECT 5")
        session.execute("CREATE TABLE listed AS SELECT id FROM list JOIN t ON person = id")
        session.execute("CREATE TABLE indexed AS SELECT person FROM t")
        session.execute("CREATE INDEX ON indexed (person)")
        session.execute(
            "CREATE TABLE again AS SELECT person FROM indexed, (TABLE visits LIMIT 1) v"
        )
        assert on_nodes(other) == {"t", "listed", "again"}
        assert value(other, "SELECT count(*) FROM t") == 1000 and has_label()
        cluster.run("withdraw", "--table", "visits", 901)
        for table in "t", "indexed", "again":
            assert value(other, f"SELECT count(*) FROM {table}") == 999
        assert rows(other, "TABLE listed") == [(5,)]
        wait_until(lambda: cluster.status()["purged"], 180)
        assert not has_label()
        session.execute("SECURITY LABEL FOR shellcube ON COLUMN list.id IS 'visits'")
        session.execute("INSERT INTO listed TABLE list")
        assert rows(other, "TABLE listed") == [(5,), (5,)]


def test_a_withdrawal_reaches_what_is_not_yet_committed(cluster):
    with new_analyst(cluster, "visits")() as session:
        session.execute(f"CREATE TABLE old AS {EPISODES}")
        before = value(session, PEOPLE.format("old"))
        session.execute(f"BEGIN; CREATE TABLE new AS {EPISODES}; INSERT INTO old TABLE new")
        cluster.run("withdraw", "--table", "visits", 902)
        for end in "SELECT", "COMMIT":
            session.execute(end)
            assert [value(session, PEOPLE.format(t)) for t in ("old", "new")] == [before - 1] * 2


def test_a_restore_brings_it_back_without_the_withdrawn(make_cluster, tmp_path):
    source = fill(make_cluster(nodes=3, disks=1))
    ana = new_analyst(source, "visits")
    with ana() as session:
        password = session.info.password
        session.execute(f"CREATE TABLE t AS {EPISODES}")
    source.run("backup", "--to", tmp_path)
    source.run("withdraw", "--table", "visits", 7)
    source.run("backup", "--to", tmp_path)

    source.run("drop", "--table", "visits")
    with ana() as session:
        assert_denied(session, "t", "has been dropped")
        source.run("restore", "--from", tmp_path)
        source.run("grant", "--user", ana.name, "--table", "visits")
        assert value(session, PEOPLE.format("t")) == 999

    standby = make_cluster(nodes=4, disks=1)
    standby.run("restore", "--from", tmp_path, "--epoch", 1)
    standby.run("user confirm")
    with standby.connect(user=ana.name, password=password) as session:
        assert rows(session, "SELECT count(*), sum(visits) FROM t") == [(ROWS - 3,) * 2]
    wait_until(lambda: standby.status()["purged"], 180)
