"""Whoever was withdrawn after a backup was made stays gone when that backup is restored."""

import shutil

import pytest

from harness import wait_until

SCHEMA = 'table = "{}"\nentity = "id {}"\nmeasures = ["n integer"]\n[dimensions]\nd = ["d text"]\n'


class Site:
    """One cluster that is backed up, with `visits` and `labs` about the same people."""

    def __init__(self, cluster, folder, entity):
        self.cluster, self.folder, self.saved = cluster, folder, folder / "backup"
        self.run, self.entity = cluster.run, entity
        for table in ("visits", "labs"):
            self.create(table)
            self.load(table, "one", "1,a,1\n2,b,20\n3,c,300\n")
        self.load("visits", "two", "1,a,4000\n2,e,50000\n")
        for user in ("ana", "bo", "leaver"):
            self.run("user add", user)
        self.grant("ana", "bo")
        self.first = self.back_up()

    def create(self, table):
        self.cluster.create(SCHEMA.format(table, self.entity))

    def load(self, table, batch, rows):
        (self.folder / "facts.csv").write_text("id,d,n\n" + rows)
        self.cluster.load(table, batch, self.folder / "facts.csv")

    def grant(self, *users):
        for user in users:
            self.run("grant", "--user", user, "--table", "visits")

    def drop(self, *tables):
        for table in tables:
            self.run("drop", "--table", table)

    def back_up(self):
        return int(self.run("backup", "--to", self.saved).stdout.split()[3].strip(":"))

    def restore_first(self, target, *options):
        """Gives the two tables' sums, which are the same before and after the purge."""
        for _ in range(2):
            target.run("restore", "--from", self.saved, "--epoch", self.first, *options)
        question = "SELECT (SELECT sum(n) FROM visits), (SELECT sum(n) FROM labs)"
        [sums] = target.query(question)
        wait_until(lambda: target.status()["purged"])
        with target.connect() as connection:
            connection.execute("SET shellcube.result_cache = off")
            assert connection.execute(question).fetchone() == sums
        return sums


@pytest.fixture
def site(make_cluster, tmp_path, request):
    return Site(make_cluster(nodes=3, disks=1), tmp_path, getattr(request, "param", "bigint"))


@pytest.fixture
def target(make_cluster):
    return make_cluster(nodes=3, disks=1)


@pytest.mark.parametrize("site", ["bigint", "text"], indirect=True)
def test_across_a_restore_that_changed_the_ids(site, target):
    site.drop("visits", "labs")
    site.run("restore", "--from", site.saved)
    site.grant("ana", "bo")
    site.run("withdraw", "--table", "visits", 2)
    site.run("retract", "--table", "visits", "--batch", "two")
    site.run("revoke", "--user", "ana", "--table", "visits")
    site.run("revoke", "--user", "bo", "--table", "visits", "--columns", "d")
    site.run("user remove", "leaver")
    site.back_up()

    told = target.refusal("restore", "--from", site.saved, "--epoch", site.first)
    assert "batch two of visits was retracted" in told
    assert site.restore_first(target, "--as-it-was") == (4301, 301)
    assert target.run("user list").stdout == "ana: nothing\nbo: visits (id, n)\n"
    again = ["--table", "visits", "--batch", "three", "--again", site.folder / "facts.csv"]
    assert "has been withdrawn" in target.refusal("load", *again)


def test_from_tables_that_no_later_backup_has(site, target):
    site.drop("labs")
    site.run("withdraw", "--table", "visits", 3)
    site.run("retract", "--table", "visits", "--batch", "two")
    site.drop("visits")
    site.create("visits")
    site.load("visits", "another study", "7,z,7\n")
    site.grant("leaver")
    site.back_up()

    told = target.refusal("restore", "--from", site.saved, "--epoch", site.first)
    assert "batch two of visits was retracted" in told
    assert site.restore_first(target, "--as-it-was") == (54021, 21)
    assert target.run("user list").stdout == "ana: nothing\nbo: nothing\nleaver: nothing\n"


def test_a_withdrawal_from_one_table_stays_in_that_table(site, target):
    site.run("withdraw", "--table", "labs", "--only", 2)
    site.back_up()
    assert site.restore_first(target) == (54321, 301)


def test_a_cluster_remembers_what_no_backup_records(site):
    site.run("withdraw", "--table", "visits", 3)
    site.run("retract", "--table", "visits", "--batch", "two")
    site.run("user remove", "leaver")
    site.drop("visits", "labs")
    assert "batch two of visits was retracted" in site.cluster.refusal(
        "restore", "--from", site.saved
    )
    assert site.restore_first(site.cluster, "--as-it-was") == (54021, 21)
    assert site.run("user list").stdout == "ana: nothing\nbo: nothing\n"


def test_a_later_backup_that_cannot_be_read_refuses_the_restore(site, target):
    site.run("withdraw", "--table", "visits", 2)
    before = set((site.saved / "files").iterdir())
    manifest = site.saved / "epochs" / str(site.back_up())
    added = set((site.saved / "files").iterdir()) - before
    sound = shutil.copytree(site.saved, site.folder / "sound")

    for damage in (
        lambda: manifest.write_bytes(manifest.read_bytes()[:-1]),
        lambda: [path.write_bytes(b"") for path in added],
        lambda: [path.unlink() for path in added],
    ):
        damage()
        told = target.refusal("restore", "--from", site.saved, "--epoch", site.first)
        assert f"up to epoch {manifest.name} is unknown" in told
        assert target.query("SELECT to_regclass('visits')") == [(None,)]
        shutil.copytree(sound, site.saved, dirs_exist_ok=True)
    assert site.restore_first(target) == (4301, 301)
