"""`retract --where` and `load --replace-by`, against PostgreSQL's reading of the same words."""

import itertools
import random

import pytest
from test_releases import holds

from harness import wait_until

SCHEMA = """
table = "{}"
{}
measures = ["visit bigint", "lab double precision", "cost integer"]
[dimensions]
place = ["region text", "site integer"]
time = ["year integer", "day date"]
smoker = ["smoker boolean"]
"""
NUMBERS = itertools.count()
REGIONS = ["North", "north", "O'Neill", "Zürich", "a b", ""]


@pytest.fixture(scope="module")
def shared(make_module_cluster):
    return make_module_cluster(nodes=3, disks=1)


class Table:
    def __init__(self, cluster, has_entity=True):
        self.cluster, self.name, self.chance = cluster, f"t{next(NUMBERS)}", random.Random(1)
        self.columns = ["id"] * has_entity + [
            "region",
            "site",
            "year",
            "day",
            "smoker",
            "visit",
            "lab",
            "cost",
        ]
        cluster.create(SCHEMA.format(self.name, 'entity = "id bigint"' * has_entity))

    def row(self):
        draw, year = self.chance.choice, self.chance.randrange(2018, 2024)
        return {
            "id": draw(range(300)),
            "region": draw(REGIONS),
            "site": draw([-1, 0, 1, 2, 7, ""]),
            "year": year,
            "day": draw([f"{year}-01-01", f"{year}-06-30", ""]),
            "smoker": draw(["true", "false", ""]),
            "visit": draw([*range(20), ""]),
            "lab": draw(["0", "-0", "1.5", "NaN", ""]),
            "cost": draw(range(10**6)),
        }

    def file(self, rows):
        path = self.cluster.folder / f"{self.name}-{next(NUMBERS)}.csv"
        lines = [self.columns, *([row[name] for name in self.columns] for row in rows)]
        path.write_text("\n".join(",".join(map(str, line)) for line in lines))
        return path

    def fill(self, batch, count=3000):
        self.run("load", "--batch", batch, self.file([self.row() for _ in range(count)]))

    def run(self, command, *words):
        return self.cluster.run(command, "--table", self.name, *words).stdout

    def refusal(self, command, *words):
        return self.cluster.refusal(command, "--table", self.name, *words)

    def totals(self, where="true", release=""):
        """Of the rows as PostgreSQL filters them. With no filter, cubes and scans must agree."""
        form = "SELECT count(*), coalesce(sum(cost), 0) FROM {} WHERE {}"
        with self.cluster.connect(options=f"-c shellcube.release={release}") as session:
            rows = f"(SELECT * FROM {self.name} OFFSET 0) AS streamed"
            totals = session.execute(form.format(rows, where)).fetchone()
            assert session.execute(form.format(self.name, where)).fetchone() == totals
        return totals


CONDITIONS = [
    "day < '2019-01-01' AND site <> 0",
    "region IN ('O''Neill', 'nowhere') and (YEAR = 2020 AND smoker)",
    "region >= 'a' AND site IS NULL AND NOT smoker",
    "site NOT IN (-1, 2) AND day IS NOT NULL AND year BETWEEN 2021 AND 2021 AND smoker IS TRUE",
    "DATE '2023-01-01' < day AND \"region\" != 'North' AND site>=2",
    "region IS NULL AND site <= -1 AND smoker = false",
    "region NOT IN ('north') AND region < 'Zz' AND day = '2022-06-30'::date AND 1 >= site",
]


def test_a_condition_removes_what_it_selects(shared):
    table = Table(shared)
    table.fill("first")
    shared.run("release create", table.name)
    released = table.totals()
    table.fill("second")
    for condition in CONDITIONS:
        count, _ = table.totals(condition)
        left, epoch = table.totals(f"({condition}) IS NOT TRUE"), shared.status()["epoch"]
        assert count > 0
        assert f"remove {count:,} row" in table.run("retract", "--where", condition, "--dry-run")
        assert f"epoch {epoch + 1}: " in (told := table.run("retract", "--where", condition))
        assert f"removing {count:,} row" in told
        assert table.totals() == left
    assert f"epoch {epoch + 1}: no fact matches" in table.run("retract", "--where", condition)
    table.fill("third")
    later = table.totals(condition)
    wait_until(lambda: shared.status()["purged"])
    assert table.totals(condition) == later != (0, 0)
    assert table.totals(release=table.name) == released


def test_a_condition_that_is_not_understood_removes_nothing(shared):
    table = Table(shared)
    assert "no fact matches" in table.run("retract", "--where", "year = 1")
    table.fill("first", 100)
    for condition, cause in {
        "": "empty value",
        " ": "needs a level",
        "true": "needs a comparison",
        "year = 2020 OR year = 2021": "has OR",
        "NOT year = 2020": "needs AND at",
        "year": "not a value of year",
        "(year = 2020": "closing bracket",
        "year < 2020.5": "needs AND at",
        "day < 2020-01-01": "needs AND at",
        "day < 2020": "not a value of day",
        "day < '01/02/2020'": "not a value of day",
        "region < DATE '2020-01-01'": "not a value of region",
        "region < '2020-01-01'::date": "not a value of region",
        "day < '2020-01-01'::text": "not a value of day",
        "year = ''": "not a value of year",
        "region = North": "needs a value",
        "region = 'North": "closing quote",
        "site NOT IN (1, NULL)": "never true",
        "yaer = 2020": "year",
        "cost > 5": "tests levels",
        "id = 5": "withdraw",
    }.items():
        assert cause in table.refusal("retract", "--where", condition), condition
    table.refusal("retract")
    table.refusal("retract", "--batch", "first", "--where", "year = 2020")
    assert "remove 100 rows" in table.run("retract", "--batch", "first", "--dry-run")
    assert table.totals()[0] == 100


@pytest.mark.parametrize("has_entity", [True, False])
def test_a_load_replaces_the_facts_with_its_keys(shared, has_entity):
    table = Table(shared, has_entity)
    facts, releases = [], {}
    keys = [["visit"], ["day", "visit", "site"], ["lab", "region", "visit"], ["site", "year"]]
    for step, key in enumerate(keys):
        rows = [table.row() for _ in range(12 if step else 4000)]
        rows += [{**old, "cost": 1} for old in facts[:5]] + [
            {**old, "lab": 0} for old in facts[5:9]
        ]

        def key_of(row, key=key):
            return [str(row[name]).replace("-0", "0") for name in key + ["id"] * has_entity]

        new = [key_of(row) for row in rows]
        kept = [row for row in facts if key_of(row) not in new]
        words = "load", "--batch", step, "--replace-by", ",".join(key).upper(), table.file(rows)
        expected = f"in place of {len(facts) - len(kept):,} earlier row"
        epoch = shared.status()["epoch"]
        assert expected in table.run(*words, "--dry-run")
        for _ in range(2):
            assert f"epoch {epoch + 1}: " in (told := table.run(*words)) and expected in told
        facts = kept + rows
        releases[""] = (len(facts), sum(row["cost"] for row in facts))
        assert table.totals() == releases[""]
        if step < 2:
            shared.run("release create", f"{table.name}-{step}")
            releases[f"{table.name}-{step}"] = releases[""]
    assert "can't be had again" in shared.refusal("release create", "x", "--epoch", epoch)
    assert "without that --replace-by" in table.refusal(*words[:4], "visit", words[-1])
    bad = table.file([facts[0], {**facts[1], "cost": "seven"}])
    assert "seven" in table.refusal("load", "--batch", "bad", "--replace-by", "visit", bad)
    assert "visit" in table.refusal("load", "--batch", "bad", "--replace-by", "vist", bad)
    assert "empty value" in table.refusal("load", "--batch", "bad", "--replace-by", "", bad)
    assert "no column" in table.refusal("load", "--batch", "bad", "--replace-by", ",", bad)

    # The facts that a batch replaced stay gone without it.
    table.run("retract", "--batch", step)
    releases[""] = (len(kept), sum(row["cost"] for row in kept))
    for release in [*releases][::-1]:
        wait_until(lambda: shared.status()["purged"])
        assert {name: table.totals(release=name) for name in releases} == releases
        if release:
            shared.run("release drop", release)
            del releases[release]


def test_the_keys_of_purged_facts_leave_with_them(shared):
    table = Table(shared)
    old = [{**table.row(), "id": one, "region": "kept"} for one in (1, 2)]
    wrong = {**old[0], "region": "secret-label"}
    table.run("load", "--batch", "old", table.file(old))
    shared.run("release create", table.name)
    table.run("load", "--batch", "wrong", table.file([wrong]))
    table.run("load", "--batch", "fix", "--replace-by", "region", table.file([wrong, old[1]]))
    table.run("retract", "--batch", "fix")
    wait_until(lambda: shared.status()["purged"])
    assert not holds(shared, "secret-label")
    assert table.totals() == (1, old[0]["cost"])
    assert table.totals(release=table.name)[0] == 2


def test_parts_agree_on_what_they_replace(shared):
    table = Table(shared)
    rows = [{**table.row(), "visit": visit} for visit in range(40)]
    table.run("load", "--batch", "old", table.file(rows))
    load, by = ("load", "--batch", "new", "--part"), ("--replace-by", "visit")
    first, second = table.file(rows[:10]), table.file(rows[10:30])
    with shared.spawn(*load, "1/2", "--table", table.name, *by, first) as writer:
        refusals = [table.refusal(*load, "2/2", *words, second) for words in ((), (by[0], "site"))]
        assert "in place of 30 earlier rows" in table.run(*load, "2/2", *by, second)
        writer.communicate()
    assert all("part 1 differs" in told for told in refusals)
    assert table.totals()[0] == 40


def test_a_restore_undoes_a_later_retraction(make_cluster, tmp_path):
    table = Table(cluster := make_cluster(nodes=3, disks=1))
    table.fill("first")
    cluster.run("release create", "q1")
    released = table.totals()
    cluster.run("backup", "--to", tmp_path)
    table.run("retract", "--where", "region < 'a' AND year < 2021")
    table.fill("second")
    table.run("drop")
    assert "where region < 'a'" in cluster.refusal("restore", "--from", tmp_path)
    cluster.run("restore", "--from", tmp_path, "--as-it-was")
    assert (table.totals(), table.totals(release="q1")) == (released, released)
    table.fill("third")
    left = table.totals()
    cluster.run("backup", "--to", tmp_path)
    table.run("drop")
    assert "retracted" not in cluster.run("restore", "--from", tmp_path).stdout
    assert (table.totals(), table.totals(release="q1")) == (left, released)
