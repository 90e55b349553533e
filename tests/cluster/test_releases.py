"""Named releases, and batches that are replaced in one epoch."""

import itertools
import subprocess
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from analysts import add_analyst
from harness import wait_until

SCHEMA = """
table = "{}"
entity = "{}_id {}"
measures = ["n integer"]
[dimensions]
d = ["d text"]
"""
NUMBERS = itertools.count()


class Study:
    """A table whose values of n are different powers of ten, so a sum shows which facts count."""

    def __init__(self, cluster, entity="bigint"):
        self.cluster, self.name = cluster, f"study{next(NUMBERS)}"
        self.schema = SCHEMA.format(self.name, self.name, entity)
        cluster.create(self.schema)
        self.load("one", "1,a,1", "2,b,10")
        self.load("two", "1,a,100", "3,only,1000")

    def file(self, batch, *rows):
        path = self.cluster.folder / f"{self.name}-{batch}.csv"
        path.write_text("\n".join([f"{self.name}_id,d,n", *rows]))
        return path

    def load(self, batch, *rows, replace=None):
        options = ["--replace", replace] if replace else []
        return self.cluster.load(self.name, batch, *options, self.file(batch, *rows))

    def run(self, command, *words):
        return self.cluster.run(command, "--table", self.name, *words)

    def release(self, suffix="r", *options):
        self.cluster.run("release create", name := f"{self.name}-{suffix}", *options)
        return name

    def sums(self, *releases):
        """Checks that cubes, scans, cohorts and rows agree, on every gateway. '' is the present."""
        forms = [
            f"SELECT sum(n) FROM {self.name}",
            f"SELECT sum(s) FROM (SELECT sum(n) AS s FROM {self.name} GROUP BY d) AS g",
            f"SELECT sum(s) FROM (SELECT sum(n) AS s FROM {self.name} GROUP BY {self.name}_id) g",
            f"SELECT sum(n) FROM (SELECT * FROM {self.name} OFFSET 0) AS streamed",
        ]
        found = {release: set() for release in releases}
        for gateway in range(len(self.cluster.status()["gateways"])):
            with self.cluster.connect(gateway) as session:
                for release, form in itertools.product(releases, forms):
                    session.execute("SELECT set_config('shellcube.release', %s, false)", [release])
                    found[release].add(session.execute(form).fetchone()[0])
        assert all(len(sums) == 1 for sums in found.values()), found
        return [found[release].pop() for release in releases]

    def listed(self, release, column):
        question = f"SELECT {column} FROM shellcube.releases WHERE release = %s"
        return self.cluster.query(question, [release])[0][0]

    def rest(self):
        def rests():
            status = self.cluster.status()
            work = ("misplaced_shards", "slices_to_split", "shards_to_compact")
            return status["healthy"] and status["purged"] and not any(map(status.get, work))

        wait_until(rests, 240)


@pytest.fixture(scope="module")
def two_gateways(make_module_cluster):
    return make_module_cluster(nodes=3, disks=1, gateways=2)


@pytest.fixture
def study(two_gateways):
    return Study(two_gateways)


def test_an_analyst_reads_a_release_through_psql_on_either_gateway(study):
    cluster = study.cluster
    connect = add_analyst(cluster, "ana", study.name)
    epoch, release = cluster.status()["epoch"], study.release()
    study.load("three", "4,new,10000")
    question = f"SELECT shellcube.epoch(), sum(n), count(DISTINCT d) FROM {study.name}"
    for gateway in 0, 1:
        with connect(gateway) as session:
            address, password = session.info.dsn, session.info.password
        statements = (
            question,
            f"SET shellcube.release = '{release}'",
            question,
            "RESET ALL",
            question,
        )
        printed = subprocess.check_output(
            ["psql", "-XqAt", f"{address} password={password}", *(f"-c{s}" for s in statements)],
            text=True,
        )
        now, then = f"{epoch + 1}|11111|4", f"{epoch}|1111|3"
        assert printed.split() == [now, then, now]

    assert {"name": release, "epoch": epoch, "changed": False, "bytes": 0} in cluster.status()[
        "releases"
    ]
    assert f"{release} is epoch {epoch}, unchanged" in cluster.run("status").stdout
    study.run("revoke", "--user", "ana")
    with connect(1) as session, pytest.raises(psycopg.errors.InsufficientPrivilege):
        session.execute(f"SET shellcube.release = '{release}'; {question}")


def test_a_session_reads_only_what_it_asked_for(study):
    release, read = study.release(), f"SELECT sum(n) FROM {study.name}"
    study.load("three", "4,new,10000")
    later = Study(study.cluster)
    with study.cluster.connect(options=f"-c shellcube.release={release}") as session:
        assert session.execute(read, prepare=True).fetchone() == (1111,)
        with pytest.raises(psycopg.errors.UndefinedTable, match="after the release"):
            session.execute(f"SELECT count(*) FROM {later.name}")
        session.execute(f"BEGIN; DECLARE old CURSOR FOR {read}; SET shellcube.release = ''")
        assert session.execute(read, prepare=True).fetchone() == (11111,)
        assert session.execute("FETCH old").fetchone() == (1111,)
        session.execute(f"COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ; {read}")
        with pytest.raises(psycopg.errors.ActiveSqlTransaction):
            session.execute(f"SET shellcube.release = '{release}'; {read}")
        session.execute("ROLLBACK; SET shellcube.release = 'mistyped'")
        with pytest.raises(psycopg.errors.UndefinedObject, match=release):
            session.execute(read)


def test_a_cached_answer_belongs_to_one_release(study):
    epoch, release = study.cluster.status()["epoch"], study.release()
    study.load("three", "4,new,10000")
    assert study.sums(release) == [1111]
    with study.cluster.connect(options=f"-c shellcube.release={release}") as session:
        plan = session.execute(f"EXPLAIN ANALYZE SELECT sum(n) FROM {study.name}").fetchall()
    assert "result cache" in str(plan)
    study.cluster.run("release drop", release)
    assert study.sums(study.release("r", "--epoch", epoch - 1)) == [11]


def test_a_join_reads_each_table_as_the_release_has_it(study):
    other = f"{study.name}_labs"
    study.cluster.create(SCHEMA.format(other, study.name, "bigint"))
    study.cluster.load(other, "first", study.file("labs", "1,x,2", "3,x,3"))
    release = study.release()
    study.cluster.load(other, "later", study.file("later", "2,x,5"))
    study.load("fixed", "2,a,10000", replace="two")
    join = f"SELECT sum(a.n * b.n) FROM {study.name} a JOIN {other} b USING ({study.name}_id)"
    with study.cluster.connect(options=f"-c shellcube.release={release}") as session:
        assert session.execute(join).fetchone() == (101 * 2 + 1000 * 3,)
    assert study.cluster.query(join) == [(1 * 2 + 10010 * 5,)]


def test_a_name_means_one_epoch(study):
    cluster = study.cluster
    epoch, first = cluster.status()["epoch"], study.release()
    assert study.release() == first
    study.load("three", "4,new,10000")
    assert f"already names epoch {epoch}" in cluster.refusal("release create", first)
    earlier = study.release("earlier", "--epoch", epoch - 1)
    assert study.sums(earlier, first, "") == [11, 1111, 11111]
    assert "only at epoch" in cluster.refusal("release create", "x", "--epoch", epoch + 2)
    assert "can't be a release's name" in cluster.refusal("release create", "it's")
    study.run("retract", "--batch", "three")
    assert "can't be had again" in cluster.refusal("release create", "x", "--epoch", epoch)
    assert study.listed(first, "bytes") == 0
    cluster.run("release drop", earlier)
    assert "there is no release" in cluster.refusal("release drop", earlier)


def test_a_batch_is_replaced_in_one_epoch(study):
    cluster, before = study.cluster, study.cluster.status()["epoch"]
    read, seen = f"SELECT shellcube.epoch(), sum(n) FROM {study.name}", set()
    with ThreadPoolExecutor() as pool, cluster.connect(1) as session:
        replacing = pool.submit(study.load, "fixed", "1,a,200", "5,e,2000", replace="two")
        while not replacing.done():
            seen.add(session.execute(read).fetchone())
    assert replacing.result() == before + 1
    assert seen <= {(before, 1111), (before + 1, 2211)}
    assert study.load("fixed", "1,a,200", "5,e,2000", replace="two") == before + 1
    assert study.sums("") == [2211]

    def refusal(batch, replaced, row="6,f,3"):
        words = "--table", study.name, "--batch", batch, "--replace", replaced
        return cluster.refusal("load", *words, study.file(batch, row))

    assert "already replaced by 'fixed'" in refusal("again", "two")
    assert "has no batch" in refusal("again", "mistyped")
    assert "can't replace itself" in refusal("fixed", "fixed")
    assert "did not replace" in refusal("one", "fixed", "1,a,1\n2,b,10")
    assert "seven" in refusal("again", "fixed", "6,f,seven")
    assert cluster.status()["epoch"] == before + 1
    # The files of the batch that goes may be among the new ones.
    files = study.file("one", "1,a,1", "2,b,10"), study.file("more", "6,f,30000")
    study.run("load", "--batch", "more", "--replace", "one", "--dry-run", *files)
    study.run("load", "--batch", "more", "--replace", "one", *files)
    assert study.sums("") == [32211]


@pytest.mark.parametrize("entity", ["bigint", "text"])
def test_only_a_withdrawal_or_a_drop_changes_a_release(two_gateways, entity):
    study = Study(two_gateways, entity)
    first = study.release("first")
    study.load("three", "4,d,10000")
    study.load("fixed", "1,a,200", replace="two")
    # Participant 3 left the table with batch two, and comes back under another number.
    study.load("four", "3,c,300000")
    second = study.release("second")
    assert first in study.run("retract", "--batch", "one").stderr
    third = study.release("third")
    (path := two_gateways.folder / "wider.toml").write_text(study.schema + 'e = ["e text"]')
    two_gateways.run("alter", path)
    releases = first, second, third, ""
    assert study.sums(*releases) == [1111, 310211, 310200, 310200]
    with two_gateways.connect(options=f"-c shellcube.release={first}") as session:
        by_label = f"SELECT d, count(e) FROM {study.name} GROUP BY 1 ORDER BY 1"
        assert session.execute(by_label).fetchall() == [("a", 0), ("b", 0), ("only", 0)]
    assert [study.listed(one, "changed") for one in releases[:3]] == [False] * 3
    assert study.listed(first, "bytes") > 0
    tables = two_gateways.query(
        "SELECT table_name FROM shellcube.tables UNION SELECT relname FROM pg_class"
    )
    assert not [name for (name,) in tables if "@" in name]

    study.run("withdraw", 3)
    assert study.sums(*releases) == [111, 10211, 10200, 10200]
    epoch = two_gateways.status()["epoch"]
    assert [study.listed(one, "changed_at_epoch") for one in releases[:3]] == [epoch] * 3
    study.run("drop")
    assert [study.listed(one, "changed_at_epoch") for one in releases[:3]] == [epoch + 1] * 3
    assert study.listed(first, "bytes") == 0


def holds(cluster, label):
    def has(path):
        try:
            return label.encode() in path.read_bytes()
        except FileNotFoundError:
            return False

    return any(map(has, cluster.folder.glob("data/**/files-v1/*")))


def test_releases_outlast_upkeep_and_keep_nothing_else(make_cluster):
    cluster = make_cluster(nodes=3, disks=1)
    study = Study(cluster)
    study.load("three", "4,withdrawn-label,10000", "5,replaced-label,100000")
    frozen = study.release("frozen")
    study.load("mistake", "6,mistaken-label,1000000")
    study.load("fixed", "5,e,200000", replace="three")
    study.run("retract", "--batch", "mistake")
    live = study.release("live")
    for number in range(8):
        study.load(f"night{number}", f"{number + 10},n,10000000")
    study.run("withdraw", 4)
    cluster.run("node add")
    cluster.kill("node-0")
    cluster.wipe("node-0")
    cluster.start("node-0")
    study.rest()
    cluster.kill("node-1")
    assert study.sums(frozen, live, "") == [101111, 201111, 80201111]
    cluster.start("node-1")
    labels = "replaced-label", "mistaken-label", "withdrawn-label"
    assert [holds(cluster, label) for label in labels] == [True, False, False]
    cluster.run("release drop", frozen)
    study.rest()
    assert not holds(cluster, "replaced-label")


def test_a_restore_brings_releases_back_with_what_has_left_them_since(make_cluster, tmp_path):
    study = Study(make_cluster(nodes=3, disks=1), "text")
    source = study.cluster
    frozen, dropped = study.release("frozen"), study.release("dropped")
    study.load("fixed", "1,a,200", "4,d,20000", replace="two")
    live = study.release("live")
    source.run("backup", "--to", tmp_path)
    epoch = source.status()["epoch"]
    study.run("withdraw", 3)
    expected = study.sums(frozen, live, "")
    study.run("retract", "--batch", "fixed")
    source.run("release drop", dropped)
    source.run("backup", "--to", tmp_path)
    assert expected == [111, 20211, 20211]

    study.cluster = target = make_cluster(nodes=4, disks=1)
    for _ in range(2):
        target.run("restore", "--from", tmp_path, "--epoch", epoch, "--as-it-was")
    assert study.sums(frozen, live, "") == expected
    listed = target.query("SELECT release, epoch FROM shellcube.releases")
    assert listed == [(frozen, epoch - 1), (live, epoch)]
    assert study.listed(frozen, "changed")
    study.rest()
    assert study.sums(frozen, live, "") == expected
