"""What analysts share: its limits, its names and types, and whose rows a withdrawal deletes."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors

from analysts import add_analyst, add_table
from harness import wait_until


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return make_module_cluster(nodes=3, disks=1)


@pytest.fixture(scope="module")
def ana(cluster):
    connect = add_analyst(cluster, "ana")
    cluster.run("group add", "team", "ana")
    with connect() as session:
        yield session


def share(session, name, query, group="team", ids=None):
    session.execute(f"CREATE TABLE {name} AS {query}")
    if ids is None:
        session.execute("SELECT shellcube.share(%s, %s)", [name, group])
    else:
        session.execute("SELECT shellcube.share(%s, %s, ids => %s)", [name, group, json.dumps(ids)])


def column_of(session, table):
    return [row[0] for row in session.execute(f"SELECT * FROM {table} ORDER BY 1")]


def create(cluster, table, entity):
    cluster.create(f'table = "{table}"\nentity = "{entity}"\n[dimensions]\nsex = ["sex text"]')


def test_a_dot_in_a_name_confuses_no_two_shares(cluster):
    bo, cy = add_analyst(cluster, "bo"), add_analyst(cluster, "cy")
    cluster.run("group add", "cardio", "bo")
    cluster.run("group add", "cardio.uk", "cy")
    with bo() as one, cy() as other:
        share(other, "codes", "SELECT 1", "cardio.uk", ids={})
        with pytest.raises(errors.UndefinedObject):
            one.execute("SELECT shellcube.unshare('uk.codes', 'cardio')")
        share(one, '"uk.codes"', "SELECT 2", "cardio", ids={})
        assert column_of(other, '"cardio.uk".codes') == [1]
        assert column_of(one, 'cardio."uk.codes"') == [2]


@pytest.mark.parametrize(
    ("entity", "kind", "goes", "stays"),
    [
        ("short text", "varchar(8)", "P7", "P70"),
        ("digits text", "text", "7", "007"),
        ("wide bigint", "bigint", "1000000000000007", "1000000000000008"),
        ("narrow bigint", "smallint", "7", "-7"),
    ],
)
def test_a_withdrawal_deletes_an_id_of_the_entitys_type_and_no_other(
    cluster, ana, entity, kind, goes, stays
):
    name = entity.split()[0]
    create(cluster, f"of_{name}", entity)
    share(ana, f"{name}_ids", f"SELECT unnest(ARRAY['{goes}', '{stays}'])::{kind} AS {name}")
    assert "withdrew 1 id," in cluster.run("withdraw", "--table", f"of_{name}", goes).stdout
    left = f"SELECT {name} = '{stays}' FROM team.{name}_ids"
    assert ana.execute(left).fetchall() == [(True,)]
    ana.execute(f"SELECT shellcube.share('{name}_ids', 'team')")
    assert ana.execute(left).fetchall() == [(True,)]


def test_a_withdrawal_spares_the_cohorts_of_an_entity_of_another_type(cluster, ana):
    create(cluster, "numbered", "pid bigint")
    create(cluster, "named", "pid text")
    share(ana, "texts", "SELECT unnest(ARRAY['007', '7', '7.A', '8']) AS pid")
    share(ana, "numbers", "SELECT unnest(ARRAY[7, 8]) AS pid")
    cluster.run("withdraw", "--table", "numbered", 7)
    cluster.run("withdraw", "--table", "named", 8)
    assert column_of(ana, "team.texts") == ["007", "7", "7.A"]
    assert column_of(ana, "team.numbers") == [8]


@pytest.mark.parametrize("ids", ["ARRAY[1, 2]", "'[1]'::jsonb", "16777217::real", "1e17::float8"])
def test_ids_that_no_withdrawal_could_read_are_refused(cluster, ana, ids):
    create(cluster, "subjects", "subject bigint")
    ana.execute("DROP TABLE IF EXISTS vague")
    with pytest.raises(errors.FeatureNotSupported, match="could not tell whose rows"):
        share(ana, "vague", f"SELECT {ids} AS subject")


def test_a_column_keeps_its_collation_or_is_refused(ana):
    share(ana, "sorted", """SELECT unnest(ARRAY['a', 'B']) COLLATE "und-x-icu" AS code""", ids={})
    assert column_of(ana, "team.sorted") == ["a", "B"]
    ana.execute(
        "CREATE COLLATION blind (provider = icu, locale = 'und-u-ks-level2', deterministic = false)"
    )
    with pytest.raises(errors.FeatureNotSupported, match="collation ana.blind"):
        share(ana, "unsorted", "SELECT 'a' COLLATE blind AS code")


@pytest.mark.parametrize(
    "query",
    [
        "SELECT prosqlbody FROM pg_proc WHERE prosqlbody IS NOT NULL LIMIT 1",
        "SELECT 'pg_class'::regclass",
        "SELECT one FROM pg_type one LIMIT 1",
    ],
)
def test_a_table_that_no_gateway_could_make_is_refused(cluster, ana, query):
    ana.execute("DROP TABLE IF EXISTS odd")
    with pytest.raises(errors.FeatureNotSupported):
        share(ana, "odd", query)
    with pytest.raises(errors.FeatureNotSupported), ana.transaction():
        ana.execute("SET LOCAL quote_all_identifiers = on")
        ana.execute("SELECT shellcube.share('odd', 'team')")
    assert " odd," not in cluster.run("group list").stdout


def test_once_purged_no_node_or_catalog_member_has_the_shared_rows(cluster, ana):
    add_table(cluster, "visits")
    share(ana, "rare", "VALUES (1, 'ZQRAREDIAGNOSIS'), (2, 'common')", ids={})
    ana.execute("ALTER TABLE rare RENAME column1 TO participant_id")
    ana.execute("""SELECT shellcube.share('rare', 'team', ids => '{"participant_id": "visits"}')""")
    cluster.run("withdraw", "--table", "visits", "--only", 1)
    wait_until(lambda: cluster.status()["purged"], timeout=120)
    report = cluster.status()
    names = [member["name"] for member in report["nodes"] + report["catalog"]]
    cluster.pause(*names)  # So that no file goes while they are read.
    try:
        files = [file for name in names for top in cluster.paths(name) for file in top.rglob("*")]
        found = [one for one in files if one.is_file() and b"ZQRAREDIAGNOSIS" in one.read_bytes()]
    finally:
        cluster.resume(*names)
    assert not found
    cluster.wait_until_healthy()


def test_a_member_of_many_groups_can_be_removed(cluster):
    add_analyst(cluster, "busy")
    with ThreadPoolExecutor(2) as pool:
        list(pool.map(lambda n: cluster.run("group add", f"g{n}", "busy"), range(128)))
    cluster.run("user remove", "busy")
    assert "busy" not in cluster.run("group list").stdout


def test_no_author_takes_all_the_room_in_the_state(cluster):
    connect = add_analyst(cluster, "wordy")
    cluster.run("group add", "prose", "wordy")
    with connect() as session:

        def share_view(name, size):
            session.execute(f"CREATE VIEW {name} AS SELECT '{'x' * size}'::text AS words")
            session.execute(f"SELECT shellcube.share('{name}', 'prose')")

        with pytest.raises(errors.ProgramLimitExceeded, match="long would take over 1 MiB"):
            share_view("long", 1 << 20)
        for n in range(4):
            share_view(f"page{n}", 900_000)
        with pytest.raises(errors.ProgramLimitExceeded, match="you share would take over 4 MiB"):
            share_view("more", 900_000)
        for n in range(4):
            session.execute(f"SELECT shellcube.unshare('page{n}', 'prose')")


def test_everything_works_with_more_shared_than_the_state_has_room_for(cluster, tmp_path):
    add_table(cluster, "filled")
    authors = [add_analyst(cluster, f"author{n}", "filled") for n in range(2)]
    cluster.run("group add", "hoard", "author0", "author1")
    noise = "SELECT n AS participant_id, md5(n || '-{}') FROM generate_series(101, 45000) n"
    for n in range(8):
        with authors[n % 2]() as session:
            share(session, f"large{n}", noise.format(n), "hoard", {"participant_id": "filled"})

    cluster.run("revoke", "--user", "author0", "--table", "filled")
    cluster.run("withdraw", "--table", "filled", 101)
    cluster.run("backup", "--to", tmp_path)
    with authors[0]() as session:
        assert session.execute("SELECT count(*) FROM hoard.large7").fetchone() == (44899,)
        session.execute("SELECT shellcube.unshare('large0', 'hoard')")
        with pytest.raises(errors.InsufficientPrivilege):
            session.execute("TABLE filled")
    assert cluster.run("group list").stdout.count("table large") == 7
