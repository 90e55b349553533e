"""A restore repeats a removal on the facts and columns that it took, whatever has their names."""

import json
import shutil

import pytest

from analysts import add_analyst
from harness import LATEST, wait_until
from needs import needs_latest

OMIT, BRING_BACK = (("--corrected-facts", choice) for choice in ("omit", "restore"))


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
        return "--epoch", self.one("SELECT shellcube.epoch()")[0]

    def restore(self, *options, check=True):
        self.run("drop", "--table", "t", check=False)
        return self.run("restore", "--from", self.folder / "backup", *options, check=check)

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
    for _ in range(2):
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
    source.run("restore", "--from", first)
    assert source.cluster.query("SELECT pid, site, dia, sys FROM t") == [(1, "x", 80, 120)]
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


def test_a_condition_spares_a_batch_that_it_never_saw(sites):
    source, standby = sites
    source.run("create", source.schema())
    source.load("seen", "pid,site", [(1, "x"), (2, "y")])
    source.back_up()
    for _ in range(2):
        standby.restore()
    source.load("unseen", "pid,site", [(3, "x")])
    source.back_up()
    standby.retract("site = 'x'")
    standby.restore()
    assert standby.one("SELECT array_agg(pid ORDER BY pid) FROM t") == ([2, 3],)


def test_a_condition_whose_level_is_gone_refuses_the_restore(sites):
    source, standby = sites
    source.run("create", source.schema(levels=["arm text"]))
    source.load("a", "pid,site,arm", [(1, "x", "one"), (2, "x", "")])
    source.back_up()
    standby.restore()
    standby.retract("arm IS NULL")
    source.run("alter", source.schema(), "--drop", "arm")
    source.back_up()
    refused = standby.restore(check=False)
    assert refused.returncode == 1 and "then named 'arm'" in refused.stderr


def test_a_repeated_load_loses_what_conditions_took_from_it(sites):
    source = sites[0]
    source.run("create", source.schema())
    source.load("a", "pid,site", [(1, "x"), (2, "y")])
    first = source.back_up()
    wider = "alter", source.schema(levels=["arm text"])
    later = "b", "pid,site,arm", [(3, "x", "one"), (4, "y", "two"), (5, "y", "one")]
    source.run(*wider)
    source.load(*later)
    source.retract("site = 'x'")
    source.retract("arm = 'two'")
    source.back_up()
    for site in sites:
        site.restore(*first)
        assert "Add that level first" in site.load(*later, "--skip-unknown", check=False).stderr
        site.run(*wider)
        assert "where arm = 'two' are retracted" in site.load(*later).stderr
        site.load("c", "pid,site,arm", [(6, "x", "two")])
        for _ in range(2):
            assert site.one("SELECT array_agg(pid ORDER BY pid) FROM t") == ([2, 5, 6],)
            assert site.one("SELECT count(*) FROM t") == (3,)
            site.await_purge()


@pytest.mark.parametrize("entity", ["pid bigint", "pid text", ""])
def test_corrected_facts_stay_gone(sites, entity):
    source, target = sites
    source.entity = entity
    header = "pid,site,visit,dose"
    source.run(
        "create", source.schema("visit integer", "dose integer", *["pid bigint"] * (not entity))
    )
    source.load("a", header, [(n % 500, f"s{n % 7}", n, 1) for n in range(3000)])
    source.run("release create", "paper")
    first = source.back_up()
    source.load(
        "b", header, [(n % 500, "new", n, 0) for n in range(0, 3000, 3)], "--replace-by", "visit"
    )
    source.load("c", header, [(1, "s1", 1, 0)], "--replace-by", "site,visit")
    source.run("retract", "--table", "t", "--batch", "c")
    source.back_up()
    left = [n for n in range(2, 3000) if n % 3]
    assert "that batch b corrected" in target.restore(*first).stdout
    for _ in range(2):
        assert target.one("SELECT count(*), sum(visit) FROM t") == (len(left), sum(left))
        assert target.one("SELECT sum(dose) FROM t", "paper") == (3000,)
        target.await_purge()
    target.restore(*first, *BRING_BACK)
    assert target.one("SELECT sum(dose) FROM t") == (3000,)


def test_corrected_facts_that_no_backup_names_come_back_only_by_choice(sites):
    site = sites[0]
    site.run("create", site.schema("dose integer"))
    site.load("a", "pid,site,dose", [(1, "x", 5)])
    site.back_up()
    site.load("b", "pid,site,dose", [(2, "x", 5)])
    site.load("of_b", "pid,site,dose", [(2, "x", 6)], "--replace-by", "site")
    site.restore()
    site.load("of_a", "pid,site,dose", [(1, "x", 6)], "--replace-by", "site")
    refused = site.restore(check=False)
    assert refused.returncode == 1 and "batch of_a has corrected" in refused.stderr
    site.restore(*BRING_BACK)
    assert site.one("SELECT sum(dose) FROM t") == (5,)


@pytest.mark.parametrize("condition", ["arm IS NULL", "site = 'hull'"])
def test_a_condition_spares_the_facts_that_had_been_corrected(sites, condition):
    source, target = sites
    source.run("create", source.schema("visit integer", "dose integer"))
    source.load("a", "pid,site,visit,dose", [(n, "hull", 1, 5) for n in range(1000)])
    first = source.back_up()
    source.run("alter", source.schema("visit integer", "dose integer", levels=["arm text"]))
    spoilt = [(n, "york", 1, 0, "x") for n in range(998)]
    source.load("b", "pid,site,visit,dose,arm", spoilt, "--replace-by", "visit")
    source.retract(condition)
    source.back_up()
    refused = target.restore(*first, check=False)
    assert refused.returncode == 1 and "fill in the new column arm" in refused.stderr
    target.restore(*first, *BRING_BACK)
    for _ in range(2):
        assert target.one("SELECT count(*), sum(dose), max(pid) FROM t") == (998, 4990, 997)
        target.await_purge()
    target.restore(*first, *OMIT)
    assert target.one("SELECT count(*) FROM t") == (0,)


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


def test_a_condition_that_was_accepted_can_be_repeated(sites):
    source, target = sites
    source.run("create", source.schema())
    source.load("a", "pid,site", [(n, f"S{n:05}") for n in range(60_000)])
    first = source.back_up()
    for count in 6000, 12_000:
        source.await_purge()
        source.retract(f"site IN {tuple(f'S{4 * n:05}' for n in range(count))}")
    source.back_up()
    target.restore(*first)
    assert target.one("SELECT count(*) FROM t") == (48_000,)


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
    site.restore(*first)
    assert site.cluster.query("SELECT pid FROM t") == [(2,)]


def test_a_repeated_load_fills_no_other_column(sites):
    source, target = sites
    source.run("create", source.schema("sys integer", "dia integer", "cost integer"))
    first = source.back_up()
    batch = "a", "pid,site,sys,dia,cost", [(1, "x", 80, 120, 7)]
    source.load(*batch)
    change_columns(source)
    source.back_up()
    target.restore(*first)
    refused = target.load(*batch, "--skip-unknown", check=False)
    assert refused.returncode == 1 and "'sys' was another column" in refused.stderr


@pytest.mark.parametrize(("place", "loads_again"), [(0, False), (1, True)])
def test_changes_of_a_column_that_was_added_again_reach_the_first(sites, place, loads_again):
    source, site = sites[0], sites[place]
    source.run("create", source.schema())
    source.load("a", "pid,site", [(1, "x")])
    first = source.back_up()
    batch = "b", "pid,site,nhs,kg", [(2, "x", 999, 70)]
    source.run("alter", source.schema("nhs integer", "kg integer"))
    source.load(*batch)
    second = source.back_up()
    site.restore(*first)
    site.run("alter", site.schema("nhs integer", "kg integer"))
    if loads_again:
        site.load(*batch)
    site.run("alter", site.schema("mass integer"), "--drop", "nhs", "--rename", "kg=mass")
    for _ in range(2):
        site.restore(*second)
        assert site.one("SELECT * FROM t WHERE pid = 2") == (2, "x", 70)
        assert site.one("SELECT sum(mass) FROM t") == (70,)


def test_filling_in_a_column_that_was_then_dropped_needs_a_choice(sites):
    site = sites[0]
    site.run("create", site.schema())
    site.load("a", "pid,site", [(1, "x")])
    first = site.back_up()
    site.run("alter", site.schema("arm integer"))
    site.load("fill", "pid,site,arm", [(1, "x", 2)], "--replace-by", "site")
    site.run("alter", site.schema(), "--drop", "arm")
    site.back_up()
    assert "fill in the new column arm" in site.restore(*first, check=False).stderr
    site.restore(*first, *BRING_BACK)
    assert site.cluster.query("TABLE t") == [(1, "x")]


def test_a_replaced_correction_takes_its_facts_from_a_repeated_load(sites):
    site, header = sites[0], "pid,site,kg"
    site.run("create", site.schema("kg integer"))
    site.load("a", header, [(1, "x", 1)])
    first = site.back_up()
    batch, better = ("b", header, [(2, "x", 700), (3, "x", 3)]), ("better", header, [(2, "x", 70)])
    fix = "fix", header, [(2, "x", 7), (4, "x", 4)], "--replace-by", "site"
    for load in batch, fix, (*better, "--replace", "fix"):
        site.load(*load)
    site.back_up()
    site.restore(*first)
    assert "another batch name" in site.load("fix", header, [(5, "x", 5)], check=False).stderr
    assert "batch fix corrected it" in site.load(*batch).stderr
    mended = site.load("fix", header, [(2, "x", 8), (5, "x", 5)], *fix[3:], check=False)
    assert "another batch name" in mended.stderr
    site.load(*fix)
    assert "without --replace" in site.load(*better, "--replace", "fix", check=False).stderr
    site.load(*better)
    for _ in range(2):
        assert site.one("SELECT count(*), sum(kg) FROM t") == (3, 74)
        site.await_purge()


def test_a_load_can_be_repeated_though_its_tested_level_took_anothers_name(sites):
    site = sites[0]
    site.run("create", site.schema(levels=["arm text"]))
    first = site.back_up()
    site.run("alter", site.schema(levels=["was text"]), "--rename", "arm=was")
    wider = "alter", site.schema(levels=["was text", "arm text"])
    batch = "b", "pid,site,was,arm", [(1, "x", "good", "bad"), (2, "x", "bad", "good")]
    site.run(*wider)
    site.load(*batch)
    site.retract("arm = 'bad'")
    site.restore(*first)
    assert site.load(*batch, "--skip-unknown", check=False).returncode == 1
    site.run(*wider)
    site.load(*batch)
    assert site.cluster.query("SELECT pid FROM t") == [(2,)]


def test_a_load_can_be_repeated_though_its_tested_level_was_dropped(sites):
    site = sites[0]
    site.run("create", site.schema(levels=["arm text"]))
    first = site.back_up()
    batch = "b", "pid,site,arm", [(1, "x", "bad"), (2, "x", "good")], "--skip-unknown"
    site.load(*batch)
    site.retract("arm = 'bad'")
    site.run("alter", site.schema(), "--drop", "arm")
    site.restore(*first)
    assert "Add that level first" in site.load(*batch, check=False).stderr
    site.run("alter", site.schema(levels=["arm text"]))
    assert "Drop it again" in site.load(*batch).stderr
    assert site.cluster.query("SELECT pid FROM t") == [(2,)]


def test_a_correction_that_was_undone_bars_no_later_restore(sites):
    site = sites[0]
    site.run("create", site.schema("kg integer"))
    site.load("a", "pid,site,kg", [(1, "x", 1), (2, "x", 2)])
    first = site.back_up()
    fix = "fix", "pid,site,kg", [(1, "x", 10)], "--replace-by", "site"
    site.load(*fix)
    site.restore(*BRING_BACK)
    for _ in range(2):
        assert "brought back the facts of t that batch fix" in site.restore().stdout
        assert site.one("SELECT sum(kg) FROM t") == (3,)
    site.load(*fix)
    assert "no later backup" in site.restore(check=False).stderr
    site.restore(*BRING_BACK)
    site.load(*fix)
    site.back_up()
    site.restore(*first)
    assert site.one("SELECT sum(kg) FROM t") == (2,)


def test_a_correction_that_spared_a_repeated_load_can_be_repeated(sites):
    site, header = sites[0], "pid,site,kg"
    site.run("create", site.schema("kg integer"))
    site.load("a", header, [(1, "x", 1), (2, "x", 2)])
    first = site.back_up()
    site.load("b", header, [(3, "y", 4)])
    second = site.back_up()
    site.restore(*first)
    site.load("b", header, [(3, "y", 4)])
    site.load("of_a", header, [(1, "x", 10)], "--replace-by", "site")
    site.back_up()
    sites[1].restore(*second)
    assert sites[1].one("SELECT sum(kg) FROM t") == (6,)
    site.load("of_b", header, [(3, "y", 10)], "--replace-by", "site")
    site.back_up()
    assert "no later backup" in site.restore(*second, check=False).stderr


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
    site.restore()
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
    standby.restore()
    assert standby.cluster.query("TABLE t") == [(2, "x")]


@pytest.mark.parametrize("condition", ["site = 'hull'", "arm IS NULL"])
def test_a_condition_takes_corrected_facts_that_no_backup_names_only_by_choice(sites, condition):
    site = sites[0]
    site.run("create", site.schema("visit integer"))
    site.load("spared", "pid,site,visit", [(3, "bad", 1)])
    site.load("a", "pid,site,visit", [(1, "hull", 1), (2, "hull", 1)])
    site.back_up()
    site.run("alter", site.schema("visit integer", levels=["arm text"]))
    site.load("b", "pid,site,visit,arm", [(1, "york", 1, "x")], "--replace-by", "visit")
    site.retract("site = 'bad'")
    site.retract(condition)
    refused = site.restore(*BRING_BACK, check=False)
    assert refused.returncode == 1 and f"where {condition}, and no backup says" in refused.stderr
    told = site.restore(*BRING_BACK, "--doubtful-retractions", "ignore").stdout
    assert f"where {condition}; repeat that retraction" in told
    assert site.cluster.query("SELECT pid FROM t ORDER BY 1") == [(1,), (2,)]
    site.restore("--doubtful-retractions", "apply")
    assert site.cluster.query("TABLE t") == []


def test_the_drop_of_a_stand_in_spares_a_later_column_of_its_name(sites):
    site = sites[0]
    site.run("create", site.schema(levels=["arm text"]))
    first = site.back_up()
    batch = "b", "pid,site,arm", [(1, "x", "bad"), (2, "x", "good")]
    site.load(*batch)
    site.retract("arm = 'bad'")
    site.run("alter", site.schema(), "--drop", "arm")
    site.run("alter", site.schema(levels=["arm text"]))
    site.load("c", "pid,site,arm", [(3, "x", "new")])
    site.back_up()
    site.restore(*first)
    site.run("alter", site.schema(levels=["arm text"]))
    assert "Drop it again" in site.load(*batch).stderr
    site.run("alter", site.schema(), "--drop", "arm")
    site.restore()
    assert site.cluster.query("TABLE t ORDER BY 1") == [(2, "x", None), (3, "x", "new")]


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
    site.restore(*second)
    assert site.cluster.query("TABLE t") == [(1, "x", "E11")]


@needs_latest
def test_an_earlier_releases_load_fills_no_other_column(make_cluster, tmp_path):
    site, upgrade = begin_in_the_latest_release(make_cluster, tmp_path)
    site.run("create", site.schema("sys integer", "dia integer", "cost integer"))
    first = site.back_up()
    batch = "a", "pid,site,sys,dia,cost", [(1, "x", 80, 120, 7)]
    site.load(*batch)
    change_columns(site)
    upgrade()
    site.back_up()
    site.restore(*first)
    refused = site.load(*batch, "--skip-unknown", check=False)
    assert refused.returncode == 1 and "'sys' was another column" in refused.stderr


@pytest.mark.parametrize("change", [("--drop", "zip"), ("--rename", "zip=old")])
def test_a_repeated_load_fills_no_later_namesake_of_an_added_column(sites, change):
    site, left = sites[0], ["old text"] * (change[0] == "--rename")
    site.run("create", site.schema())
    first = site.back_up()
    site.run("alter", site.schema(levels=["zip text"]))
    batch = "b", "pid,site,zip", [(1, "x", "LS1")]
    site.load(*batch)
    site.run("alter", site.schema(levels=left), *change)
    site.run("alter", site.schema(levels=[*left, "zip text"]))
    site.restore(*first)
    site.run("alter", site.schema(levels=[*left, "zip text"]))
    refused = site.load(*batch, "--missing-null", check=False)
    assert refused.returncode == 1 and "'zip' was another column" in refused.stderr


def test_a_repeated_load_fills_no_column_that_took_a_former_name(sites):
    site = sites[0]
    site.run("create", site.schema("sys integer", "dia integer"))
    renames = "--rename", "sys=bp1", "--rename", "dia=bp2"
    site.run("alter", site.schema("bp1 integer", "bp2 integer"), *renames)
    first = site.back_up()
    batch = "a", "pid,site,sys,dia", [(1, "x", 80, 120)]
    site.load(*batch)
    renames = "--rename", "bp1=dia", "--rename", "bp2=sys"
    site.run("alter", site.schema("dia integer", "sys integer"), *renames)
    site.restore(*first)
    refused = site.load(*batch, check=False)
    assert refused.returncode == 1 and "was another column" in refused.stderr
