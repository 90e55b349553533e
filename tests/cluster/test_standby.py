"""A standby follows its source's backups while it answers, and takes over when that is lost."""

import contextlib
import re
import secrets
import shutil
import threading

import pytest
from psycopg import errors

from backed_up import SCHEMA, drop, facts, load, people
from derived import on_nodes
from harness import wait_until
from points import command_of, point


class Sites:
    def __init__(self, make, folder, nodes=3):
        self.source, self.standby = make(nodes=3, disks=1), make(nodes=nodes, disks=1)
        self.folder, key = folder / "backup", folder / "key"
        key.write_text(secrets.token_hex(32))
        self.backup = "backup", "--to", self.folder, "--key-file", key
        self.restore = "restore", "--from", self.folder, "--key-file", key
        self.refresh = *self.restore, "--refresh"

    def follow(self):
        """Gives the files that the backup copied, and that the refresh fetched."""
        copied = re.findall(r"copied (\d+)", self.source.run(*self.backup).stdout)
        fetched = re.findall(r"fetched (\d+)", self.standby.run(*self.refresh).stdout)
        return sum(map(int, copied)), sum(map(int, fetched))


@pytest.fixture(scope="module")
def sites(make_module_cluster, tmp_path_factory):
    """The standby has more nodes than its slices suit."""
    both = Sites(make_module_cluster, tmp_path_factory.mktemp("sites"), nodes=7)
    load(both.source, "visits", "one", 1, 2)
    both.password = both.source.run("user add", "ana").stdout.strip()
    both.source.run("grant", "--user", "ana", "--table", "visits")
    both.follow()
    both.standby.run("user confirm")
    return both


def as_ana(sites, cluster):
    return cluster.connect(user="ana", password=sites.password)


@contextlib.contextmanager
def asking(session, sql):
    """Gives the answers and errors so far, each once and in order."""
    seen, is_over = [], threading.Event()

    def ask():
        is_last = False
        while not is_last:
            is_last = is_over.is_set()
            try:
                answer = session.execute(sql).fetchone()
            except errors.Error as error:
                answer = error
            if answer not in seen[-1:]:
                seen.append(answer)

    (asker := threading.Thread(target=ask)).start()
    try:
        wait_until(lambda: seen)
        yield seen
    finally:
        is_over.set()
        asker.join()


def test_a_refresh_fetches_what_is_new_and_switches_all_tables_at_once(sites):
    source, standby = sites.source, sites.standby
    for table in "left_side", "right_side":
        load(source, table, "first", *range(100, 300))
        source.run("grant", "--user", "ana", "--table", table)
    wait_until(lambda: source.status()["shards_to_compact"] == 0)
    sites.follow()
    sql = "SELECT (SELECT count(*) FROM left_side), count(*), shellcube.epoch() FROM right_side"
    expected = source.query(sql)
    with as_ana(sites, standby) as session, asking(session, sql) as seen:
        for night in range(3):
            for table in "left_side", "right_side":
                load(source, table, f"night {night}", 300 + night)
            wait_until(lambda: source.status()["shards_to_compact"] == 0)
            copied, fetched = sites.follow()
            assert 0 < fetched <= 2 * copied  # The tables' files are alike, so a backup keeps one.
            expected += source.query(sql)
        assert sites.follow() == (0, 0)
    assert seen == expected
    standby.wait_until_healthy()
    status = standby.status()
    assert status["standby"]["backup_epoch"] == expected[-1][2]
    assert status["slices_to_split"] == 0
    assert source.status()["standby"] is None
    wait_until(lambda: standby.run("status", "--check", check=False).returncode == 0)


def test_a_standby_takes_no_change_of_its_own(sites):
    standby = sites.standby
    (schema := standby.folder / "own.toml").write_text(SCHEMA.format("own"))
    before = standby.status()["epoch"], standby.run("user list").stdout
    for command in [
        ("load", "--table", "visits", "--batch", "own", facts(standby, 9)),
        ("withdraw", "--table", "visits", 1),
        ("retract", "--table", "visits", "--batch", "one"),
        ("drop", "--table", "visits"),
        ("create", schema),
        ("release create", "own"),
        ("user add", "own"),
        ("revoke", "--user", "ana", "--table", "visits"),
        sites.restore,
    ]:
        assert "is a standby" in standby.refusal(*command), command
    with as_ana(sites, standby) as session:
        for sql in "CREATE TABLE own AS TABLE visits", "CREATE VIEW own AS SELECT 1":
            with pytest.raises(errors.ReadOnlySqlTransaction, match="is a standby"):
                session.execute(sql)
        session.execute("CREATE TEMP TABLE own AS TABLE visits")
    assert (standby.status()["epoch"], standby.run("user list").stdout) == before
    assert "is no standby" in sites.source.refusal("promote")
    assert "may have changes of its own" in sites.source.refusal(*sites.refresh)


def test_schemas_rights_and_analysts_work_follow(sites):
    source, standby = sites.source, sites.standby
    questions = [f"TABLE {name} ORDER BY 1" for name in ("derived", "codes", "shown")]

    def check():
        sites.follow()
        with as_ana(sites, source) as there, as_ana(sites, standby) as here:
            for sql in questions:
                assert here.execute(sql).fetchall() == there.execute(sql).fetchall() != []
            assert on_nodes(here) == {"derived"}
        for command in "user list", "group list":
            assert standby.run(command).stdout == source.run(command).stdout
        there, here = (
            [one["name"] for one in site.status()["releases"]] for site in (source, standby)
        )
        assert here == there

    load(source, "labs", "one", 11, 12)
    load(source, "trial", "one", 13)
    source.run("grant", "--user", "ana", "--table", "labs")
    source.run("release create", "q1")
    source.run("user add", "bo")
    with as_ana(sites, source) as ana:
        ana.execute("CREATE TABLE derived AS SELECT id, n FROM labs")
        ana.execute("CREATE TABLE codes (code integer PRIMARY KEY); INSERT INTO codes VALUES (1)")
        ana.execute("CREATE VIEW shown AS SELECT id, n FROM labs")
        check()

        schema = source.folder / "labs.toml"
        schema.write_text(SCHEMA.format("labs").replace('"n integer"', '"m integer"'))
        source.run("load", "--table", "labs", "--batch", "2", "--replace", "one", facts(source, 14))
        source.run("alter", schema, "--rename", "n=m")
        drop(source, "trial")
        load(source, "trial", "one", 15)
        source.run("user remove", "bo")
        source.run("release drop", "q1")
        ana.execute("INSERT INTO derived SELECT id, m FROM labs; INSERT INTO codes VALUES (2)")
        check()
        assert standby.query("SELECT labs.m, trial.id FROM labs, trial") == [(1, 15)]

        # These make no epoch.
        epoch = standby.status()["epoch"]
        ana.execute("INSERT INTO derived SELECT id, m FROM labs; DELETE FROM codes WHERE code = 1")
        check()
        assert standby.status()["epoch"] == epoch


def test_a_withdrawal_reaches_the_standby_with_no_backup(sites):
    source, standby = sites.source, sites.standby
    load(source, "visits", "leavers", 21, 22, 23)
    with as_ana(sites, source) as ana:
        ana.execute("CREATE TABLE on_nodes AS SELECT id FROM visits")
        ana.execute(
            "CREATE TABLE on_gateway AS SELECT id FROM visits; CREATE INDEX ON on_gateway (id)"
        )
    sites.follow()

    def check(*staying):
        with as_ana(sites, standby) as ana:
            for table in "visits", "on_nodes", "on_gateway":
                found = ana.execute(f"SELECT id FROM {table} WHERE id > 20 ORDER BY 1").fetchall()
                assert found == [(one,) for one in staying], table

    source.run("withdraw", "--table", "visits", 21)
    standby.run(*sites.refresh)
    check(22, 23)
    source.run("retract", "--table", "visits", "--where", "d = 'none'")
    source.run("withdraw", "--table", "visits", 22)
    standby.run(*sites.refresh)
    check(23)
    wait_until(lambda: standby.status()["purged"], 180)

    [notice] = sites.folder.glob("withdrawals/*")
    notice.write_bytes(notice.read_bytes()[:-1])
    assert f"{notice} is damaged" in standby.refusal(*sites.refresh)
    notice.unlink()
    assert "lacks a withdrawal" in standby.refusal(*sites.refresh)
    check(23)
    source.run("withdraw", "--table", "visits", 22)
    sites.follow()
    assert not list(sites.folder.glob("withdrawals/*"))
    check(23)


def test_a_folder_that_was_away_and_the_standbys_own_are_told(sites, tmp_path):
    source, standby = sites.source, sites.standby
    load(source, "visits", "away", 31)
    sites.follow()
    standby.run("backup", "--to", tmp_path / "own")
    away, withdraw = sites.folder.rename(tmp_path / "away"), ("withdraw", "--table", "visits", 31)
    for _ in range(2):
        assert "was not told" in source.refusal(*withdraw)
    assert f"the backup in {sites.folder} lacks a withdrawal" in source.run("status").stdout
    away.rename(sites.folder)
    assert "not told" not in source.run(*withdraw).stderr
    assert source.status()["untold_backups"] == []
    standby.run(*sites.refresh)
    assert 31 not in people(standby, "visits")
    assert len(list(tmp_path.glob("own/withdrawals/*"))) == 1
    standby.run("backup", "--forget", "--to", tmp_path / "own")


def test_an_earlier_copy_of_the_folder_is_refused(sites, tmp_path):
    shutil.copytree(sites.folder, tmp_path / "old")
    load(sites.source, "visits", "later", 5)
    sites.follow()
    old = [tmp_path / "old" if word == sites.folder else word for word in sites.refresh]
    assert "did not come of" in sites.standby.refusal(*old)
    assert 5 in people(sites.standby, "visits")


STEPS = ["restore.stored", "commit.before_catalog", "commit.publish", "restore.committed"]


@pytest.mark.parametrize("step", STEPS)
def test_the_command_and_two_nodes_die_at_each_step(sites, step):
    source, standby = sites.source, sites.standby
    sql = "SELECT count(*) FROM visits"
    sites.follow()
    expected = source.query(sql)
    load(source, "visits", step, *range(1000 + STEPS.index(step), 1050))
    expected += source.query(sql)
    source.run(*sites.backup)
    standby.wait_until_healthy()
    with as_ana(sites, standby) as session, asking(session, sql) as seen:
        with point(step, when=lambda pid: "--refresh" in command_of(pid)) as reaching:
            running = standby.spawn(*sites.refresh)
            reaching.reached().kill()
        running.communicate()
        standby.kill("node-1", "node-2")
        standby.run(*sites.refresh)
    assert seen == expected
    standby.up()


def test_upkeep_that_began_before_a_refresh_does_not_commit(sites):
    source, standby = sites.source, sites.standby
    load(source, "visits", "purged", *range(2000, 2100))
    sites.follow()
    controllers = {one["pid"] for one in standby.status()["controllers"]}
    source.run("withdraw", "--table", "visits", 2000)
    with point("purge.began", when=controllers.__contains__) as built:
        standby.run(*sites.refresh)
        built.reached()
        load(source, "visits", "after", *range(2001, 2100))
        sites.follow()
    wait_until(lambda: standby.status()["purged"], 180)
    assert "refreshed meanwhile" in "".join(standby.log(f"controller-{n}") for n in range(3))
    for sql in "SELECT id FROM visits ORDER BY 1", "SELECT d, count(*) FROM visits GROUP BY 1":
        assert standby.query(sql) == source.query(sql)


def test_a_standby_takes_over_from_a_lost_site(make_cluster, tmp_path):
    sites = Sites(make_cluster, tmp_path)
    source, standby = sites.source, sites.standby
    load(source, "visits", "monday", 1, 2, 3)
    source.run(*sites.backup)
    standby.run(*sites.restore)  # One that has only restored can become a standby.
    load(source, "visits", "tuesday", 4)
    sites.follow()
    load(source, "visits", "wednesday", 5)
    with point("backup.copied") as copied:
        backup = source.spawn(*sites.backup)
        held = copied.reached(backup.pid)
        with point("withdraw.before_notice") as telling:
            withdrawal = source.spawn("withdraw", "--table", "visits", 2)
            telling.reached().kill()
        source.run("withdraw", "--table", "visits", 2)
        standby.run(*sites.refresh)  # The backup doesn't hold it up.
        assert people(standby, "visits") == [1, 3, 4]
        status = source.status()
        roles = "nodes", "gateways", "controllers", "catalog"
        source.kill(*(member["name"] for role in roles for member in status[role]))
        held.kill()
    backup.communicate()
    withdrawal.communicate()

    standby.run(*sites.refresh)
    for _ in range(2):
        assert "promoted" in standby.run("promote").stdout
    assert people(standby, "visits") == [1, 3, 4]
    assert "has been promoted" in standby.refusal(*sites.refresh)
    for batch, ids in ("tuesday", [4]), ("wednesday", [5]):
        load(standby, "visits", batch, *ids)
    assert "withdrawn" in standby.refusal(
        "load", "--table", "visits", "--batch", "x", facts(standby, 2)
    )
    assert people(standby, "visits") == [1, 3, 4, 5]

    # The old site comes back as the new one's standby.
    source.up()
    drop(source, "visits")
    for night in 6, 7:
        load(standby, "visits", f"night {night}", night)
        standby.run("backup", "--to", tmp_path / "back")
        source.run("restore", "--from", tmp_path / "back", "--refresh")
    assert people(source, "visits") == [1, 3, 4, 5, 6, 7]


def test_a_first_backup_learns_of_a_withdrawal_made_meanwhile(make_cluster, tmp_path):
    source, target = (make_cluster(nodes=3, disks=1) for _ in range(2))
    load(source, "visits", "one", 1, 2, 3)
    source.run("backup", "--to", tmp_path / "gone")
    shutil.rmtree(tmp_path / "gone")
    with point("backup.copied") as copied:
        backup = source.spawn("backup", "--to", tmp_path / "new")
        copied.reached(backup.pid)
        assert "was not told" in source.refusal("withdraw", "--table", "visits", 2)
    assert backup.wait() == 0, backup.communicate()
    backup.communicate()
    target.run("restore", "--from", tmp_path / "new")
    assert people(target, "visits") == [1, 3]
    assert source.status()["untold_backups"] == [str(tmp_path / "gone")]
    source.run("backup", "--forget", "--to", tmp_path / "gone")
    assert source.status()["untold_backups"] == []
    assert "not told" not in source.run("withdraw", "--table", "visits", 3).stderr

    load(target, "labs", "own", 7)
    told = target.refusal("restore", "--from", tmp_path / "new", "--refresh")
    assert "may have changes of its own" in told
