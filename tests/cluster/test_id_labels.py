"""A withdrawal deletes an analyst's rows only by a column that is known to hold those ids."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors

from harness import wait_until
from points import point
from saved_schemas import new_analyst, outcome

LABEL = "SECURITY LABEL FOR shellcube ON COLUMN {} IS '{}'".format
SCHEMA = (
    'table = "{}"\nentity = "{} bigint"\nmeasures = ["dose integer"]\n[dimensions]\nd = ["d text"]'
)
# Each gives the number n, as a participant, a sample and a dose.
PERSON = "SELECT pid FROM visits WHERE pid = {}".format
SAMPLE = "SELECT sid FROM samples WHERE sid = {}".format
DOSE = "SELECT dose FROM samples WHERE sid = {}".format


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    cluster = make_module_cluster(nodes=3, disks=1)
    for table, entity in ("visits", "pid"), ("samples", "sid"):
        cluster.create(SCHEMA.format(table, entity))
        path = cluster.folder / f"{table}.csv"
        path.write_text(f"{entity},d,dose\n" + "".join(f"{n},a,{n}\n" for n in range(1, 100)))
        cluster.load(table, "one", path)
    cluster.run("group add", "team")
    return cluster


@pytest.fixture
def connect(cluster):
    name, connect = new_analyst(cluster, "visits", "samples")
    cluster.run("group join", "team", name)
    return connect


@pytest.fixture
def ana(connect):
    with connect() as session:
        yield session


def numbers(session, table="t"):
    return sorted(row[0] for row in session.execute(f"TABLE {table}"))


def label_of(session, table="t"):
    found = f"SELECT label FROM pg_seclabel WHERE objoid = '{table}'::regclass ORDER BY objsubid"
    return [label for (label,) in session.execute(found)]


def refused(cluster, leaver, table="visits"):
    return cluster.refusal("withdraw", "--table", table, leaver)


@pytest.mark.parametrize("ids_last", [0, 1])
def test_overlapping_writes_of_ids_and_other_numbers(cluster, connect, ana, ids_last):
    dose, person = 1 + 2 * ids_last, 2 + 2 * ids_last
    ana.execute("CREATE TABLE t (n bigint)")
    with connect() as other:
        ana.execute(f"BEGIN; INSERT INTO t {PERSON(person)}")
        other.execute(f"BEGIN; INSERT INTO t {DOSE(dose)}")
        for session in (other, ana) if ids_last else (ana, other):
            session.execute("COMMIT")
    for leaver in dose, person:
        assert ".t.n" in refused(cluster, leaver)
    assert numbers(ana) == [dose, person]


def test_two_parts_of_one_statement(cluster, ana):
    ana.execute("CREATE TABLE t (n bigint)")
    ana.execute(f"WITH first AS (INSERT INTO t {DOSE(5)}) INSERT INTO t {PERSON(6)}")
    assert ".t.n" in refused(cluster, 5)
    assert numbers(ana) == [5, 6]


def test_two_commits_that_label_one_column(cluster, connect, ana):
    ana.execute("CREATE TABLE t (n bigint)")
    with connect() as other, cluster.connect() as admin, ThreadPoolExecutor() as pool:
        with point("save.before_cluster_commit") as committing:
            first = pool.submit(ana.execute, f"INSERT INTO t {PERSON(7)}")
            committing.reached()
            second = pool.submit(other.execute, f"INSERT INTO t {SAMPLE(8)}")
            wait_until(lambda: outcome(admin, "SELECT 1 FROM pg_locks WHERE NOT granted"))
        first.result(), second.result()
    assert label_of(ana) == ["mixed ids"]


@pytest.mark.parametrize(
    ("leaver", "script"),
    [
        (10, f"ALTER TABLE t DROP pid, ADD n bigint; INSERT INTO t {DOSE(10)}"),
        (11, "ALTER TABLE t RENAME pid TO n | ALTER TABLE t DROP n, ADD n bigint DEFAULT 11"),
        (
            12,
            """ALTER TABLE t RENAME pid TO n | SECURITY LABEL FOR shellcube ON COLUMN t.n IS NULL
               | UPDATE t SET n = 12""",
        ),
    ],
)
def test_a_label_goes_with_its_column(cluster, ana, leaver, script):
    ana.execute(f"CREATE TABLE t USING heap AS {PERSON(99)}")
    for statement in script.split("|"):
        ana.execute(statement)
    cluster.run("withdraw", "--table", "visits", leaver)
    assert outcome(ana, "SELECT n FROM t WHERE n > 0") == [(leaver,)]


@pytest.mark.parametrize(
    ("leaver", "script"),
    [
        (
            20,
            f"""ALTER TABLE ids ADD n bigint GENERATED ALWAYS AS (pid) STORED
                | INSERT INTO ids {DOSE(20)} | ALTER TABLE ids RENAME TO t""",
        ),
        (
            21,
            """CREATE TABLE t (n bigint); INSERT INTO t VALUES (21)
               | ALTER TABLE ids ADD UNIQUE (pid)
               | ALTER TABLE t ADD FOREIGN KEY (n) REFERENCES ids (pid) NOT VALID""",
        ),
        (
            22,
            """CREATE TABLE heir () INHERITS (ids); INSERT INTO heir VALUES (22)
               | CREATE TABLE t AS SELECT pid AS n FROM ids | DROP TABLE heir""",
        ),
        (
            23,
            f"""CREATE TABLE t (n bigint) | PREPARE one AS INSERT INTO t {DOSE(23)} | EXECUTE one
                | DELETE FROM t | {LABEL("t.n", "visits")} | EXECUTE one""",
        ),
    ],
)
def test_other_numbers_that_come_by_a_side_door(cluster, ana, leaver, script):
    ana.execute(f"CREATE TABLE ids USING heap AS {PERSON(99)}")
    for statement in script.split("|"):
        ana.execute(statement)
    assert ".t.n" in refused(cluster, leaver)
    assert outcome(ana, "SELECT n FROM t WHERE n < 99") == [(leaver,)]


def test_a_name_hides_no_other_entitys_ids(cluster, ana):
    ana.execute(
        f"CREATE TABLE t (pid bigint); INSERT INTO t VALUES (99); INSERT INTO t {SAMPLE(30)}"
    )
    assert ".t.pid" in refused(cluster, 30, "samples")


def test_a_refresh_or_a_count_leaves_the_owners_label(ana):
    heads = "SELECT count(*) AS pid FROM visits"
    ana.execute(f"CREATE MATERIALIZED VIEW m AS {heads}; CREATE TABLE t USING heap AS {heads}")
    for table in "m", "t":
        ana.execute(LABEL(f"{table}.pid", "no ids"))
    ana.execute(f"REFRESH MATERIALIZED VIEW m; INSERT INTO t {heads}")
    assert label_of(ana, "m") == label_of(ana) == ["no ids"]


def test_one_label_settles_all_the_partitions(cluster, ana):
    ana.execute("""
        CREATE TABLE t (n bigint) PARTITION BY LIST (n);
        CREATE TABLE a PARTITION OF t FOR VALUES IN (31); CREATE TABLE b PARTITION OF t DEFAULT;
        INSERT INTO t SELECT pid FROM visits WHERE pid BETWEEN 31 AND 33""")
    ana.execute(LABEL("t.n", "visits"))
    ana.execute(f"ALTER TABLE t RENAME n TO who; INSERT INTO t {PERSON(34)}")
    cluster.run("withdraw", "--table", "visits", 31, 32)
    assert numbers(ana) == [33, 34]


@pytest.mark.parametrize(
    ("leaver", "script"),
    [
        (40, f"CREATE TABLE t (pid) AS {SAMPLE(40)}"),
        (41, f"CREATE TABLE t (pid) USING heap AS {SAMPLE(41)}"),
        (42, f"CREATE TABLE t (pid bigint); INSERT INTO t {SAMPLE(42)}"),
        (
            43,
            f"CREATE TABLE t (n bigint); INSERT INTO t {SAMPLE(43)}; ALTER TABLE t RENAME n TO pid",
        ),
    ],
)
def test_share_takes_no_other_entitys_ids_by_their_name(cluster, ana, leaver, script):
    name = f"t{leaver}"
    ana.execute(f"{script}; ALTER TABLE t RENAME TO {name}")
    with pytest.raises(errors.FeatureNotSupported, match='{"pid": "samples"}'):
        ana.execute(f"SELECT shellcube.share('{name}', 'team')")
    ana.execute(f"""SELECT shellcube.share('{name}', 'team', ids => '{{"pid": "samples"}}')""")
    ana.execute(f"CREATE TABLE copied AS TABLE team.{name}")
    tables = name, f"team.{name}", "copied"
    cluster.run("withdraw", "--table", "visits", leaver)
    assert [numbers(ana, table) for table in tables] == [[leaver]] * 3
    cluster.run("withdraw", "--table", "samples", leaver)
    assert [numbers(ana, table) for table in tables] == [[]] * 3


@pytest.mark.parametrize(
    "script",
    [
        f"CREATE TABLE t (pid) AS {DOSE(98)}",
        f"CREATE TABLE t (pid bigint); INSERT INTO t {DOSE(98)}",
        "CREATE TABLE t AS SELECT row_number() OVER () + 100 AS pid FROM (VALUES (1)) v",
        "CREATE TABLE t AS SELECT pid + 1 AS pid FROM visits WHERE pid = 98",
        f"CREATE TABLE t AS SELECT 98 AS pid; {LABEL('t.pid', 'no ids')}",
    ],
)
def test_nor_other_numbers(ana, script):
    ana.execute(script)
    with pytest.raises(errors.FeatureNotSupported, match="has been given other values"):
        ana.execute("SELECT shellcube.share('t', 'team')")


def test_share_takes_a_name_that_nothing_belies(cluster, ana):
    ana.execute("CREATE TABLE named (pid bigint); INSERT INTO named VALUES (50), (51)")
    ana.execute(f"INSERT INTO named {PERSON(52)}; SELECT shellcube.share('named', 'team')")
    cluster.run("withdraw", "--table", "visits", 50, 52)
    assert numbers(ana, "named") == numbers(ana, "team.named") == [51]


def test_known_ids_are_shared_only_as_ids_and_stay_so_in_a_copy(cluster, ana):
    ana.execute(f"CREATE TABLE cases (who) AS {PERSON(53)}")
    with pytest.raises(errors.FeatureNotSupported, match="ids leaves it out"):
        ana.execute("SELECT shellcube.share('cases', 'team', ids => '{}')")
    ana.execute("""SELECT shellcube.share('cases', 'team', ids => '{"who": "visits"}')""")
    ana.execute("CREATE TABLE t AS TABLE team.cases")
    cluster.run("withdraw", "--table", "visits", 53)
    assert numbers(ana) == []


def test_a_functions_hashes_hold_up_no_withdrawal(cluster, ana):
    ana.execute("""
        CREATE FUNCTION token() RETURNS uuid LANGUAGE sql
          AS $$ SELECT 'a60b1c2d-0060-4e5f-8a9b-0c1d2e3f4a5b'::uuid $$;
        CREATE TABLE t AS SELECT token(), 'key ' || replace(token()::text, '-', '')""")
    assert label_of(ana) == ["maybe ids"] * 2
    cluster.run("withdraw", "--table", "visits", 60)
    assert "t.token" not in cluster.run("status", check=False).stdout
