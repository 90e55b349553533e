"""A restore gives an epoch less the withdrawn and dropped columns, and says what it undoes."""

import json
import shutil

import psycopg
import pytest

from analysts import add_analyst
from harness import LATEST, wait_until
from needs import each_release, needs_latest
from points import point


class Site:
    """A cluster with one table, whose levels are `site` and any others."""

    def __init__(self, cluster, folder):
        self.cluster, self.folder, self.run = cluster, folder, cluster.run
        self.entity = "pid bigint"

    def schema(self, *measures, levels=()):
        lines = ['table = "t"', f'entity = "{self.entity}"' * bool(self.entity)]
        lines += [f"measures = {json.dumps(measures)}", "[dimensions]"]
        lines += [f'd{at} = ["{one}"]' for at, one in enumerate(["site text", *levels])]
        (path := self.folder / "t.toml").write_text("\n".join(lines))
        return path

    def load(self, batch, header, rows, *options, check=True):
        path = self.folder / f"{batch}.csv"
        path.write_text("\n".join([header, *(",".join(map(str, row)) for row in rows), ""]))
        return self.run("load", "--table", "t", "--batch", batch, path, *options, check=check)

    def retract(self, condition):
        self.run("retract", "--table", "t", "--where", condition)

    def back_up(self):
        self.run("backup", "--to", self.folder / "backup")
        return "--epoch", self.cluster.query("SELECT shellcube.epoch()")[0][0]

    def restore(self, *options, check=True):
        self.run("drop", "--table", "t", check=False)
        return self.run("restore", "--from", self.folder / "backup", *options, check=check)

    def undo(self, *options):
        """Restores what is refused at first, and gives the list of what that undid."""
        refused = self.restore(*options, check=False)
        assert refused.returncode == 1 and "--as-it-was" in refused.stderr, refused.stderr
        assert self.one("SELECT to_regclass('t')") == (None,)
        told = self.restore(*options, "--as-it-was").stdout.splitlines()
        undone = [line.removeprefix("undone: ") for line in told if line.startswith("undone: ")]
        assert "; ".join(undone) in refused.stderr
        return undone

    def people(self):
        return [pid for (pid,) in self.cluster.query("SELECT pid FROM t ORDER BY 1")]

    def one(self, sql, release=""):
        with self.cluster.connect(options="-c shellcube.result_cache=off") as session:
            session.execute(f"SET shellcube.release = '{release}'")
            return session.execute(sql).fetchone()

    def await_purge(self):
        wait_until(lambda: self.cluster.status()["purged"])


@pytest.fixture(scope="module")
def clusters(make_module_cluster):
    return [make_module_cluster(nodes=3, disks=1) for _ in range(2)]


@pytest.fixture
def sites(clusters, tmp_path):
    for cluster in clusters:
        cluster.run("drop", "--table", "t", check=False)
        for (name,) in cluster.query("SELECT release FROM shellcube.releases"):
            cluster.run("release drop", name)
    return [Site(cluster, tmp_path) for cluster in clusters]


def change_columns(site):
    """Exchanges two names, and gives a third to a column of another type."""
    for measures, *options in (
        (("tmp integer", "dia integer"), "--rename", "sys=tmp", "--drop", "cost"),
        (("tmp integer", "sys integer"), "--rename", "dia=sys"),
        (("dia integer", "sys integer", "cost bigint"), "--rename", "tmp=dia"),
    ):
        site.run("alter", site.schema(*measures), *options)


def try_out_on_the_standby(source, standby):
    source.run("create", source.schema("sys integer", "dia integer", "cost integer"))
    source.load("a", "pid,site,sys,dia,cost", [(1, "x", 80, 120, 7), (2, "bad", 1, 2, 3)])
    source.back_up()
    for _ in range(3):  # So its epochs run ahead.
        standby.restore()
    for site in standby, source:
        site.retract("site = 'bad'")
        change_columns(site)


def check_refreshes(source, standby):
    source.load("b", "pid,site,sys,dia,cost", [(2, "bad", 110, 70, 12)])
    source.back_up()
    assert standby.undo() == ["facts of t were retracted where site = 'bad'"]
    for _ in range(2):  # The answer is kept.
        standby.restore()
        assert standby.one("SELECT sum(sys), sum(dia), sum(cost) FROM t") == (230, 150, 12)


def test_a_standbys_own_changes_take_nothing_that_came_later(sites):
    try_out_on_the_standby(*sites)
    check_refreshes(*sites)


@needs_latest
def test_nor_do_those_that_an_earlier_release_recorded(make_cluster, tmp_path):
    sites = [Site(make_cluster(start=False), tmp_path) for _ in range(2)]
    source, present = sites[0], sites[0].cluster.program
    for site in sites:
        site.cluster.program = LATEST / "bin/shellcube"
        site.cluster.up("--nodes", 3, "--disks", 1)
    try_out_on_the_standby(*sites)
    source.back_up()
    for site in sites:
        site.run("drop", "--table", "t")
        site.cluster.down()
        site.cluster.program = present
        site.cluster.up()

    # Only the cluster's own record tells this restore what to repeat.
    first = shutil.copytree(tmp_path / "backup", tmp_path / "first")
    max((first / "epochs").iterdir(), key=lambda path: int(path.name)).unlink()
    assert "where site = 'bad'" in source.cluster.refusal("restore", "--from", first)
    source.run("restore", "--from", first, "--as-it-was")
    assert source.one("SELECT sum(sys), sum(dia) FROM t") == (81, 122)
    assert len(source.one("TABLE t")) == 4
    source.restore()
    check_refreshes(*sites)


def test_a_drop_spares_a_column_that_another_history_declared_alike(sites):
    source, standby = sites
    source.run("create", source.schema())
    source.back_up()
    standby.restore()
    for site in sites:
        site.run("alter", site.schema("dose integer"))
    source.load("a", "pid,site,dose", [(1, "x", 5)])
    source.back_up()
    standby.run("alter", standby.schema(), "--drop", "dose")
    standby.restore()
    assert standby.one("SELECT sum(dose) FROM t") == (5,)


def test_a_release_is_not_taken_for_a_dropped_one_of_its_name(sites):
    source, standby = sites
    source.run("create", source.schema())
    source.load("a", "pid,site", [(1, "x")])
    source.run("release create", "q1")
    source.back_up()
    standby.restore()
    for _ in range(3):  # The last two most likely in one second.
        source.run("release drop", "q1")
        source.run("release create", "q1")
    source.run("retract", "--table", "t", "--batch", "a")
    source.back_up()
    for site in sites:
        site.restore()
        assert site.one("SELECT count(*) FROM t", "q1") == (1,)


def test_a_release_cannot_name_an_epoch_from_before_a_restore(make_cluster, sites, tmp_path):
    source, standby = sites[0], Site(make_cluster(nodes=3, disks=1), tmp_path)
    source.run("create", source.schema())
    source.load("a", "pid,site", [(1, "a")])
    first = source.back_up()
    standby.restore()
    for batch in "bcd":
        source.load(batch, "pid,site", [(1, batch)])
    source.back_up()
    standby.restore()
    assert "can't be had again" in standby.cluster.refusal("release create", "paper", *first)


@pytest.mark.parametrize(
    ("first", "second", "leaver"),
    [("bigint", "text", "102"), ("bigint", "text", "00102"), ("text", "bigint", "00102")],
)
def test_a_withdrawal_reaches_the_table_as_it_was_with_other_ids(sites, first, second, leaver):
    source, entity, epochs = sites[0], f"{first}_{leaver}", []
    for kind in first, second:
        source.entity = f"{entity} {kind}"
        source.run("drop", "--table", "t", check=False)
        source.run("create", source.schema())
        source.load("a", f"{entity},site", [(101, "x"), (leaver if kind == "text" else 102, "x")])
        epochs.append(source.back_up())
    source.run("withdraw", "--table", "t", leaver if second == "text" else 102)
    source.back_up()
    for site in sites:
        site.restore(*epochs[0])
        assert site.cluster.query(f"SELECT {entity}::text FROM t") == [("101",)]


def test_a_standbys_own_policy_follows_its_level(make_cluster, sites, tmp_path):
    source, standby = sites[0], Site(make_cluster(nodes=3, disks=1), tmp_path)
    source.run("create", source.schema(levels=["region text", "home text"]))
    source.load(
        "a", "pid,site,region,home", [(1, "x", "north", "south"), (2, "x", "south", "north")]
    )
    source.back_up()
    standby.restore()
    connect = add_analyst(standby.cluster, "ana")
    standby.run("policy add", "north", "--user", "ana", "--table", "t", "--where", "region=north")
    for first, second, *options in (
        ("area", "home", "--rename", "region=area"),
        ("area", "region", "--rename", "home=region"),
    ):
        source.run("alter", source.schema(levels=[f"{first} text", f"{second} text"]), *options)
    source.back_up()
    for _ in range(2):
        standby.restore("--rights", "cluster")
        standby.run("grant", "--user", "ana", "--table", "t")
        with connect() as session:
            assert session.execute("SELECT pid FROM t").fetchall() == [(1,)]


@needs_latest
def test_an_earlier_releases_backups_tell_of_its_removals(make_cluster, tmp_path):
    site = Site(make_cluster(start=False), tmp_path)
    present, site.cluster.program = site.cluster.program, LATEST / "bin/shellcube"
    site.cluster.up("--nodes", 3, "--disks", 1)
    site.run("create", site.schema())
    site.load("a", "pid,site", [(1, "x"), (2, "x"), (3, "y")])
    first = site.back_up()
    site.load("b", "pid,site", [(1, "x")], "--replace-by", "site")
    site.retract("site = 'y'")
    site.back_up()
    site.run("alter", site.schema(levels=["arm text"]))
    site.load("c", "pid,site,arm", [(4, "x", "one")])
    site.retract("arm = 'one'")
    site.run("drop", "--table", "t")
    site.cluster.down()
    site.cluster.program = present
    site.cluster.up()
    assert "batch b corrected facts of t" in site.undo(*first)
    assert site.people() == [1, 2, 3]


def begin_in_the_latest_release(make_cluster, folder):
    """Gives the site, and a function that upgrades it."""
    site = Site(make_cluster(start=False), folder)
    present, site.cluster.program = site.cluster.program, LATEST / "bin/shellcube"
    site.cluster.up("--nodes", 3, "--disks", 1)

    def upgrade():
        site.cluster.down()
        site.cluster.program = present
        site.cluster.up()

    return site, upgrade


@needs_latest
def test_an_earlier_releases_condition_spares_later_loads(make_cluster, tmp_path):
    source, _ = begin_in_the_latest_release(make_cluster, tmp_path)
    source.run("create", source.schema())
    source.load("a", "pid,site", [(1, "bad"), (2, "x")])
    first = source.back_up()
    for batch in "bcdef":  # So the condition's epoch is above those of the later loads.
        source.load(batch, "pid,site", [(3, batch)])
    source.retract("site = 'bad'")
    source.back_up()
    source.cluster.down()
    site, upgrade = begin_in_the_latest_release(make_cluster, tmp_path)
    site.restore(*first)
    shutil.rmtree(tmp_path / "backup")
    site.back_up()
    loads = [(f"night{pid}", "pid,site", [(pid, "bad")]) for pid in (4, 5)]
    site.load(*loads[0])
    upgrade()
    site.load(*loads[1])
    site.restore()  # That release has repeated the condition, so nothing is undone.
    for load in loads:
        site.load(*load)
    assert site.one("SELECT array_agg(pid ORDER BY pid) FROM t") == ([2, 4, 5],)


@needs_latest
def test_an_upgraded_standby_is_refreshed_after_a_tested_level_goes(make_cluster, tmp_path):
    pairs = [begin_in_the_latest_release(make_cluster, tmp_path) for _ in range(2)]
    (source, _), (standby, _) = pairs
    source.run("create", source.schema(levels=["arm text"]))
    source.load("a", "pid,site,arm", [(1, "x", "bad"), (2, "x", "good")])
    source.back_up()
    standby.restore()
    for site in source, standby:
        site.retract("arm = 'bad'")
    source.back_up()
    standby.restore()
    for _, upgrade in pairs:
        upgrade()
    source.run("alter", source.schema(), "--drop", "arm")
    source.back_up()
    standby.restore("--as-it-was")
    assert standby.cluster.query("TABLE t") == [(2, "x")]


@pytest.mark.parametrize(("kind", "loads_again"), [("integer", False), ("text", True)])
def test_a_drop_spares_another_column_that_once_had_its_name(sites, kind, loads_again):
    site = sites[0]
    site.run("create", site.schema())
    first = site.back_up()
    site.run("alter", site.schema(levels=["code text"]))
    site.run("alter", site.schema(levels=["icd text"]), "--rename", "code=icd")
    batch = "b", "pid,site,icd", [(1, "x", "E11")]
    site.load(*batch)
    second = site.back_up()
    site.restore(*first)
    site.run("alter", site.schema(levels=["icd text"]))
    if loads_again:
        site.load(*batch)
    site.run("alter", site.schema(levels=["icd text", f"code {kind}"]))
    site.run("alter", site.schema(levels=["icd text"]), "--drop", "code")
    site.restore(*second, "--as-it-was")
    assert site.cluster.query("TABLE t") == [(1, "x", "E11")]


@pytest.mark.parametrize("kind", ["bigint", "text"])
def test_only_withdrawals_and_drops_outlast_an_undo(sites, kind):
    source, name = sites[0], f"undo_{kind}"
    source.entity, header = f"{name} {kind}", f"{name},site,visit,dose,nhs"
    source.run("create", source.schema("visit integer", "dose integer", "nhs integer"))
    source.load("a", header, [(n % 500, f"s{n % 7}", n, 1, n) for n in range(3000)])
    source.load("b", header, [(500, "s0", 0, 1, 0)])
    source.run("release create", "paper")
    first = source.back_up()
    source.load("fix", header, [(n, "new", n, 0, 0) for n in range(99)], "--replace-by", "visit")
    source.run("retract", "--table", "t", "--batch", "b")
    source.retract("site = 's3'")
    source.run("release drop", "paper")
    source.run("withdraw", "--table", "t", 7)
    changes = "--drop", "nhs", "--rename", "dose=mg"
    source.run("alter", source.schema("visit integer", "mg integer"), *changes)
    source.back_up()
    for site in sites:
        assert sorted(site.undo(*first)) == [
            "batch b of t was retracted",
            "batch fix corrected facts of t",
            "facts of t were retracted where site = 's3'",
        ]
        for _ in range(2):
            sql = f"SELECT count(*), sum(dose), count(*) FILTER (WHERE {name}::text = '7') FROM t"
            assert site.one(sql) == (2995, 2995, 0)
            assert len(site.one("TABLE t")) == 4
            site.await_purge()


def test_an_undo_is_asked_for_once_and_a_new_retraction_again(sites):
    source, standby = sites
    source.run("create", source.schema())
    source.load("a", "pid,site", [(1, "x")])
    first = source.back_up()
    retract = "retract", "--table", "t", "--batch", "a"
    source.run(*retract)
    source.back_up()
    standby.restore()
    assert source.undo(*first) == ["batch a of t was retracted"]
    source.back_up()
    for site in sites:
        site.restore()
        assert site.people() == [1]
    for site in sites:
        site.run(*retract)
        assert site.undo() == ["batch a of t was retracted"]


def test_a_retraction_of_later_batches_is_told_of_and_remembered(sites):
    source = sites[0]
    source.run("create", source.schema())
    source.load("a", "pid,site", [(1, "x")])
    first = source.back_up()
    source.load("b", "pid,site", [(2, "y"), (3, "z")])
    second = source.back_up()
    source.retract("site = 'y'")
    source.load("fix", "pid,site", [(3, "z")], "--replace-by", "site")
    assert "where site = 'y'. Repeat that if" in source.restore(*first).stderr
    assert source.people() == [1]
    assert len(source.undo(*second)) == 2
    assert source.people() == [1, 2, 3]


def test_the_drop_of_a_column_that_was_added_anew_is_not_undone_unasked(sites):
    site = sites[0]
    site.run("create", site.schema())
    first = site.back_up()
    site.run("alter", site.schema("nhs integer"))
    site.load("b", "pid,site,nhs", [(2, "x", 999)])
    second = site.back_up()
    site.restore(*first)
    site.run("alter", site.schema("nhs integer"))
    site.run("alter", site.schema(), "--drop", "nhs")
    assert site.undo(*second) == ["column nhs of t was added anew and dropped"]


@pytest.mark.parametrize("rights", ["backup", "cluster"])
def test_a_later_policy_tests_no_other_column_of_its_levels_name(make_cluster, tmp_path, rights):
    site = Site(make_cluster(nodes=3, disks=1), tmp_path)
    site.run("create", site.schema(levels=["region text"]))
    site.load("a", "pid,site,region", [(1, "x", "north"), (2, "x", "south")])
    first = site.back_up()
    site.run("alter", site.schema(levels=["born text"]), "--rename", "region=born")
    site.run("alter", site.schema(levels=["born text", "region text"]))
    site.load("b", "pid,site,born,region", [(3, "x", "south", "north")])
    readers = {}
    for user, level in ("ana", "region"), ("bo", "born"):
        readers[user] = add_analyst(site.cluster, user)
        site.run("policy add", "p", "--user", user, "--table", "t", "--where", f"{level}=north")
    site.back_up()
    site.restore(*first, "--rights", rights)
    for user in readers:
        site.run("grant", "--user", user, "--table", "t")
    with readers["bo"]() as session:
        assert session.execute("SELECT pid, region FROM t").fetchall() == [(1, "north")]
    with readers["ana"]() as session, pytest.raises(psycopg.Error, match="level that is not there"):
        session.execute("SELECT pid FROM t")


@pytest.mark.parametrize("step", ["restore.stored", "restore.committed"])
@pytest.mark.parametrize("fault", ["kill", "fail"])
def test_an_interrupted_undo_is_all_or_nothing(sites, step, fault):
    source, target = sites
    source.entity = f"{(name := f'{fault}_{step[8:]}')} bigint"
    source.run("create", source.schema())
    source.load("a", f"{name},site", [(1, "x"), (2, "y"), (4, "y")])
    first = source.back_up()
    source.retract("site = 'x'")
    source.run("withdraw", "--table", "t", 2)
    source.back_up()
    command = "restore", "--from", source.folder / "backup", *first
    with point(step) as reaching, target.cluster.spawn(*command, "--as-it-was") as restore:
        getattr(reaching.reached(restore.pid), fault)()
        restore.communicate()
    assert restore.returncode != 0
    if step == "restore.stored":
        assert "--as-it-was" in target.cluster.refusal(*command)
    told = target.run(*command, "--as-it-was").stderr
    assert ("restored this backup already" in told) == (step == "restore.committed")
    assert target.one(f"SELECT count(*), sum({name}) FROM t") == (2, 5)


@each_release
def test_every_releases_backup_is_restored_as_it_was(make_cluster, tmp_path, release):
    source = Site(make_cluster(start=False), tmp_path)
    source.cluster.program = release / "bin/shellcube"
    source.cluster.up("--nodes", 3, "--disks", 1)
    source.run("create", source.schema())
    source.load("a", "pid,site", [(1, "x"), (2, "x")])
    source.load("b", "pid,site", [(3, "x")])
    first = source.back_up()
    source.run("withdraw", "--table", "t", 2)
    source.run("retract", "--table", "t", "--batch", "b")
    source.back_up()
    source.cluster.down()
    target = Site(make_cluster(nodes=3, disks=1), tmp_path)
    target.restore()
    assert target.people() == [1]
    assert target.undo(*first) == ["batch b of t was retracted"]
    assert target.people() == [1, 3]
