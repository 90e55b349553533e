"""Groups of analysts, and the code lists, cohorts and views that they share."""

import pytest
from psycopg import errors

from analysts import add_analyst
from harness import wait_until
from small_table import fill

CODES = [("c1", 'a "b", \\c', [1, None]), ("c2'); DROP TABLE x; --", "NULL", None), ("", None, [])]


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return fill(make_module_cluster(nodes=3, disks=1, gateways=2))


def rows(session, sql):
    return session.execute(sql).fetchall()


def add_team(cluster, name):
    """Gives a way to connect as each of its two members, who read only by its grant."""
    members = [f"{name}_ana", f"{name}_bo"]
    connects = [add_analyst(cluster, member) for member in members]
    cluster.run("group add", name, *members)
    cluster.run("grant", "--group", name, "--table", "visits")
    return connects


def share_everything(session, team):
    session.execute("CREATE TABLE codes (clinic text, note varchar(20), doses int[])")
    session.cursor().executemany("INSERT INTO codes VALUES (%s, %s, %s::int[])", CODES)
    session.execute(
        f"""CREATE TABLE cohort AS SELECT DISTINCT participant_id FROM visits
              WHERE participant_id < 4;
            SELECT shellcube.share('codes', '{team}', ids => '{{}}');
            SELECT shellcube.share('cohort', '{team}');
            CREATE VIEW cases AS SELECT * FROM visits JOIN {team}.cohort USING (participant_id);
            SELECT shellcube.share('cases', '{team}');
            CREATE VIEW by_region AS SELECT region, count(*) FROM {team}.cases GROUP BY 1;
            SELECT shellcube.share('by_region', '{team}')"""
    )


def assert_is_shared(session, team, people=(0, 1, 2, 3)):
    wait_until(lambda: rows(session, f"SELECT to_regclass('{team}.by_region')") != [(None,)])
    assert rows(session, f"TABLE {team}.codes") == CODES
    assert rows(session, f"TABLE {team}.cohort ORDER BY 1") == [(person,) for person in people]
    assert rows(session, f"SELECT sum(count) FROM {team}.by_region") == [(3 * len(people),)]


def test_members_have_a_groups_grants_and_policies_until_they_leave(cluster):
    ana, _ = add_team(cluster, "north")
    regions = "SELECT DISTINCT region FROM visits ORDER BY 1"
    with ana(1) as session:
        assert len(rows(session, regions)) == 4
        where = ["--table", "visits", "--where"]
        cluster.run("policy add", "theirs", "--group", "north", *where, "region=r0,r1")
        assert rows(session, regions) == [("r0",), ("r1",)]
        cluster.run("policy add", "hers", "--user", "north_ana", *where, "region=r1,r2")
        assert rows(session, regions) == [("r1",)]
        with pytest.raises(errors.InsufficientPrivilege):
            session.execute("SET ROLE north")
        cluster.run("group leave", "north", "north_ana")
        with pytest.raises(errors.InsufficientPrivilege):
            session.execute(regions)
    assert "north (north_bo): visits" in cluster.run("group list").stdout
    assert "already a group" in cluster.refusal("user add", "north")
    cluster.run("user remove", "north_bo")
    connect = add_analyst(cluster, "north_bo")
    with connect() as namesake, pytest.raises(errors.InsufficientPrivilege):
        namesake.execute(regions)
    cluster.run("group remove", "north")
    assert cluster.query("SELECT to_regrole('north'), to_regnamespace('north')") == [(None, None)]


def test_what_is_shared_is_read_with_the_readers_rights_and_changed_by_its_author(cluster):
    ana, bo = add_team(cluster, "heart")
    with ana(0) as author, bo(1) as reader, add_analyst(cluster, "outsider")() as outsider:
        share_everything(author, "heart")
        assert_is_shared(reader, "heart")
        options = ["--user", "heart_bo", "--table", "visits", "--where", "region=r1"]
        cluster.run("policy add", "one", *options)
        assert rows(reader, "TABLE heart.by_region") == [("r1", 3)]
        for session in reader, outsider:
            session.execute("CREATE TABLE codes (n int)")
        for session, sql in [
            (outsider, "TABLE heart.codes"),
            (outsider, "SELECT shellcube.share('codes', 'heart', ids => '{}')"),
            (reader, "SELECT shellcube.share('codes', 'heart', ids => '{}')"),
            (reader, "SELECT shellcube.unshare('codes', 'heart')"),
            (author, "DELETE FROM heart.codes"),
            (author, "SELECT shellcube.as_keeper('DELETE FROM heart.codes')"),
        ]:
            with pytest.raises(errors.InsufficientPrivilege):
                session.execute(sql)
        reader.execute("BEGIN; TABLE heart.cohort")
        author.execute("DELETE FROM cohort WHERE participant_id > 0")
        author.execute("SELECT shellcube.share('cohort', 'heart')")
        wait_until(lambda: rows(reader, "TABLE heart.cohort") == [(0,)])
        reader.execute("COMMIT")
        assert "still shared" in cluster.refusal("group remove", "heart")
        author.execute("SELECT shellcube.unshare('by_region', 'heart')")
        wait_until(lambda: rows(reader, "SELECT to_regclass('heart.by_region')") == [(None,)])


def test_no_shared_view_can_run_its_authors_code(cluster):
    ana, _ = add_team(cluster, "sly")
    with ana() as session:
        session.execute(
            """CREATE FUNCTION mine() RETURNS int IMMUTABLE RETURN 1;
               CREATE DOMAIN checked AS int CHECK (mine() = 1); CREATE TABLE own (n checked)"""
        )
        for query in [
            "SELECT mine()",
            "SELECT 1::checked",
            "SELECT '{1}'::checked[]",
            "SELECT 1 FROM own",
            "SELECT 1 WHERE EXISTS (SELECT FROM own)",
            "SELECT set_config('search_path', 'sly_ana', false)",
            "SELECT query_to_xml('SELECT mine()', false, false, '')",
            "SELECT table_to_xml(('sly_ana.' || 'own')::regclass, false, false, '')",
            "SELECT pg_input_is_valid('1', 'sly_ana.checked')",
            "SELECT domain_in('1', 1, -1) IS NULL",
            "SELECT shellcube.share('own'::text::regclass, 'sly')",
        ]:
            session.execute(f"DROP VIEW IF EXISTS v; CREATE VIEW v AS {query}")
            with pytest.raises(errors.FeatureNotSupported, match="what is shared can't use"):
                session.execute("SELECT shellcube.share('v', 'sly')")
                pytest.fail(query)
        with pytest.raises(errors.FeatureNotSupported, match="the type"):
            session.execute("SELECT shellcube.share('own', 'sly')")


def test_it_all_survives_a_lost_gateway_and_catalog_and_a_restore_but_not_the_withdrawn(
    make_cluster, tmp_path
):
    source = fill(make_cluster(nodes=3, disks=1, gateways=2))
    ana, _ = add_team(source, "lung")
    password = source.run("user password", "lung_bo").stdout.strip()
    source.run("policy add", "f", "--group", "lung", "--table", "visits", "--where", "sex=F,M")
    source.run("policy add", "r", "--user", "lung_bo", "--table", "visits", "--where", "region=r1")
    with ana(0) as author:
        share_everything(author, "lung")
        source.kill("gateway-1")
        source.wipe("gateway-1")
        source.run("withdraw", "--table", "visits", "1")
        assert_is_shared(author, "lung", (0, 2, 3))
        author.execute("SELECT shellcube.share('cohort', 'lung')")  # Her own copy still has 1.
        assert_is_shared(author, "lung", (0, 2, 3))
    source.down()
    source.wipe("catalog-0", "catalog-2", "catalog-4")
    source.run("reset-catalog")
    source.up()
    source.run("group add", "later")  # This puts the nodes' copy back in the catalog.
    with ana(1) as rebuilt:
        assert_is_shared(rebuilt, "lung", (0, 2, 3))
    source.run("backup", "--to", tmp_path)
    target = make_cluster(nodes=3, disks=1)
    target.run("restore", "--from", tmp_path)
    target.run("user confirm")
    for listing in "group list", "policy list":
        assert target.run(listing).stdout == source.run(listing).stdout
    with target.connect() as administrator, target.connect(user="lung_bo", password=password) as bo:
        assert_is_shared(administrator, "lung", (0, 2, 3))
        assert rows(bo, "TABLE lung.by_region") == [("r1", 2)]
