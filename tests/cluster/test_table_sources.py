"""An ordinary table that is filled from facts shows others nothing that the facts would hide."""

import pytest

from derived import new_analyst, on_nodes, rows
from saved_schemas import outcome, replace_gateway, two_gateways

QUERY = "SELECT DISTINCT region FROM visits WHERE sex = 'F'"
EMPTY = "CREATE TABLE {t} (region text);"
WAYS = {
    "heap": f"CREATE TABLE {{t}} USING heap AS {QUERY}",
    "turned": f"CREATE TABLE {{t}} AS {QUERY}; CREATE INDEX ON {{t}} (region)",
    "view": f"CREATE MATERIALIZED VIEW {{t}} AS {QUERY}",
    "refresh": f"""CREATE MATERIALIZED VIEW {{t}} AS {QUERY} WITH NO DATA;
                   REFRESH MATERIALIZED VIEW {{t}}""",
    "insert": f"{EMPTY} INSERT INTO {{t}} {QUERY}",
    "delete": f"""{EMPTY} INSERT INTO {{t}} VALUES ('r0'), ('r9');
                  DELETE FROM {{t}} WHERE region NOT IN ({QUERY})""",
    "temporary": f"""CREATE TEMP TABLE staged AS {QUERY}; COMMIT;
                     CREATE TABLE {{t}} AS TABLE staged""",
    "from derived": f"CREATE TABLE d AS {QUERY}; CREATE TABLE {{t}} USING heap AS TABLE d",
    "to derived": f"""CREATE TABLE h USING heap AS {QUERY}; CREATE TABLE {{t}} AS
                      SELECT DISTINCT region FROM h JOIN visits USING (region)""",
    "function": f"""CREATE FUNCTION f() RETURNS SETOF text LANGUAGE plpgsql
                      AS $$BEGIN RETURN QUERY {QUERY}; END$$;
                    CREATE TABLE {{t}} AS SELECT f() AS region""",
    "variable": f"""{EMPTY} DO $$DECLARE one text; BEGIN
                      FOR one IN {QUERY} LOOP INSERT INTO {{t}} VALUES (one); END LOOP; END$$""",
    "partition": f"""CREATE TABLE p (region text) PARTITION BY LIST (region);
                     CREATE TABLE {{t}} PARTITION OF p DEFAULT; INSERT INTO p {QUERY}""",
}
DENIED = "42501"


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return two_gateways(make_module_cluster)


class Team:
    """`wide` may read all of the facts, and `narrow` only the column `region`."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.wide, self.narrow = new_analyst(cluster, "visits"), new_analyst(cluster)
        self.name = f"team_of_{self.wide.name}"
        self.table = f"{self.name}.t"
        cluster.run("group add", self.name, self.wide.name, self.narrow.name)
        self.grant("region")

    def grant(self, columns):
        self.cluster.run(
            "grant", "--user", self.narrow.name, "--table", "visits", "--columns", columns
        )

    def confine(self, who):
        where = "--table", "visits", "--where", "region=r0"
        self.cluster.run("policy add", "own", "--user", who.name, *where)

    def make(self, way):
        with self.wide() as session:
            session.execute(f"SET search_path = {self.name}, public")
            session.execute(WAYS[way].format(t=self.table))


@pytest.fixture
def team(cluster):
    return Team(cluster)


@pytest.mark.parametrize("way", WAYS)
def test_a_reader_needs_the_grants_and_the_policies(team, way):
    team.make(way)
    read = f"SELECT count(*) > 0 FROM {team.table}"
    with team.narrow(0) as here, team.narrow(1) as there:
        assert outcome(here, read) == outcome(there, read) == DENIED
        team.grant("sex")
        assert outcome(here, read) == outcome(there, read) == [(True,)]
        team.confine(team.narrow)
        assert outcome(here, read) == outcome(there, read) == DENIED


def test_no_other_way_leads_to_its_rows(cluster, team):
    team.make("heap")
    team.grant("sex")
    samples = f"SELECT count(*) FROM pg_stats WHERE schemaname = '{team.name}'"
    with team.wide() as author, team.narrow() as session:
        author.execute(f"ANALYZE {team.table}; CREATE VIEW {team.name}.v AS TABLE {team.table}")
        session.execute(f"DECLARE held CURSOR WITH HOLD FOR TABLE {team.table}")
        assert outcome(session, samples) == [(1,)]
        team.confine(team.narrow)
        for sql in (
            "FETCH ALL held",
            f"TABLE {team.name}.v",
            f"COPY {team.table} TO STDOUT",
            f"DELETE FROM {team.table}",
            f"SELECT shellcube.share('{team.table}', '{team.name}', ids => '{{}}')",
            f"SECURITY LABEL FOR shellcube_sources ON TABLE {team.table} IS NULL",
        ):
            assert outcome(session, sql) == DENIED, sql
        assert (outcome(session, samples), outcome(author, samples)) == ([(0,)], [(1,)])
    replace_gateway(cluster, 1)
    with team.narrow(1) as session:
        assert outcome(session, f"TABLE {team.table}") == DENIED


def test_its_author_keeps_it_and_can_share_it(cluster, team):
    with team.wide() as author, team.narrow() as colleague:
        author.execute(f"CREATE TABLE mine USING heap AS {QUERY}")
        whole = rows(author, "TABLE mine")
        team.confine(team.wide)
        cluster.run("revoke", "--user", team.wide.name, "--table", "visits")
        author.execute("CREATE TABLE copied AS TABLE mine")
        assert rows(author, "TABLE copied") == whole and on_nodes(author) == set()
        author.execute(f"SELECT shellcube.share('mine', '{team.name}', ids => '{{}}')")
        assert rows(colleague, f"TABLE {team.name}.mine") == whole


def test_what_no_facts_went_into_is_for_all(team):
    team.make("heap")
    codes = f"{team.name}.codes"
    with team.wide() as author, team.narrow(1) as colleague:
        author.execute(f"""
            BEGIN; {QUERY}; CREATE TABLE {codes} (region text); INSERT INTO {codes} VALUES ('r0');
            SAVEPOINT s; INSERT INTO {codes} {QUERY}; ROLLBACK TO s;
            TRUNCATE {team.table}; INSERT INTO {team.table} TABLE {codes}; COMMIT""")
        assert rows(colleague, f"TABLE {codes}") == rows(colleague, f"TABLE {team.table}")


def test_rows_that_were_made_under_the_readers_policy_are_shown(team):
    team.grant("sex")
    for member in team.wide, team.narrow:
        team.confine(member)
    team.make("heap")
    with team.narrow(1) as session:
        assert rows(session, f"TABLE {team.table}") == [("r0",)]


def test_refilling_or_altering_it_shows_no_more(team):
    team.make("heap")
    t = team.table
    with team.wide() as author, team.narrow() as colleague:
        author.execute(f"""DO $$DECLARE kept text[] := (SELECT array_agg(region) FROM {t}); BEGIN
                             TRUNCATE {t}; INSERT INTO {t} SELECT unnest(kept); END$$""")
        for sql in f"TABLE {t}", f"CREATE INDEX ON {t} ((region::int))":
            assert outcome(colleague, sql) == DENIED, sql


def test_its_author_refreshes_a_view_of_it_for_a_group_with_no_grant(team):
    team.make("heap")
    view = f"{team.name}.total"
    with team.wide() as author, team.narrow() as colleague:
        author.execute(f"CREATE MATERIALIZED VIEW {view} AS SELECT count(*) FROM {team.table}")
        refresh = f"REFRESH MATERIALIZED VIEW {view}"
        assert (outcome(author, refresh), outcome(colleague, refresh)) == (None, DENIED)
        assert outcome(author, f"TABLE {view}") == [(4,)]
        assert outcome(colleague, f"TABLE {view}") == DENIED
