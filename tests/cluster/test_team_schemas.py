"""A group's members write in its schemas, as dbt does, and what they make is the group's."""

import itertools
from types import SimpleNamespace

import pytest

from derived import on_nodes
from harness import wait_until
from saved_schemas import dump, new_analyst, outcome, replace_gateway, two_gateways

NUMBERS = itertools.count()
COSTS = "SELECT participant_id, region, sum(cost) AS cost FROM visits GROUP BY 1, 2"
TOTAL = "SELECT count(*), sum(cost) FROM {}"


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return two_gateways(make_module_cluster)


def new_team(cluster):
    name = f"team{next(NUMBERS)}"
    (ana, connect_ana), (bo, connect_bo) = new_analyst(cluster), new_analyst(cluster)
    cluster.run("group add", name, ana, bo)
    cluster.run("grant", "--group", name, "--table", "visits")
    return SimpleNamespace(name=name, ana=ana, bo=bo, connect=(connect_ana, connect_bo))


@pytest.fixture
def team(cluster):
    """Its two members are on different gateways."""
    team = new_team(cluster)
    with team.connect[0](0) as team.first, team.connect[1](1) as team.second:
        yield team


class Dbt:
    """Each materialization, in the forms of statement that dbt's PostgreSQL adapter sends."""

    def __init__(self, session, schema):
        self.run, self.schema = session.execute, schema
        if (schema,) not in self.run("select distinct nspname from pg_namespace").fetchall():
            self.run(f'create schema if not exists "{schema}"')

    def relations(self):
        listings = [("table", "tables"), ("view", "views"), ("matview", "matviews")]
        sql = " union all ".join(
            f"select {kind}name, '{kind}' from pg_{view} where schemaname ilike '{self.schema}'"
            for kind, view in listings
        )
        return dict(self.run(sql).fetchall())

    def name(self, model):
        return f'"shellcube"."{self.schema}"."{model}"'

    def replace(self, kind, model, sql, *afterwards):
        old = self.relations().get(model)
        self.run("BEGIN")
        self.run(f"create {kind} {self.name(model + '__dbt_tmp')} as ({sql})")
        if old:
            self.run(f'alter table {self.name(model)} rename to "{model}__dbt_backup"')
        self.run(f'alter table {self.name(model + "__dbt_tmp")} rename to "{model}"')
        for statement in afterwards:
            self.run(statement.format(self.name(model)))
        self.run("COMMIT")
        self.run(f"drop {old or kind} if exists {self.name(model + '__dbt_backup')} cascade")

    def increment(self, model, sql, key=None):
        if model not in self.relations():
            self.run(f"create table {self.name(model)} as ({sql})")
            return
        self.run(f'create temporary table "{model}__dbt_tmp1" as ({sql})')
        self.run("BEGIN")
        described = f"""select column_name from information_schema.columns
            where table_name = '{model}' and table_schema = '{self.schema}'
            order by ordinal_position"""
        columns = ", ".join(f'"{name}"' for (name,) in self.run(described))
        if key:
            self.run(f"""delete from {self.name(model)} as dest
                         where ({key}) in (select distinct {key} from "{model}__dbt_tmp1")""")
        self.run(f"""insert into {self.name(model)} ({columns})
                     (select {columns} from "{model}__dbt_tmp1")""")
        self.run("COMMIT")
        self.run(f'drop table "{model}__dbt_tmp1"')

    def seed(self, model, columns, values):
        exists = model in self.relations()
        self.run("BEGIN")
        self.run(
            f"truncate table {self.name(model)}"
            if exists
            else f"create table {self.name(model)} ({columns})"
        )
        self.run(f"insert into {self.name(model)} values {values}")
        self.run("COMMIT")

    def materialized_view(self, model, sql):
        self.run(
            f"refresh materialized view {self.name(model)}"
            if model in self.relations()
            else f"create materialized view if not exists {self.name(model)} as {sql}"
        )


def test_any_member_runs_dbts_models_through_any_gateway(cluster, team):
    [(rows, cost)] = cluster.query(TOTAL.format(f"({COSTS}) costs"))
    for run, session in enumerate([team.first, team.second, team.first], 1):
        base, marts = Dbt(session, team.name), Dbt(session, f"{team.name}_marts")
        base.seed("weights", "weight integer", f"({run})")
        base.replace("view", "staged", COSTS)
        marts.replace(
            "table", "costs", f"select * from {base.name('staged')}", "comment on table {} is 'x'"
        )
        weighed = f"""select region, cost * weight as cost
                      from {marts.name("costs")}, {base.name("weights")}"""
        marts.replace("view", "weighed", weighed)
        marts.replace(
            "table", "indexed", weighed, f'create index if not exists "i{run}" on {{}} (region)'
        )
        marts.increment("appended", COSTS)
        marts.increment("merged", COSTS, key="participant_id")
        marts.materialized_view("kept", f"select weight as cost from {base.name('weights')}")
        expected = {
            "costs": (rows, cost),
            "weighed": (rows, cost * run),
            "indexed": (rows, cost * run),
            "appended": (rows * run, cost * run),
            "merged": (rows, cost),
            "kept": (1, run),
        }
        for reader in team.first, team.second:
            assert set(Dbt(reader, marts.schema).relations()) == set(expected)
            for model, total in expected.items():
                assert outcome(reader, TOTAL.format(marts.name(model))) == [total], model
            assert {"costs", "appended"} <= on_nodes(reader)
            assert outcome(reader, "TABLE shellcube.unmade") == []


def test_a_teams_work_outlasts_its_maker_and_gateways_and_is_restored(make_cluster, tmp_path):
    cluster = two_gateways(make_cluster)
    team = new_team(cluster)
    with team.connect[0](0) as maker:
        maker.execute(f"""
            CREATE SCHEMA {team.name}_x; CREATE TABLE {team.name}_x.costs AS {COSTS};
            SET search_path = {team.name}, public;
            CREATE TYPE mood AS ENUM ('glad'); CREATE DOMAIN code AS int;
            CREATE FUNCTION one() RETURNS int RETURN 1;
            CREATE TABLE people (id serial PRIMARY KEY, participant_id code, m mood);
            SECURITY LABEL FOR shellcube ON COLUMN people.participant_id IS 'visits';
            INSERT INTO people (participant_id) VALUES (4), (5)""")
    assert "keeps" not in cluster.run("user remove", team.ana).stdout
    replace_gateway(cluster, 1)
    assert dump(cluster, team.name, 0) == dump(cluster, team.name, 1)
    cluster.run("withdraw", "--table", "visits", 4)
    wait_until(lambda: cluster.status()["purged"], timeout=120)
    cluster.run("backup", "--to", tmp_path)
    restored = make_cluster(nodes=3, disks=1, gateways=1)
    restored.run("restore", "--from", tmp_path)
    left = f"""SELECT array_agg(DISTINCT participant_id::int), {team.name}.one() FROM (
        SELECT participant_id FROM {team.name}.people
        UNION ALL SELECT participant_id FROM {team.name}_x.costs WHERE participant_id IN (4, 5))"""
    with team.connect[1](1) as member:
        assert outcome(member, left) == [([5], 1)]
    assert restored.query(left) == [([5], 1)]


def test_a_team_lends_no_facts_to_others_and_lifts_no_members_policy(cluster, team):
    outsider, connect = new_analyst(cluster)
    open_schema = f"{team.name}_open"
    team.first.execute(f"""
        CREATE SCHEMA {open_schema}; SET search_path = {open_schema}, public;
        CREATE VIEW usual AS SELECT DISTINCT region FROM visits;
        CREATE VIEW lent WITH (security_invoker = false) AS SELECT DISTINCT region FROM visits;
        CREATE FUNCTION f() RETURNS SETOF text SECURITY DEFINER LANGUAGE sql
          AS 'SELECT DISTINCT region FROM visits';
        CREATE TABLE costs AS {COSTS}; CREATE TABLE plain AS SELECT 1;
        GRANT USAGE ON SCHEMA {open_schema} TO PUBLIC;
        GRANT SELECT ON ALL TABLES IN SCHEMA {open_schema} TO PUBLIC""")
    sources = [f"{open_schema}.{name}" for name in ("usual", "lent", "f()")]
    cluster.run("policy add", "few", "--user", team.bo, "--table", "visits", "--where", "region=r1")
    for source in sources:
        assert outcome(team.second, f"SELECT * FROM {source}") == [("r1",)]
    assert outcome(team.second, f"TABLE {open_schema}.costs") == "42501"
    cluster.run("group leave", team.name, team.ana)
    with connect(1) as stranger:
        for session in stranger, team.first:
            assert outcome(session, f"TABLE {open_schema}.plain") == [(1,)]
            for source in *sources, f"{open_schema}.costs":
                assert outcome(session, f"SELECT * FROM {source}") == "42501", source
            for making in f"TABLE {team.name}.t ()", f"SCHEMA {team.name}_y":
                assert outcome(session, f"CREATE {making}") == "42501"


def test_no_members_own_policy_narrows_a_refresh_for_the_rest(cluster, team):
    view, on_visits = f"{team.name}.m", ("--table", "visits", "--where")
    cluster.run("policy add", "all", "--group", team.name, *on_visits, "sex=F")
    team.first.execute(f"""
        CREATE MATERIALIZED VIEW {view} AS SELECT DISTINCT region FROM visits;
        CREATE UNIQUE INDEX ON {view} (region);
        CREATE MATERIALIZED VIEW {team.name}.constant AS SELECT 1""")
    regions = outcome(team.first, f"TABLE {view} ORDER BY 1")
    cluster.run("policy add", "few", "--user", team.bo, *on_visits, "region=r1")
    for how in "", "CONCURRENTLY":
        assert outcome(team.second, f"REFRESH MATERIALIZED VIEW {how} {view}") == "42501"
        assert outcome(team.first, f"TABLE {view} ORDER BY 1") == regions and len(regions) > 1
        team.first.execute(f"REFRESH MATERIALIZED VIEW {how} {view}")
    team.second.execute(f"REFRESH MATERIALIZED VIEW {team.name}.constant")


def test_what_the_group_could_not_make_is_refused(team):
    team.first.execute("CREATE TABLE own AS SELECT 1")
    making = f"CREATE VIEW {team.name}.v AS TABLE own"
    assert outcome(team.first, making) == "42501"
    team.first.execute(f"GRANT USAGE ON SCHEMA {team.ana} TO {team.name}; {making}")
    assert outcome(team.second, f"TABLE {team.name}.v") == "42501"
    team.first.execute(f"GRANT SELECT ON own TO {team.name}")
    assert outcome(team.second, f"TABLE {team.name}.v") == [(1,)]


def test_a_table_belongs_to_whoever_has_its_schema(cluster, team):
    team.first.execute(f"CREATE TABLE t (id serial); ALTER TABLE t SET SCHEMA {team.name}")
    team.first.execute(f"CREATE TABLE {team.name}.costs AS {COSTS}")
    team.first.execute(f"REASSIGN OWNED BY {team.name} TO {team.ana}")
    team.second.execute(f"ALTER TABLE {team.name}.t SET SCHEMA {team.bo}")
    owners = f"""SELECT relname, relowner::regrole::text FROM pg_class WHERE relkind IN ('r', 'f')
                 AND relnamespace::regnamespace::text IN ('{team.name}', '{team.bo}') ORDER BY 1"""
    for session in team.first, team.second:
        assert outcome(session, owners) == [("costs", team.name), ("t", team.bo)]


def test_what_is_shared_stays_apart_from_what_members_make(cluster, team):
    first, second, name = team.first, team.second, team.name
    share = f"SELECT shellcube.share('{{}}', '{name}')".format
    first.execute(f"CREATE TABLE codes AS SELECT true AS b; {share('codes')}")
    first.execute(f"CREATE VIEW coded AS TABLE {name}.codes; {share('coded')}")
    wait_until(lambda: outcome(second, f"TABLE {name}.coded") == [(True,)])
    assert outcome(second, f"DROP TABLE {name}.codes CASCADE") == "42501"
    second.execute(f"CREATE TABLE {name}.taken (b boolean); CREATE TABLE {name}.costs AS {COSTS}")
    for taken in "taken", "costs":
        first.execute(f"CREATE TABLE {taken} (b boolean)")
        assert outcome(first, share(taken)) == "42P07"
    first.execute(f"CREATE VIEW v AS TABLE {name}.taken")
    assert outcome(first, share("v")) == "0A000"
    first.execute(f"SELECT shellcube.unshare('codes', '{name}')")
    first.execute(f"CREATE VIEW {name}.codes AS SELECT false AS b")
    cluster.run("group join", name, team.ana)  # Gateways have then tried the shared view again.
    assert (
        outcome(first, f"TABLE {name}.coded") == outcome(second, f"TABLE {name}.coded") == "42P01"
    )
    first.execute(f"SELECT shellcube.unshare('coded', '{name}')")


def test_a_group_has_its_own_quota_and_is_removed_only_when_empty(cluster, team):
    text = "SELECT repeat('x', 1000) FROM generate_series(1, 50)"
    cluster.run("group quota", team.name, "1KiB")
    assert "may save 1024 bytes" in cluster.run("group list").stdout
    for rows in text, COSTS:
        assert outcome(team.first, f"CREATE TABLE {team.name}.t AS {rows}") == "53400"
        team.first.execute(f"CREATE TABLE t AS {rows}; DROP TABLE t")
    cluster.run("group quota", team.name, "1GiB")
    for rows in text, COSTS:
        team.first.execute(f"CREATE SCHEMA {team.name}_x; CREATE TABLE {team.name}_x.t AS {rows}")
        assert f"{team.name}_x.t" in cluster.run("group remove", team.name, check=False).stderr
        team.second.execute(f"DROP SCHEMA {team.name}_x CASCADE")
        gone = f"SELECT to_regnamespace('{team.name}_x')"
        wait_until(lambda gone=gone: outcome(team.first, gone) == [(None,)])
    cluster.run("group remove", team.name)
    wait_until(lambda: not cluster.query(f"SELECT FROM pg_roles WHERE rolname ~ '^{team.name}'"))
