"""A shared table says whose ids it holds, and one that doesn't is refused or set aside."""

import re

import pytest
from psycopg import errors
from test_shared_tables import column_of, create, share

from analysts import add_analyst
from backed_up import drop, load, people
from harness import RELEASED, wait_until
from needs import needs_released


def add_team(cluster):
    connects = [add_analyst(cluster, name) for name in ("ana", "bo")]
    cluster.run("group add", "team", "ana", "bo")
    return connects


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    cluster = make_module_cluster(nodes=3, disks=1)
    create(cluster, "visits", "pid bigint")
    create(cluster, "samples", "donor text")
    return cluster


@pytest.fixture(scope="module")
def ana(cluster):
    with add_team(cluster)[0]() as session:
        yield session


def test_leaving_one_study_spares_the_cohorts_of_another(cluster, ana):
    for table in "main", "pilot":
        create(cluster, table, "person bigint")
    rows = "SELECT generate_series(7, 9) AS person"
    share(ana, "of_both", rows)
    said = cluster.run("withdraw", "--table", "pilot", "--only", 7, 8).stderr
    assert column_of(ana, "team.of_both") == [7, 8, 9]
    assert "team.of_both keeps their rows until they have left all of main, pilot" in said

    for table in "main", "pilot":
        share(ana, f"of_{table}", rows, ids={"person": table})

    def left():
        return [column_of(ana, f"team.of_{name}") for name in ("main", "pilot", "both")]

    assert left() == [[7, 8, 9], [9], [7, 8, 9]]
    cluster.run("withdraw", "--table", "main", "--only", 8, 9)
    assert left() == [[7], [9], [7, 9]]
    drop(cluster, "pilot")
    ana.execute("SELECT shellcube.share('of_main', 'team')")
    assert left() == [[7], [9], [7, 9]]
    cluster.run("withdraw", "--table", "main", 9)
    assert left() == [[7], [], [7]]


def test_a_renamed_id_is_refused_with_the_words_that_declare_it(cluster, ana):
    with pytest.raises(errors.FeatureNotSupported, match="id may hold participants'") as refusal:
        share(ana, "cases", "SELECT generate_series(1, 2) AS id, 'F' AS sex, '[1]'::jsonb AS doses")
    ids = re.search("ids => '.*?'", refusal.value.diag.message_hint)[0]
    (said,) = ana.execute(f"SELECT shellcube.share('cases', 'team', {ids})").fetchone()
    assert "less any whose id is withdrawn" in said
    cluster.run("withdraw", "--table", "visits", 1)
    assert column_of(ana, "team.cases") == [2]


def test_a_row_goes_with_any_of_its_people(cluster, ana):
    pairs = "SELECT n AS pid, n + 10 AS control FROM generate_series(11::bigint, 13) n"
    with pytest.raises(errors.FeatureNotSupported, match="control may hold"):
        share(ana, "unsaid", pairs)
    ana.execute("DROP TABLE unsaid")
    share(ana, "pairs", pairs, ids={"pid": "visits", "control": "visits"})
    cluster.run("withdraw", "--table", "visits", 11, 22)
    assert column_of(ana, "team.pairs") == [13]


def test_a_list_without_ids_keeps_its_rows(cluster, ana):
    share(ana, "sexes", "SELECT '31' AS sex", ids={})
    share(ana, "days", "SELECT true AS wanted, current_date AS since")
    share(ana, "doses", "SELECT 31 AS dose", ids={})
    cluster.run("withdraw", "--table", "visits", "--allow-unknown", 31)
    assert (column_of(ana, "team.sexes"), column_of(ana, "team.doses")) == (["31"], [31])


@pytest.mark.parametrize(
    ("column", "ids", "message"),
    [
        ("7.0 AS pid", None, "pid is numeric and the ids of visits are bigint"),
        ("'7' AS pid", None, "pid is text and"),
        ("7 AS donor", None, "donor is integer and the ids of samples are text"),
        ("'P7'::char(8) AS donor", None, "donor is character"),
        ("gen_random_uuid() AS donor", None, "donor is uuid"),
        ("'{P7}'::varchar(8)[] AS who", {"who": "samples"}, "could not tell whose rows"),
        ("'7' AS sex", None, "sex may hold"),
        ("'P7' AS sex", None, "sex may hold"),
        ("7 AS pid, 8.0 AS control", None, "control may hold"),
        ("7 AS pid, 8::int AS control", None, "control may hold"),
        ("7 AS pid, 8e15::float8 AS control", None, "control may hold"),
        ("7 AS pid, ' 08' AS control", None, "control may hold"),
        ("7 AS pid, ARRAY['8'] AS control", None, "control may hold"),
        ("7 AS pid", {}, "pid is named as the entity of visits"),
        ("7 AS pid, 8 AS control", {"control": "visits"}, "pid is named as the entity of visits"),
        ("7 AS who", {"whom": "visits"}, 'no column "whom"'),
        ("7 AS who", {"who": "visit"}, "no fact table with an entity for who"),
        ("7 AS who", {"who": None}, "must be an object"),
        ("7 AS who", {"who": ["visits"]}, "must be an object"),
        ("7 AS who", "who", "must be an object"),
    ],
)
def test_ids_of_another_type_or_badly_declared_are_refused(ana, column, ids, message):
    ana.execute("DROP TABLE IF EXISTS vague")
    with pytest.raises(errors.DatabaseError, match=message):
        share(ana, "vague", f"SELECT {column}", ids=ids)


@pytest.mark.parametrize("entity", ["guest bigint", "lodger text"])
def test_a_cohort_follows_a_table_that_is_made_again_with_another_entity(cluster, ana, entity):
    table = f"of_{entity.split()[0]}"
    create(cluster, table, "lodger bigint")
    share(ana, f"in_{table}", "SELECT generate_series(41, 43) AS lodger, 0.5 AS score")
    drop(cluster, table)
    create(cluster, table, entity)
    cluster.run("withdraw", "--table", table, 41)
    cluster.run("withdraw", "--table", table, "--only", 42)
    assert column_of(ana, f"team.in_{table}") == [43]
    drop(cluster, table)


VAGUE = {
    "counts": """SELECT '{"id": 8, "visits": 7}'::jsonb AS id""",
    "picks": "SELECT ARRAY['7:01', 'visit7'] AS id",
    "spans": "SELECT int8range(0, 9000000) AS id",
    "renamed": "SELECT 7 AS who",
}


def assert_set_aside(cluster, author, reader, names, rows=None):
    """Without `rows`, each has those of its author's own table."""
    problems = "\n".join(cluster.status()["problems"])
    for name in names:
        assert f"shared team.{name} is set aside" in problems
        with pytest.raises(errors.UndefinedTable):
            reader.execute(f"TABLE team.{name}")
        aside = f'TABLE team."{name} (set aside)"'
        with pytest.raises(errors.InsufficientPrivilege):
            reader.execute(aside)
        expected = rows or author.execute(f"TABLE {name}").fetchall()
        assert author.execute(aside).fetchall() == expected


@pytest.mark.parametrize("command", ["create", "restore"])
def test_the_first_entity_sets_aside_what_may_hold_its_ids(make_cluster, tmp_path, command):
    cluster = make_cluster(nodes=3, disks=1)
    ana, bo = add_team(cluster)
    with ana() as author:
        for name, query in VAGUE.items():
            share(author, name, query)
        share(author, "cohort", "SELECT generate_series(7, 8) AS id")
        share(author, "x" * 63, "SELECT 7 AS who")
    schema = tmp_path / "visits.toml"
    schema.write_text('table = "visits"\nentity = "id bigint"\n[dimensions]\nd = ["d text"]')
    done = cluster.run("create", schema)
    if command == "restore":
        cluster.run("backup", "--to", tmp_path / "backup")
        other = make_cluster(nodes=3, disks=1)
        done = other.run("restore", "--from", tmp_path / "backup")
        assert other.query('TABLE team."renamed (set aside)"') == [(7,)]
    for said in done.stderr, cluster.run("withdraw", "--table", "visits", 7).stderr:
        assert set(re.findall(r"team\.(\w+) is set aside", said)) == {*VAGUE, "x" * 63}

    with ana() as author, bo() as reader:
        assert column_of(reader, "team.cohort") == [8]
        assert_set_aside(cluster, author, reader, VAGUE)
        author.execute("DROP TABLE counts")
        share(author, "counts", """SELECT id['id']::bigint FROM team."counts (set aside)" """)
        assert column_of(reader, "team.counts") == [8]
        for name in "picks", "spans", "x" * 63:
            author.execute("SELECT shellcube.unshare(%s, 'team')", [name])
        assert cluster.run("group list").stdout.count("set aside") == 1
        cluster.run("group leave", "team", "ana")
        with pytest.raises(errors.InsufficientPrivilege):
            author.execute('TABLE team."renamed (set aside)"')
        reader.execute("SELECT shellcube.unshare('renamed', 'team')")
    cluster.wait_until_healthy()


def test_a_later_entity_sets_aside_its_namesake_and_no_view_is_lost(make_cluster):
    cluster = make_cluster(nodes=3, disks=1)
    create(cluster, "visits", "pid bigint")
    ana, bo = add_team(cluster)
    with ana() as author, bo() as reader:
        share(author, "gifts", "SELECT n AS pid, 'D' || n AS donor FROM generate_series(7, 8) n")
        reader.execute("CREATE VIEW mine AS TABLE team.gifts")
        create(cluster, "samples", "donor text")
        said = cluster.refusal("withdraw", "--table", "samples", "--allow-unknown", "D7")
        assert "team.gifts is set aside" in said and "ids are in ana.gifts.donor" in said
        assert_set_aside(cluster, author, reader, ["gifts"], [(7, "D7"), (8, "D8")])
        with pytest.raises(errors.InsufficientPrivilege):
            reader.execute("TABLE mine")
        author.execute("SELECT shellcube.share('gifts', 'team')")
        assert column_of(reader, "mine") == [8]
        with pytest.raises(errors.UndefinedTable):
            author.execute('TABLE team."gifts (set aside)"')
    cluster.wait_until_healthy()


@needs_released
def test_the_upgrade_sets_aside_what_does_not_qualify(make_cluster, tmp_path):
    mixed = "c0eeBC99-9c0b-4Ef8-bb6d-6bb9bd380A11"
    cluster = make_cluster(start=False)
    present, cluster.program = cluster.program, RELEASED / "bin/shellcube"
    cluster.up("--nodes", 3, "--disks", 1)
    create(cluster, "visits", "token text")
    ana, bo = add_team(cluster)
    with ana() as author:
        share(author, "uuids", f"SELECT '{mixed}'::uuid AS token")
        share(author, "renamed", "SELECT 'P7' AS who")
        share(author, "cohort", "SELECT unnest(ARRAY['P7', 'P8', 'P9']) AS token")
        share(author, "flags", "SELECT true AS wanted")
    cluster.run("withdraw", "--table", "visits", "P7")
    cluster.run("backup", "--to", tmp_path)
    cluster.down()
    cluster.program = present
    cluster.up()
    wait_until(lambda: cluster.query("SELECT to_regclass('team.uuids')") == [(None,)])
    withdrawal = "withdraw", "--table", "visits", "--allow-unknown", "P8", mixed
    doubted = re.search("ids are in (.*), and nothing says", cluster.refusal(*withdrawal))[1]
    assert sorted(doubted.split(", ")) == ["ana.cohort.token", "ana.uuids.token"]
    with ana() as author, bo() as reader:
        assert_set_aside(cluster, author, reader, ["uuids", "renamed"])
        author.execute("DROP TABLE cohort, uuids")
        cluster.run(*withdrawal)
        assert column_of(reader, "team.cohort") == ["P9"]
        assert column_of(reader, "team.flags") == [True]

    other = make_cluster(nodes=3, disks=1)
    said = other.run("restore", "--from", tmp_path).stderr
    assert re.findall(r"team\.(\w+) is set aside", said) == ["renamed", "uuids"]
    assert other.query("TABLE team.cohort ORDER BY 1") == [("P8",), ("P9",)]


def test_a_restore_repeats_a_withdrawal_only_for_its_own_study(make_cluster, tmp_path):
    cluster = make_cluster(nodes=3, disks=1)
    cluster.run("group add", "team")
    with cluster.connect() as session:
        for table in "visits", "pilot":
            load(cluster, table, "one", 1, 2, 3)
            share(session, f"of_{table}", f"SELECT id FROM {table}", ids={"id": table})
    cluster.run("backup", "--to", tmp_path)
    cluster.run("withdraw", "--table", "pilot", "--only", 1)
    cluster.run("withdraw", "--table", "pilot", 2)
    drop(cluster, "visits", "pilot")
    cluster.run("restore", "--from", tmp_path)
    assert people(cluster, "team.of_visits") == people(cluster, "visits") == [1, 3]
    assert people(cluster, "team.of_pilot") == people(cluster, "pilot") == [3]
