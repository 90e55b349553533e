"""What an analyst has committed outlasts gateways, and no gateway shows part of it or less."""

import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from analysts import add_analyst
from harness import BIN, ROOT, wait_until
from needs import each_release
from points import Held, point
from saved_schemas import dump, new_analyst, outcome, replace_gateway, two_gateways
from small_table import fill

WORK = """CREATE TABLE codes (id serial PRIMARY KEY, code text);
          INSERT INTO codes (code) SELECT md5(g::text) FROM generate_series(1, 5000) g;
          CREATE FUNCTION how_many() RETURNS bigint RETURN (SELECT count(*) FROM codes);
          CREATE VIEW both_counts AS SELECT how_many(), (SELECT count(*) FROM visits) AS facts"""


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return two_gateways(make_module_cluster)


def everywhere(connect, sql):
    with connect(0) as first, connect(1) as second:
        return [outcome(first, sql), outcome(second, sql)]


def test_work_outlasts_all_gateways_and_the_cluster(cluster, make_cluster, tmp_path):
    password = cluster.run("user add", "ana").stdout.strip()
    cluster.run("grant", "--user", "ana", "--table", "visits")
    with cluster.connect(user="ana", password=password) as session:
        session.execute(WORK)
        session.execute("DELETE FROM codes WHERE id = 1")
    before = dump(cluster, "ana", 0)
    cluster.kill("gateway-0", "gateway-1")
    cluster.wipe("gateway-0", "gateway-1")
    cluster.start("gateway-0", "gateway-1")
    cluster.run("backup", "--to", tmp_path)
    restored = make_cluster(nodes=3, disks=1)
    restored.run("restore", "--from", tmp_path)
    restored.run("user confirm")
    for one, gateway in (cluster, 0), (cluster, 1), (restored, 0):
        assert dump(one, "ana", gateway) == before
        with one.connect(gateway, user="ana", password=password) as session:
            assert outcome(session, "TABLE both_counts") == [(4999, 3000)]


@pytest.mark.parametrize(
    ("place", "rows"),
    [
        ("save.after_part", 1),
        ("save.before_cluster_commit", 1),
        ("save.after_cluster_commit", 200_001),
    ],
)
def test_a_gateway_that_dies_in_a_commit_leaves_all_of_it_or_none(cluster, place, rows):
    _, connect = new_analyst(cluster)
    insert = "INSERT INTO t SELECT md5(g::text) FROM generate_series(1, 200000) g"
    with connect(0) as session, ThreadPoolExecutor() as pool:
        session.execute("CREATE TABLE t AS SELECT 'first' AS v")
        with point(place) as committing:
            inserting = pool.submit(outcome, session, insert)
            committing.reached()
            cluster.kill("gateway-0")
        inserting.result()
    cluster.start("gateway-0")
    assert everywhere(connect, "SELECT count(*) FROM t") == [[(rows,)]] * 2


def test_a_failure_after_the_clusters_commit_says_so_and_is_made_good(cluster):
    _, connect = new_analyst(cluster)
    with connect(0) as session:
        session.execute("CREATE TABLE t (n int)")
        with point("save.after_cluster_commit", then=Held.fail):
            assert outcome(session, "INSERT INTO t VALUES (1)") == "40003"
    assert everywhere(connect, "TABLE t") == [[(1,)]] * 2


@pytest.mark.parametrize(
    ("loser", "winner"),
    [
        ("CREATE TABLE same (a int)", "CREATE VIEW same AS SELECT 1"),
        ("INSERT INTO parent VALUES (2)", "INSERT INTO parent VALUES (2)"),
        ("DELETE FROM parent", "INSERT INTO child VALUES (1)"),
        ("ALTER TABLE child RENAME TO kid", "CREATE VIEW v AS TABLE child"),
        ("CREATE VIEW v AS TABLE child", "ALTER TABLE child RENAME k TO n"),
    ],
)
def test_of_two_commits_that_clash_the_later_fails(cluster, loser, winner):
    name, connect = new_analyst(cluster)
    with connect(0) as slow, connect(1) as quick, ThreadPoolExecutor() as pool:
        slow.execute("CREATE TABLE parent (k int PRIMARY KEY); INSERT INTO parent VALUES (1)")
        slow.execute("CREATE TABLE child (k int REFERENCES parent)")
        with point("save.before_cluster_commit", when=slow.info.backend_pid.__eq__) as committing:
            losing = pool.submit(outcome, slow, loser)
            committing.reached()
            with point("save.after_cluster_commit", then=Held.go) as committed:
                winning = pool.submit(outcome, quick, winner)
                committed.reached()
        assert (losing.result(), winning.result()) == ("40001", None)
    assert dump(cluster, name, 0) == dump(cluster, name, 1)


def test_a_gateway_that_is_behind_gives_no_old_answer(cluster):
    _, connect = new_analyst(cluster)
    with connect(0) as writer, connect(1) as reader, ThreadPoolExecutor() as pool:
        writer.execute("""CREATE TABLE t AS SELECT 1 AS n; CREATE VIEW v AS SELECT 1;
                          CREATE FUNCTION f() RETURNS int IMMUTABLE RETURN 1;
                          CREATE PROCEDURE p() BEGIN ATOMIC SELECT 1; END""")
        assert outcome(reader, "SELECT n, f() FROM t, v") == [(1, 1)]
        with point("mirror.before_saved_commit") as copying:
            writing = pool.submit(
                writer.execute,
                """UPDATE t SET n = 2; CREATE OR REPLACE PROCEDURE p() BEGIN ATOMIC SELECT 2; END;
                   CREATE OR REPLACE FUNCTION f() RETURNS int IMMUTABLE RETURN 2""",
            )
            copying.reached()
            assert not writing.done()
            assert outcome(reader, "SELECT f()") == outcome(reader, "CALL p()") == "40001"
            reading = pool.submit(outcome, reader, "TABLE t")
            waits = f"""SELECT FROM pg_stat_activity
                        WHERE pid = {reader.info.backend_pid} AND wait_event = 'ShellcubeGrants'"""
            wait_until(lambda: cluster.query(waits, gateway=1))
        assert reading.result() == [(2,)]
        writing.result()
        assert outcome(reader, "SELECT f()") == [(2,)]


def test_a_paused_gateway_stops_no_commit_and_catches_up(cluster):
    _, connect = new_analyst(cluster)
    with connect(0) as writer, connect(1) as reader:
        writer.execute("CREATE TABLE t (n int)")
        cluster.pause("gateway-1")
        try:
            for n in range(3):
                writer.execute(f"INSERT INTO t VALUES ({n})")
        finally:
            cluster.resume("gateway-1")
        assert outcome(reader, "SELECT count(*) FROM t") == [(3,)]


def test_an_unlogged_table_is_filled_again_after_a_crash(cluster):
    _, connect = new_analyst(cluster)
    with connect(0) as session:
        session.execute("CREATE UNLOGGED TABLE t AS SELECT 1 AS n")
    cluster.restart("gateway-0")
    assert everywhere(connect, "TABLE t") == [[(1,)]] * 2


@each_release
def test_the_upgrade_takes_over_what_gateways_have_and_keeps_both_rivals(release, make_cluster):
    cluster = make_cluster(start=False)
    prefix = shutil.copytree(release, cluster.folder.with_name("prefix"), symlinks=True)
    cluster.program = prefix / "bin/shellcube"
    cluster.up("--nodes", 3, "--disks", 1, "--gateways", 2)
    connect = add_analyst(fill(cluster), "ana", "visits")
    with connect(0) as first, connect(1) as second:
        first.execute(WORK)
        for n, session in enumerate((first, second)):
            session.execute(f"""CREATE TABLE rival (n int PRIMARY KEY);
                                INSERT INTO rival VALUES ({n});
                                CREATE VIEW seen_{n} AS TABLE rival""")
        first.execute("CREATE TABLE doses AS SELECT 7 AS participant_id")
    cluster.run("withdraw", "--table", "visits", 7)
    cluster.down()
    install = [sys.executable, ROOT / "packaging/bundle.py", "install", BIN.parent, prefix]
    subprocess.run(install, check=True)
    cluster.up()
    replace_gateway(cluster, 0)
    wait_until(lambda: dump(cluster, "ana", 0) == dump(cluster, "ana", 1))
    assert everywhere(connect, "TABLE both_counts") == [[(5000, 2997)]] * 2
    assert everywhere(connect, "TABLE doses") == [[(7,)]] * 2
    wait_until(lambda: "ana.doses.participant_id" in cluster.run("status", check=False).stdout)
    assert everywhere(connect, "SELECT * FROM seen_0, seen_1") == [[(0, 1)]] * 2
    names = "SELECT count(*) FROM pg_tables WHERE tablename ~ '^rival(_gateway_.)?$'"
    assert everywhere(connect, names) == [[(2,)]] * 2


def problems(cluster):
    return " ".join(map(str, cluster.status()["problems"]))


def test_what_cannot_be_taken_over_holds_back_nothing_else_and_is_reported(cluster):
    name, connect = new_analyst(cluster)
    with cluster.connect(0) as administrator:
        administrator.execute(f"""
            SET search_path = {name}; CREATE TABLE long AS SELECT repeat('x', 50 << 20);
            CREATE TABLE large AS SELECT repeat('x', 1000) FROM generate_series(1, 2000);
            CREATE TABLE small AS SELECT 1; CREATE VIEW v AS TABLE small""")
        # No commit notices this, so they are then as an earlier release left them.
        administrator.execute(f"""UPDATE pg_class SET relowner = '{name}'::regrole
                                  WHERE relnamespace = '{name}'::regnamespace""")
    cluster.run("user quota", name, "1MiB")
    cluster.restart("gateway-0")
    unsaved = f"partly on gateway-0 alone, and so in no backup: {name}"
    wait_until(lambda: unsaved in problems(cluster))
    assert everywhere(connect, "TABLE v") == [[(1,)]] * 2
    assert everywhere(connect, "SELECT count(*) FROM large") == [[(2000,)], "42P01"]
    cluster.run("user quota", name, "1GiB")
    wait_until(lambda: everywhere(connect, "SELECT count(*) FROM large") == [[(2000,)]] * 2)
    assert unsaved in problems(cluster)
    with connect(0) as session:
        session.execute("DROP TABLE long")
    wait_until(lambda: not problems(cluster))


def test_a_schema_that_is_stuck_is_reported(cluster):
    name, connect = new_analyst(cluster)
    with cluster.connect(1) as administrator, connect(0) as session:
        administrator.execute("""ALTER TABLE "shellcube private".saved
                                 ADD CONSTRAINT fault CHECK (key !~ 'stuck') NOT VALID""")
        session.execute("CREATE TABLE stuck AS SELECT 1")
        wait_until(lambda: f"taking up no changes on gateway-1: {name}" in problems(cluster))
        new_analyst(cluster, "visits")
        administrator.execute('ALTER TABLE "shellcube private".saved DROP CONSTRAINT fault')
    wait_until(lambda: not problems(cluster))
    assert everywhere(connect, "TABLE stuck") == [[(1,)]] * 2
