"""Withdrawals reach the ids in analysts' own tables, on every gateway and in backups."""

from contextlib import suppress

import pytest

from harness import wait_until
from saved_schemas import new_analyst, outcome, two_gateways

PEOPLE = "FROM visits WHERE participant_id IN ({0}, 999)"


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return two_gateways(make_module_cluster)


LABEL = "SECURITY LABEL FOR shellcube ON COLUMN {} IS '{}'"
OF_IDS = LABEL.format("t.p", "visits")
# A bar ends a transaction.
WAYS = [
    f"""CREATE TABLE t USING heap AS SELECT DISTINCT participant_id {PEOPLE}
        | ALTER TABLE t RENAME participant_id TO p""",
    """CREATE TEMP TABLE typed AS SELECT unnest(ARRAY[{0}, 999]) participant_id
       | CREATE TABLE t AS SELECT DISTINCT participant_id FROM typed
         JOIN visits USING (participant_id)""",
    f"""CREATE TABLE t AS WITH RECURSIVE r (a, b) AS (
          SELECT DISTINCT participant_id, NULL::bigint {PEOPLE}
          UNION ALL SELECT NULL, a FROM r WHERE a >= 0)
        SELECT b FROM r WHERE b >= 0""",
    f"""CREATE TABLE t USING heap AS SELECT DISTINCT participant_id p {PEOPLE}
        | ALTER TABLE t ADD who bigint GENERATED ALWAYS AS (p) STORED;
          ALTER TABLE t ALTER who DROP EXPRESSION; ALTER TABLE t DROP p""",
    f"""CREATE TABLE t USING heap AS SELECT DISTINCT participant_id p {PEOPLE}
        | ALTER TABLE t ALTER p TYPE numeric(9, 1)""",
    """CREATE TABLE t USING heap AS SELECT p FROM unnest(ARRAY[{0}, 999]) p
       WHERE EXISTS (SELECT FROM visits WHERE participant_id = p)""",
    f"""CREATE TABLE t (p char(12)); {OF_IDS}
        | INSERT INTO t SELECT DISTINCT participant_id {PEOPLE}""",
    f"""CREATE TABLE t (p bigint, n int); {OF_IDS}; INSERT INTO t (n) VALUES ({{0}}), (999)
       | UPDATE t SET (p, n) = (SELECT max(participant_id), 0 FROM visits WHERE participant_id = n)
       | ALTER TABLE t DROP n""",
    """CREATE TABLE t (p text); INSERT INTO t VALUES ({0}), (999)
       | SECURITY LABEL FOR shellcube ON COLUMN t.p IS 'visits'""",
    """CREATE TABLE t AS SELECT p FROM (SELECT unnest(ARRAY[{0}, 999]) p) s
       WHERE p IN (SELECT participant_id FROM visits)""",
    f"""CREATE TABLE t (p bigint PRIMARY KEY); {OF_IDS}
        | INSERT INTO t SELECT DISTINCT participant_id {PEOPLE}""",
    f"""CREATE TEMP TABLE step AS
          WITH c AS (SELECT min(participant_id)::text who {PEOPLE} GROUP BY participant_id) TABLE c
        | CREATE TABLE t AS SELECT who AS p, md5(who) FROM step""",
]


@pytest.mark.parametrize("way", range(len(WAYS)))
def test_a_withdrawal_finds_the_ids(cluster, way):
    _, connect = new_analyst(cluster, "visits")
    with connect(0) as first, connect(1) as second:
        for statement in WAYS[way].format(way).split("|"):
            first.execute(statement)
        assert outcome(second, "SELECT count(*) FROM t") == [(2,)]
        cluster.run("withdraw", "--table", "visits", way)
        for session in first, second:
            assert [int(row[0]) for row in outcome(session, "TABLE t")] == [999]
        second.execute(f"INSERT INTO t VALUES ({way}), (998)")
        for session in second, first:
            assert sorted(int(row[0]) for row in outcome(session, "TABLE t")) == [998, 999]


@pytest.mark.parametrize(
    ("leaver", "value", "label", "left"),
    [(60, "participant_id", "no ids", [(60,)]), (61, "count(*) * 0 + 61", "visits", [])],
)
def test_a_label_holds_for_a_table_that_was_derived(cluster, leaver, value, label, left):
    _, connect = new_analyst(cluster, "visits")
    with connect(0) as first, connect(1) as second:
        first.execute(f"""CREATE TABLE t AS SELECT {value} p FROM visits
                          WHERE participant_id = {leaver} GROUP BY participant_id""")
        assert outcome(first, "SELECT table_name FROM shellcube.derived_tables") == [("t",)]
        first.execute(LABEL.format("t.p", label))
        cluster.run("withdraw", "--table", "visits", leaver)
        assert outcome(first, "TABLE t") == outcome(second, "TABLE t") == left


def test_a_derived_tables_name_for_its_ids_is_no_entitys(cluster):
    _, connect = new_analyst(cluster, "visits")
    with connect(0) as first, connect(1) as second:
        first.execute(f"CREATE TABLE t AS SELECT participant_id AS code {PEOPLE.format(998)}")
        first.execute("CREATE VIEW doses AS SELECT * FROM (VALUES (5, 'low')) v (code, dose)")
        assert outcome(second, "TABLE doses") == [(5, "low")]


def test_a_concurrent_refresh_keeps_a_views_label(cluster):
    _, connect = new_analyst(cluster, "visits")
    with connect(0) as first, connect(1) as second:
        first.execute("""
            CREATE MATERIALIZED VIEW m AS SELECT DISTINCT participant_id p FROM visits
            WHERE participant_id BETWEEN 62 AND 63; CREATE UNIQUE INDEX ON m (p)""")
        first.execute("REFRESH MATERIALIZED VIEW CONCURRENTLY m")
        found = "SELECT label FROM pg_seclabel WHERE objoid = 'm'::regclass"
        assert outcome(first, found) == outcome(second, found) == [("visits",)]


def test_a_foreign_key_to_ids_holds_ids(cluster):
    _, connect = new_analyst(cluster, "visits")
    with connect(0) as first, connect(1) as second:
        first.execute("CREATE TABLE p (p int PRIMARY KEY); CREATE TABLE t (who int REFERENCES p)")
        first.execute(f"INSERT INTO p SELECT DISTINCT participant_id {PEOPLE.format(50)}")
        second.execute("INSERT INTO t VALUES (50), (999)")
        first.execute(LABEL.format("p.p", "visits"))
        cluster.run("withdraw", "--table", "visits", 50)
        assert outcome(first, "TABLE t") == outcome(second, "TABLE t") == [(999,)]


FUNCTION = f"""CREATE FUNCTION f() RETURNS TABLE (who bigint)
    BEGIN ATOMIC SELECT DISTINCT participant_id {PEOPLE}; END"""
DOSES = "CREATE TEMP TABLE doses AS SELECT unnest(ARRAY[{0}, 999]) dose | CREATE TABLE t"
ONE_ID = f"| {OF_IDS}; INSERT INTO t SELECT max(participant_id) FROM visits |"
DOUBTS = [
    f"{DOSES} AS SELECT DISTINCT dose FROM doses LEFT JOIN visits ON participant_id = dose",
    """CREATE TABLE t AS SELECT DISTINCT a FROM visits,
         (SELECT dose a, dose b FROM (VALUES ({0}), (999)) v (dose)) d
       WHERE participant_id = b OR participant_id = 999""",
    """CREATE TABLE t AS SELECT dose FROM (VALUES ({0}), (999)) v (dose)
       WHERE dose NOT IN (SELECT participant_id FROM visits WHERE participant_id = 500)""",
    f"""{DOSES} USING heap AS SELECT dose FROM doses
        WHERE EXISTS (SELECT count(*) FROM visits WHERE participant_id = dose)""",
    f"""{DOSES} USING heap AS SELECT dose FROM doses
        WHERE (SELECT count(*) FROM visits WHERE participant_id = dose) >= 0""",
    f"""CREATE TABLE t (p bigint DEFAULT {{0}}) {ONE_ID}
        INSERT INTO t VALUES (DEFAULT), (998); DELETE FROM t WHERE p = 998""",
    f"""CREATE DOMAIN d bigint DEFAULT {{0}}; CREATE TABLE t (p d) {ONE_ID}
        INSERT INTO t DEFAULT VALUES""",
    f"""CREATE TABLE t (p bigint); CREATE VIEW v AS TABLE t; ALTER VIEW v ALTER p SET DEFAULT {{0}}
        {ONE_ID} INSERT INTO v DEFAULT VALUES""",
    f"""CREATE TABLE t (p bigint) {ONE_ID} CREATE FUNCTION g() RETURNS trigger LANGUAGE plpgsql
          AS $$ BEGIN NEW.p := {{0}}; RETURN NEW; END $$;
        CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION g()
        | INSERT INTO t VALUES (998)""",
    "CREATE TABLE t (participant_id int); INSERT INTO t VALUES ({0}), (999)",
    "CREATE TABLE t AS SELECT * FROM (VALUES ({0}), (999)) v (participant_id)",
    """CREATE TABLE t (participant_id int); INSERT INTO t VALUES ({0}), (999);
       ALTER TABLE t RENAME participant_id TO p""",
    """CREATE TEMP TABLE s AS SELECT unnest(ARRAY[{0}, 999]) participant_id
       | CREATE TABLE t AS SELECT participant_id p FROM s""",
    """CREATE TABLE t AS SELECT n FROM (SELECT count(DISTINCT sex) / 2 * {0} n FROM visits) s
       UNION SELECT participant_id FROM visits WHERE participant_id = 999""",
    """CREATE TABLE t AS SELECT DISTINCT participant_id p FROM visits WHERE participant_id = 999
       | INSERT INTO t SELECT count(DISTINCT sex) / 2 * {0} FROM visits""",
    """CREATE TABLE t (p bigint) | INSERT INTO t SELECT count(DISTINCT sex) / 2 * {0} FROM visits
       | INSERT INTO t SELECT DISTINCT participant_id FROM visits WHERE participant_id = 999""",
    """CREATE TABLE t AS SELECT coalesce(participant_id, {0}) p FROM visits
       WHERE participant_id = 999 GROUP BY ROLLUP (participant_id)""",
    """CREATE TABLE t AS SELECT DISTINCT participant_id p FROM visits WHERE participant_id > 997
       | CREATE TEMP TABLE map AS VALUES (998, {0}), (999, 999)
       | UPDATE t SET p = column2 FROM map WHERE p = column1""",
    """CREATE TABLE t AS SELECT DISTINCT participant_id p FROM visits WHERE participant_id = 999
       | INSERT INTO t SELECT generate_series({0}, {0})""",
    f"""CREATE TABLE t AS SELECT avg(participant_id)::int p {PEOPLE} GROUP BY participant_id""",
    """CREATE TABLE t AS SELECT DISTINCT participant_id p FROM visits WHERE participant_id > 997
       | UPDATE t SET p = {0} WHERE p = 998""",
    """CREATE TABLE t USING heap AS SELECT DISTINCT p FROM (VALUES ({0}), (999)) v (p)
       LEFT JOIN visits ON participant_id = p AND participant_id > 900""",
    f"CREATE TABLE t (p bigint DEFAULT {{0}}) {ONE_ID} INSERT INTO t DEFAULT VALUES",
    """CREATE TABLE s USING heap AS SELECT max(participant_id) p FROM visits
       | CREATE TABLE t () INHERITS (s); INSERT INTO t VALUES ({0}), (999)""",
    f"{FUNCTION} | CREATE TABLE t AS SELECT * FROM f()",
    f"""CREATE TABLE t (p bigint) | DO $$ DECLARE one bigint; BEGIN
          FOR one IN SELECT DISTINCT participant_id {PEOPLE}
          LOOP EXECUTE format('INSERT INTO t VALUES (%s)', one); END LOOP;
        END $$""",
    """DO $$ BEGIN EXECUTE format('CREATE TABLE t AS
         SELECT DISTINCT CASE sex WHEN ''F'' THEN %s ELSE 999 END p FROM visits', {0}); END $$""",
    """DO $$ DECLARE one bigint = {0}; BEGIN CREATE TABLE t AS
         SELECT DISTINCT CASE sex WHEN 'F' THEN one ELSE 999 END p FROM visits; END $$""",
    f"""CREATE TABLE t (p bigint) | DO $$ DECLARE one bigint; BEGIN
          FOR one IN SELECT DISTINCT participant_id {PEOPLE}
          LOOP INSERT INTO t VALUES (one); END LOOP;
        END $$""",
    # At an odd place, so it keeps its rows. Just after it has lost some, a reader may get 40001.
    """CREATE VIEW v AS SELECT max(participant_id) p FROM visits
       | CREATE MATERIALIZED VIEW t AS TABLE v
       | CREATE OR REPLACE VIEW v AS SELECT unnest(ARRAY[{0}, 999])::bigint p
       | REFRESH MATERIALIZED VIEW t""",
    f"""CREATE TABLE t (p bigint); CREATE FUNCTION g() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          NEW.p := (SELECT min(participant_id) {PEOPLE} AND participant_id > NEW.p);
          RETURN NEW; END $$;
        CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION g()
        | INSERT INTO t VALUES (0), (998)""",
]


@pytest.mark.parametrize("way", range(len(DOUBTS)))
def test_rows_that_may_be_theirs_are_neither_deleted_nor_passed_over(cluster, way):
    name, connect = new_analyst(cluster, "visits")
    leaver = 600 + way
    withdrawal = ("withdraw", "--table", "visits", leaver)
    with connect(0) as first, connect(1) as second, cluster.connect() as admin:
        for statement in DOUBTS[way].format(leaver).split("|"):
            first.execute(statement)
        column = f"{name}.t.{first.execute('TABLE t').description[0].name}"
        for _ in range(2):
            assert column in cluster.refusal(*withdrawal)
        assert sorted(outcome(second, "TABLE t")) == [(leaver,), (999,)]
        assert column in cluster.run("status", check=False).stdout
        are_ids = way % 2 == 0
        (second if way % 3 else admin).execute(
            LABEL.format(column, "visits" if are_ids else "no ids")
        )
        cluster.run(*withdrawal)
        assert column not in cluster.run("status", check=False).stdout
        assert sorted(outcome(first, "TABLE t")) == [(leaver,), (999,)][are_ids:]


@pytest.mark.parametrize(
    ("clause", "line", "label"),
    [
        ("(n) FROM STDIN", "1\n", "maybe ids of visits"),
        ("FROM STDIN (DEFAULT '-')", "-\t1\n", "maybe ids of visits"),
        ("FROM STDIN", "998\t1\n", "visits"),
        ("(p) FROM STDIN", "998\n", "visits"),
    ],
)
def test_a_default_that_copy_adds_is_no_id(cluster, clause, line, label):
    _, connect = new_analyst(cluster, "visits")
    with connect(0) as session:
        session.execute(f"CREATE TABLE t (p bigint DEFAULT 997, n int DEFAULT 0); {OF_IDS}")
        session.execute("INSERT INTO t SELECT max(participant_id) FROM visits")
        with session.cursor().copy(f"COPY t {clause}") as copy:
            copy.write(line)
        found = "SELECT objsubid, label FROM pg_seclabel WHERE objoid = 't'::regclass"
        assert outcome(session, found) == [(1, label)]


def test_a_functions_ids_are_found_inside_its_values(cluster):
    name, connect = new_analyst(cluster, "visits")
    with connect(0) as session:
        session.execute(FUNCTION.format(650))
        session.execute("""CREATE TABLE t AS SELECT array_agg(who) a, 'P' || min(who) b,
                             min(who) + 0.5 c, count(*) + 648 d FROM f()""")
        assert f"in {name}.t.a, {name}.t.b, and" in cluster.refusal(
            "withdraw", "--table", "visits", 650
        )
        session.execute("DELETE FROM t")
        cluster.run("withdraw", "--table", "visits", 650)


def test_a_functions_hashes_and_codes_are_named(cluster):
    name, connect = new_analyst(cluster, "visits")
    withdrawal = "withdraw", "--table", "visits", 651
    with connect(0) as session:
        session.execute(FUNCTION.format(651))
        session.execute("""CREATE TABLE t AS SELECT md5('salt' || who) a, md5(who::text)::uuid b,
                             who * 7919 % 10007 c, 'no hash' d FROM f()""")
        assert f"{name}.t.a, {name}.t.b, {name}.t.c" in cluster.run(*withdrawal).stderr
        session.execute("ALTER TABLE t DROP a, DROP b")
        session.execute(LABEL.format("t.c", "no ids"))
        assert f"{name}.t" not in cluster.run(*withdrawal).stderr


def test_a_procedures_own_constants_and_sums_are_not_doubted(cluster):
    _, connect = new_analyst(cluster, "visits")
    with connect(0) as session:
        session.execute("""DO $$ BEGIN
            CREATE TABLE t (n int); INSERT INTO t VALUES (1);
            EXECUTE 'CREATE TABLE u AS SELECT sex, count(*) * 100 n FROM visits GROUP BY 1';
          END $$""")
        found = """SELECT relkind, label FROM pg_class LEFT JOIN pg_seclabel ON objoid = oid
                   WHERE oid IN ('t'::regclass, 'u'::regclass) ORDER BY relname"""
        assert outcome(session, found) == [("r", None), ("f", None)]


@pytest.mark.parametrize(
    "script",
    [
        """CREATE TABLE t AS SELECT who FROM visits v,
             JSON_TABLE(to_jsonb(v), '$' COLUMNS (who bigint PATH '$.participant_id'))""",
        "CREATE TABLE t AS SELECT md5 FROM s",
        "CREATE TABLE t AS SELECT p, md5 FROM s GROUP BY GROUPING SETS (1, 2)",
        "CREATE TABLE t AS WITH c AS (TABLE s) SELECT a.p, b.md5 FROM c a, c b WHERE a.p = b.p + 9",
        "CREATE TABLE t AS SELECT p, 'after ' || lag(p) OVER (ORDER BY p) FROM s",
        "CREATE TABLE t AS SELECT p::varchar(2) FROM s",
        """CREATE TABLE t AS SELECT percentile_disc(ARRAY[0, 1]) WITHIN GROUP (ORDER BY p)
           FROM s GROUP BY p""",
        "UPDATE s a SET md5 = 'P' || b.p FROM s b WHERE a.p = b.p + 1; ALTER TABLE s RENAME TO t",
        "UPDATE s SET p = NULL; ALTER TABLE s RENAME TO t",
        "ALTER TABLE s DROP p; ALTER TABLE s RENAME TO t",
        "ALTER TABLE s ALTER p TYPE text USING md5(p::text); ALTER TABLE s RENAME TO t",
    ],
)
def test_ids_that_are_hidden_in_steps_stay_on_their_gateway(cluster, script):
    _, connect = new_analyst(cluster, "visits")
    with connect(0) as first, connect(1) as second:
        first.execute("""CREATE TABLE s USING heap AS
                         SELECT participant_id p, md5(participant_id::text) FROM visits""")
        first.execute(script)
        assert len(outcome(first, "TABLE t")) > 1 and outcome(second, "TABLE t") == "42P01"


@pytest.mark.parametrize("value", ["array_agg(participant_id)", "md5(max(participant_id)::text)"])
def test_ids_that_no_withdrawal_could_find_never_leave_their_gateway(cluster, value):
    _, connect = new_analyst(cluster, "visits")
    with connect(0) as first, connect(1) as second:
        warnings = []
        first.add_notice_handler(lambda notice: warnings.append(notice.message_hint))
        first.execute("CREATE TABLE t (v text, n bigint PRIMARY KEY)")
        first.execute("INSERT INTO t SELECT 'all', count(DISTINCT participant_id) FROM visits")
        assert not warnings and len(outcome(second, "TABLE t")) == 1
        first.execute(f"INSERT INTO t SELECT {value}, 0 FROM visits")
        assert 'column "v"' in warnings.pop()
        assert len(outcome(first, "TABLE t")) == 2 and outcome(second, "TABLE t") == "42P01"


def test_nor_do_ids_that_are_typed_into_a_view(cluster):
    _, connect = new_analyst(cluster, "visits")
    with connect(0) as first, connect(1) as second:
        warnings = []
        first.add_notice_handler(lambda notice: warnings.append(notice.message_hint))
        first.execute("CREATE VIEW v AS SELECT sex FROM visits WHERE participant_id IN (501, 502)")
        assert "Put them in a table" in warnings.pop()
        assert outcome(second, "TABLE v") == "42P01"


def holders(cluster, mark):
    found = []
    for file in cluster.folder.rglob("*"):
        with suppress(FileNotFoundError):
            if file.is_file() and mark.encode() in file.read_bytes():
                found.append(file)
    return found


def test_the_purge_leaves_no_trace_and_a_restore_brings_nobody_back(
    cluster, make_cluster, tmp_path
):
    name, connect = new_analyst(cluster)
    mark = "ZQRAREDIAGNOSIS"
    with connect(0) as first, connect(1) as second:
        first.execute(f"""
            CREATE TABLE t AS SELECT n % 100 + 100 AS participant_id,
              CASE n % 100 WHEN 0 THEN reverse('{mark[::-1]}') ELSE n::text END AS note
            FROM generate_series(1, 3000) n; CREATE INDEX ON t (note)""")
        first.execute(LABEL.format("t.participant_id", "visits"))
        first.execute(f"CREATE TABLE u AS SELECT 1 a, reverse('{mark[::-1]}') dropped, 2.5 b")
        first.execute("ALTER TABLE u DROP dropped")
        for gateway, session in enumerate((first, second)):
            session.execute("ANALYZE t")
            with cluster.connect(gateway) as admin:
                admin.execute("CHECKPOINT")
    assert holders(cluster, mark)
    cluster.run("backup", "--to", tmp_path)
    cluster.run("withdraw", "--table", "visits", 100)
    wait_until(lambda: cluster.status()["purged"], timeout=120)
    assert holders(cluster, mark) == []
    assert cluster.query(f"TABLE {name}.u") == [(1, 2.5)]

    cluster.run("backup", "--to", tmp_path)
    restored = make_cluster(nodes=3, disks=1)
    restored.run("restore", "--from", tmp_path)
    assert restored.query(f"SELECT count(*), min(participant_id) FROM {name}.t") == [(2970, 101)]


def test_an_old_snapshot_cannot_read_the_withdrawn_beside_a_later_epoch(cluster):
    _, connect = new_analyst(cluster, "visits")
    with connect(0) as session:
        session.execute("CREATE TABLE t AS SELECT 200 AS participant_id")
        session.execute(LABEL.format("t.participant_id", "visits"))
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        cluster.run("withdraw", "--table", "visits", 200)
        assert outcome(session, "TABLE t") == "40001"


def test_a_script_goes_on_after_its_commit_has_lost_the_withdrawn(cluster):
    _, connect = new_analyst(cluster)
    cluster.run("withdraw", "--table", "visits", 300)
    with connect(0) as session:
        session.execute("CREATE TABLE t AS SELECT generate_series(300, 301) AS participant_id")
        session.execute(LABEL.format("t.participant_id", "visits"))
        for _ in range(3):
            session.execute("INSERT INTO t VALUES (300), (302)")
        assert outcome(session, "SELECT count(*) FROM t") == [(4,)]


PAIRS = "FROM (VALUES (1, 2)) v (m, n) JOIN ids a ON a.participant_id = m, ids b"


@pytest.mark.parametrize(
    ("filling", "labels"),
    [
        ("INSERT INTO t (x) SELECT any_value(7 ORDER BY participant_id) FROM ids", []),
        ("BEGIN; INSERT INTO t SELECT participant_id FROM ids; ROLLBACK", []),
        ("DROP TABLE t; CREATE TABLE t AS SELECT NULL::int x UNION TABLE ids", [(1, "visits")]),
        ("EXPLAIN INSERT INTO t TABLE ids", []),
        (
            "DROP TABLE t; CREATE TABLE t AS SELECT count(*) x FROM ids UNION TABLE ids",
            [(1, "mixed ids")],
        ),
        (
            f"INSERT INTO t SELECT a.participant_id, 'P' || a.participant_id {PAIRS}",
            [(1, "maybe ids of visits"), (2, "from ids")],
        ),
        (
            f"INSERT INTO t SELECT a.participant_id, 'P' || b.participant_id {PAIRS}",
            [(1, "maybe ids of visits"), (2, "hidden ids")],
        ),
    ],
)
def test_only_what_holds_ids_is_labelled(cluster, filling, labels):
    _, connect = new_analyst(cluster)
    with connect(0) as session:
        session.execute("CREATE TABLE ids (participant_id int); CREATE TABLE t (x int, y text)")
        session.execute(LABEL.format("ids.participant_id", "visits"))
        session.execute(filling)
        session.execute("INSERT INTO t VALUES (900)")
        found = "SELECT objsubid, label FROM pg_seclabel WHERE objoid = 't'::regclass ORDER BY 1"
        assert outcome(session, found) == labels


def test_a_label_overrules_a_name_and_a_bare_id_says_nothing(cluster):
    cluster.create('table = "sites"\nentity = "id bigint"\n[dimensions]\nd = ["d text"]')
    cluster.run("withdraw", "--table", "sites", "--allow-unknown", 950_000)
    cluster.run("withdraw", "--table", "visits", "--except", "sites", 400)
    _, connect = new_analyst(cluster)
    with connect(0) as first, connect(1) as second:
        first.execute("CREATE TABLE t (id int, participant_id int)")
        first.execute(LABEL.format("t.participant_id", "no ids"))
        first.execute("INSERT INTO t VALUES (950000, 400), (1, 400)")
        assert len(outcome(first, "TABLE t")) == len(outcome(second, "TABLE t")) == 2
        second.execute(LABEL.format("t.id", "sites"))
        assert outcome(first, "TABLE t") == outcome(second, "TABLE t") == [(1, 400)]
