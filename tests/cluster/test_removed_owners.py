"""What a removed user has made is on every gateway, whether or not that saw the removal."""

import pytest

from analysts import add_analyst
from backed_up import drop, load
from derived import on_nodes
from saved_schemas import outcome, replace_gateway

LEFT = """
    CREATE TYPE grade AS ENUM ('a', 'b');
    CREATE TABLE codes (n serial PRIMARY KEY, word text);
    INSERT INTO codes (word) VALUES ('{word}');
    CREATE VIEW words AS SELECT word FROM codes;
    GRANT USAGE ON SCHEMA {name} TO bo; GRANT ALL ON codes, words TO bo"""
COHORT = "CREATE TABLE {} AS SELECT id FROM visits WHERE id = {}"
# What bo reads of those who have left. Nobody has ana's name now, and cy's has been taken.
ANSWERS = {
    "TABLE ana.codes": [(1, "ana")],
    "TABLE ana.words": [("ana",)],
    "TABLE ana.cohort": [(1,)],
    "TABLE ana_marts.totals": [(7,)],
    "TABLE ana_marts.cohort": [(2,)],
    "TABLE ana.moods": [("glad",)],
    "TABLE on_ana": [("ana", 1)],
    "TABLE marks_of_ana": [("b", 1)],
    "TABLE by_guest": [(5,)],
    "TABLE ana.secret": "42501",
    "TABLE ana.facts": "42501",
    "TABLE on_cy": [("cy", 1)],
    "TABLE marks_of_cy": [("b", 1)],
    "TABLE after_removal": [(1,)],
    "TABLE after_namesake": [("cy",)],
    "TABLE cy.words": [("namesake",)],
    "TABLE cy.cohort": [(3,)],
    "TABLE shellcube.unmade": [],
}


def leave_tables(cluster, name, word, person):
    connect = add_analyst(cluster, name, "visits")
    with connect() as session:
        if name == "ana":  # Her first schema isn't the first to be saved.
            session.execute("CREATE SCHEMA ana_marts")
        session.execute(LEFT.format(name=name, word=word))
        session.execute(COHORT.format("cohort", person))
        session.execute("GRANT SELECT ON cohort TO bo")
        assert "cohort" in on_nodes(session)
    return connect


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    cluster = make_module_cluster(nodes=3, disks=1, gateways=2)
    load(cluster, "visits", "first", 1, 2, 3)
    with add_analyst(cluster, "bo", "visits")() as bo:
        cluster.password = bo.info.password
        ana, _ = (leave_tables(cluster, name, name, 1) for name in ("ana", "cy"))
        guest = add_analyst(cluster, "guest")
        bo.execute("CREATE TYPE mood AS ENUM ('glad'); GRANT ALL ON SCHEMA bo TO ana, guest")
        with ana() as session:
            session.execute(COHORT.format("ana_marts.cohort", 2))
            session.execute("""
                CREATE TABLE ana_marts.totals AS SELECT 7; CREATE TABLE secret AS SELECT 8;
                CREATE TABLE moods AS SELECT 'glad'::bo.mood; CREATE VIEW facts AS TABLE visits;
                GRANT USAGE ON SCHEMA ana_marts TO bo;
                GRANT SELECT ON moods, facts, ana_marts.totals, ana_marts.cohort TO bo""")
        with guest() as session:
            session.execute("CREATE TABLE bo.by_guest AS SELECT 5; GRANT ALL ON bo.by_guest TO bo")
        for name in "ana", "cy":
            bo.execute(f"""
                CREATE VIEW on_{name} AS SELECT word, id FROM {name}.codes, {name}.cohort;
                CREATE TABLE marks_of_{name} (mark {name}.grade, n int REFERENCES {name}.codes);
                INSERT INTO marks_of_{name} VALUES ('b', 1)""")
        for name in "ana", "cy", "guest":
            cluster.run("user remove", name)
        bo.execute("CREATE VIEW after_removal AS TABLE cy.cohort")
        leave_tables(cluster, "cy", "namesake", 3)
        [(schema,)] = outcome(bo, "SELECT nspname FROM pg_namespace WHERE nspname ~ '^cy_removed'")
        bo.execute(f"CREATE VIEW after_namesake AS TABLE {schema}.words")
    return cluster


def answers(cluster, password, gateway=0):
    with cluster.connect(gateway, user="bo", password=password) as bo:
        return {sql: outcome(bo, sql) for sql in ANSWERS}


def test_a_new_gateway_has_it_all(cluster):
    assert answers(cluster, cluster.password, 1) == ANSWERS
    replace_gateway(cluster, 1)
    assert answers(cluster, cluster.password, 1) == ANSWERS


def test_a_restored_cluster_has_it_all(cluster, make_cluster, tmp_path):
    cluster.run("backup", "--to", tmp_path)
    restored = make_cluster(nodes=3, disks=1)
    restored.run("restore", "--from", tmp_path)
    restored.run("user confirm")
    assert answers(restored, cluster.password) == ANSWERS


def test_the_administrator_drops_it_through_a_new_gateway(cluster):
    leave_tables(cluster, "dee", "dee", 1)
    said = cluster.run("user remove", "dee").stdout
    replace_gateway(cluster, 1)
    with cluster.connect(1) as administrator:
        administrator.execute(said.rpartition("run there: ")[2])
    assert cluster.query("SELECT FROM shellcube.derived_tables t WHERE t::text ~ '^.dee'") == []
    replace_gateway(cluster, 1)
    names = "SELECT rolname FROM pg_roles UNION SELECT nspname FROM pg_namespace"
    assert [name for (name,) in cluster.query(names, gateway=1) if name.startswith("dee")] == []


def test_a_user_whom_a_restore_brings_back_has_their_tables(make_cluster, tmp_path):
    cluster = make_cluster(nodes=3, disks=1, gateways=2)
    load(cluster, "visits", "first", 1, 2, 3)
    bo = add_analyst(cluster, "bo", "visits")
    cy = leave_tables(cluster, "cy", "cy", 1)
    cluster.run("backup", "--to", tmp_path)
    cluster.run("user remove", "cy")
    leave_tables(cluster, "cy", "namesake", 3)
    with bo() as session:
        session.execute("CREATE VIEW on_namesake AS TABLE cy.words")
    replace_gateway(cluster, 1)
    drop(cluster, "visits")
    cluster.run("restore", "--from", tmp_path, "--rights", "backup")
    cluster.run("user confirm")
    for gateway in 0, 1:
        with cy(gateway) as session, bo(gateway) as colleague:
            assert outcome(session, "SELECT word, id FROM words, cohort") == [("cy", 1)]
            session.execute("INSERT INTO codes (word) VALUES ('new')")
            assert outcome(session, "DELETE FROM codes WHERE n > 1 RETURNING word") == [("new",)]
            assert outcome(colleague, "TABLE on_namesake") == [("namesake",)]


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="the grant is missing"),
    reason="journal/bugs/returning-user-lacks-grants.md",
)
def test_a_user_whom_a_restore_brings_back_has_colleagues_grants(make_cluster, tmp_path):
    cluster = make_cluster(nodes=3, disks=1)
    load(cluster, "visits", "first", 1)
    bo = add_analyst(cluster, "bo")
    leave_tables(cluster, "cy", "cy", 1)
    cluster.run("backup", "--to", tmp_path)
    cluster.run("user remove", "bo")
    drop(cluster, "visits")
    cluster.run("restore", "--from", tmp_path, "--rights", "backup")
    cluster.run("user confirm")
    with bo() as session:
        assert outcome(session, "TABLE cy.words") == [("cy",)], "the grant is missing"
