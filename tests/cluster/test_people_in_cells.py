"""Cells count participants as scans and DuckDB do, whether or not they have caught up."""

import contextlib
import datetime
import os
import random
import re

import duckdb
import pytest
from test_cuboid_builds import finish, held, reaches
from test_learned_cuboids import without_controllers

from harness import wait_until
from points import Held, point

SCHEMA = """
table = "visits"
entity = "person bigint"
measures = ["cost integer", "pad bigint"]
[dimensions]
time = ["year integer", "month text", "day date"]
place = ["region text", "site text"]
drug = ["class text", "dose text"]
sex = ["sex text"]
birth = ["decade integer", "born integer"]
consent = ["consent text"]
payer = ["payer text"]
"""
FIRST_DAY, DAYS, PEOPLE = datetime.date(2021, 1, 1), 1400, 6000
# SHELLCUBE_CELL_SEEDS=$(seq 100 199) tries other histories.
SEEDS = list(map(int, os.environ.get("SHELLCUBE_CELL_SEEDS", "20").split()))
COUNT = "count(DISTINCT person)"
# Each has its keys, its aggregates and its filters. Both classes have the same doses.
TILES = [
    ("", COUNT, ["sex = {sex}", "born BETWEEN {born} AND 1990"]),
    ("region", f"{COUNT}, count(*)", ["consent <> 'c1'"]),
    ("site", f"{COUNT}, sum(cost)", ["region = {region}", "decade IN (1950, 1970)"]),
    ("dose", f"{COUNT} FILTER (WHERE sex = {{sex}}), {COUNT}", ["payer IS NULL"]),
    ("ROLLUP (class, sex)", f"{COUNT}, avg(cost)", ["payer = 'p1'"]),
    ("month", f"{COUNT}, count(*)", ["sex = {sex}"]),
    ("consent, decade", COUNT, ["class = 'k0'"]),
    ("site, class, decade", "sum(cost), max(cost), count(*)", ["payer = 'p1'"]),
    ("dose, payer, consent", "avg(cost)", ["region = {region}"]),
    # A person may be in several of these regions, so cells must refuse.
    ("sex", f"{COUNT}, count(cost)", ["region <> {region}"]),
]
# The last is as good as the one before it, until a batch brings 2025.
PERIODS = ["true", "year = {year}", "day BETWEEN {day} AND {day} + 700", "year >= {year}"]
PERIODS += ["year BETWEEN {year} - 1 AND 2024"]


class Visits:
    """The table, and the same facts in DuckDB."""

    def __init__(self, cluster, seed):
        self.cluster, self.chance = cluster, random.Random(seed)
        self.oracle = duckdb.connect(config={"threads": 2})
        self.batches, self.loads, self.withdrawn = [], 0, 0
        self.schema = SCHEMA
        cluster.create(SCHEMA)
        self.load(150_000)

    def load(self, rows, *words, **options):
        self.cluster.run("load", *words, *self.write(rows, **options))

    def write(self, rows, days=range(DAYS), consent="person % 3"):
        """Gives DuckDB a batch, and returns the arguments for loading it."""
        batch, salt = f"b{self.loads}", self.chance.randrange(10**9)
        self.loads += 1

        def drawn(name, values):
            return f"(hash(i || '{name}{salt}') % {values})::int"

        path = self.cluster.folder.parent / f"{batch}.parquet"
        self.oracle.execute(f"""COPY (
            SELECT person, {drawn("cost", 900)} AS cost, (hash(i) >> 1)::bigint AS pad,
              year(day)::int AS year, strftime(day, '%Y-%m') AS month, day,
              'r' || site % 3 AS region, 's' || site AS site,
              'k' || {drawn("class", 2)} AS class, 'd' || nullif({drawn("dose", 6)}, 0) AS dose,
              ['F', 'M', NULL][person % 3 + 1] AS sex, born // 10 * 10 AS decade, born,
              'c' || ({consent}) AS consent, 'p' || nullif({drawn("payer", 3)}, 0) AS payer
            FROM (SELECT i, {self.withdrawn} + {drawn("person", PEOPLE)}::bigint AS person,
              1950 + (hash(person) % 24)::int AS born, {drawn("site", 9)} AS site,
              CASE WHEN {drawn("undated", 50)} > 0
                THEN DATE '{FIRST_DAY}' + {days.start} + {drawn("day", len(days))} END AS day
              FROM range({rows}) r(i))) TO '{path}'""")
        verb = "INSERT INTO visits" if self.batches else "CREATE TABLE visits AS"
        self.oracle.execute(f"{verb} SELECT *, '{batch}' AS batch FROM '{path}'")
        self.batches.append(batch)
        return ["--table", "visits", "--batch", batch, path]

    def night(self):
        self.load(15_000, days=range(DAYS, DAYS + 200))

    def small_batch(self):
        self.load(300, days=range(DAYS, DAYS + 200))

    def late_facts(self):
        self.load(300, days=range(400))

    def change_a_constant(self):
        self.load(1, consent="(person + 1) % 3")

    def _forget_a_batch(self):
        if len(self.batches) == 1:
            self.small_batch()
        batch = self.batches.pop(self.chance.randrange(1, len(self.batches)))
        self.oracle.execute("DELETE FROM visits WHERE batch = ?", [batch])
        return batch

    def retract(self):
        self.cluster.run("retract", "--table", "visits", "--batch", self._forget_a_batch())

    def correct(self):
        self.load(300, "--replace", self._forget_a_batch())

    def retract_where(self):
        where = f"site = 's{self.chance.randrange(9)}' AND dose = 'd1' AND year = 2022"
        self.oracle.execute(f"DELETE FROM visits WHERE {where}")
        self.cluster.run("retract", "--table", "visits", "--where", where)

    def replace_by(self):
        self.load(40, "--replace-by", "class")
        self.oracle.execute(
            """DELETE FROM visits WHERE batch <> $1
                 AND (person, class) IN (SELECT (person, class) FROM visits WHERE batch = $1)""",
            [self.batches[-1]],
        )

    def withdraw(self):
        people = range(self.withdrawn, self.withdrawn + 30)
        self.withdrawn = people.stop
        self.oracle.execute("DELETE FROM visits WHERE person < ?", [people.stop])
        self.cluster.run("withdraw", "--table", "visits", "--allow-unknown", *people)

    def _alter(self, schema, *words):
        path = self.cluster.folder.parent / "altered.toml"
        path.write_text(schema)
        self.cluster.run("alter", path, *words)

    def rename_and_widen(self):
        """The batch comes while the columns have other names."""
        self.schema = re.sub(r"(cost|born) integer", r"\1 bigint", self.schema)
        renamed = self.schema.replace('"site ', '"clinic ').replace('"cost ', '"price ')
        self._alter(renamed, "--rename", "site=clinic", "--rename", "cost=price")
        self.small_batch()
        self._alter(self.schema, "--rename", "clinic=site", "--rename", "price=cost")

    def drop_and_add(self, name=None):
        """The new column has the old one's name, and none of its values."""
        name = name or self.chance.choice(["cost", "dose", "decade", "region"])
        self._alter(re.sub(rf'"{name} \w+", |, "{name} \w+"', "", self.schema), "--drop", name)
        self._alter(self.schema)
        self.oracle.execute(f"UPDATE visits SET {name} = NULL")
        self.small_batch()

    def questions(self):
        for keys, aggregates, filters in TILES:
            for period in PERIODS:
                tests = [period, *(test for test in filters if self.chance.random() < 0.6)]
                shown = keys.removeprefix("ROLLUP (").removesuffix(")") or "0"
                sql = f"SELECT {shown}, {aggregates} FROM visits WHERE {' AND '.join(tests)}"
                yield (f"{sql} GROUP BY {keys}" if keys else sql).format(
                    sex=self.chance.choice(["'F'", "'M'"]),
                    born=self.chance.randrange(1950, 1970),
                    region=f"'r{self.chance.randrange(3)}'",
                    year=self.chance.randrange(2021, 2026),
                    day=f"DATE '{FIRST_DAY + datetime.timedelta(self.chance.randrange(900))}'",
                )

    def session(self, use_cubes="on", more=""):
        options = f"-c shellcube.result_cache=off -c shellcube.use_cubes={use_cubes} {more}"
        return self.cluster.connect(options=options)

    def train(self):
        with self.session() as session:
            for _ in range(12):
                for sql in self.questions():
                    session.execute(sql)

    def compare(self, options=""):
        """Returns how many reads there were of cuboids of people, and of totals."""

        def answer(engine, sql):
            rows = engine.execute(sql).fetchall()
            return sorted(([rounded(value) for value in row] for row in rows), key=repr)

        def hits():
            listed = cubes.execute("SELECT id, aggregates, hits FROM shellcube.cuboids")
            return {(key, COUNT in shown): count for key, shown, count in listed}

        with self.session("on", options) as cubes, self.session("off", options) as scans:
            before = hits()
            for sql in self.questions():
                expected = answer(self.oracle, sql)
                assert answer(cubes, sql) == expected, sql
                assert answer(scans, sql) == expected, sql
            read = [(key[1], count - before.get(key, 0)) for key, count in hits().items()]
        return [sum(count for kind, count in read if kind == wanted) for wanted in (True, False)]

    def compare_once_caught_up(self):
        wait_until(lambda: self.cluster.status()["cuboids_behind"] == 0, what="the cuboids")
        wait_until(lambda: self.compare()[0] >= 10, what="cells to count people")

    def compare_until_both_kinds_answer(self):
        wait_until(lambda: min(self.compare()) >= 10, what="cells to count people and totals")

    def of_people(self):
        listed = self.cluster.query("SELECT levels, aggregates FROM shellcube.cuboids")
        return {(levels, shown) for levels, shown in listed if COUNT in shown}

    def optimize(self):
        return self.cluster.run("optimize", "--table", "visits").stdout

    def start_optimize(self):
        return self.cluster.spawn("optimize", "--table", "visits", "--timeout", 120)

    def without_controllers(self):
        return without_controllers(self.cluster)


def rounded(value):
    return value if value is None or isinstance(value, str) else round(float(value), 6)


@pytest.fixture(autouse=True)
def verbose_commands(monkeypatch):
    monkeypatch.setenv("SHELLCUBE_LOG_LEVEL", "info")


def as_on_a_busy_cluster():
    return point("load.lets_cuboids_lag", then=Held.fail)


def learned(cluster, seed):
    visits = Visits(cluster, seed)
    visits.train()
    visits.optimize()
    return visits


@pytest.fixture(scope="module")
def visits(make_module_cluster):
    return learned(make_module_cluster(nodes=4, disks=1, options=["--threads", 1]), seed=1)


def explained(session, sql):
    return str(session.execute(f"EXPLAIN ANALYZE {sql}").fetchall())


SINCE = f"SELECT region, {COUNT}, count(*) FROM visits WHERE year >= 2023 GROUP BY 1"
BY_MONTH = f"SELECT month, {COUNT} FROM visits WHERE day BETWEEN '2021-02-10' AND '2023-11-20'"


def test_cells_alone_answer_only_what_adds_up(visits):
    visits.compare_once_caught_up()
    assert any(shown == f"{COUNT} per region since year" for _, shown in visits.of_people())
    with visits.session() as session:
        wait_until(lambda: "Path: cube" in explained(session, SINCE))
        wait_until(lambda: "Cubes Helped: true" in explained(session, f"{BY_MONTH} GROUP BY 1"))
        to_date = SINCE.replace(">= 2023", "BETWEEN 2023 AND 2025")
        wait_until(lambda: "Path: cube" in explained(session, to_date))
        for other in "year BETWEEN 2022 AND 2023", "(year >= 2023 OR year IS NULL)":
            assert "Path: cube" not in explained(session, SINCE.replace("year >= 2023", other))


def test_cells_answer_under_a_policy_on_levels_and_a_joined_map(visits):
    cluster = visits.cluster
    password = cluster.run("user add", "ana").stdout.strip()
    cluster.run("grant", "--user", "ana", "--table", "visits")
    cluster.run("policy add", "r1", "--user", "ana", "--table", "visits", "--where", "region=r1")
    names = "(VALUES ('F', 'women'), ('M', 'men')) names (sex, name)"
    sql = (
        f"SELECT name, {COUNT}, count(*) FROM visits JOIN {names} USING (sex) GROUP BY 1 ORDER BY 1"
    )
    narrowed = sql.replace("GROUP BY", "WHERE region = 'r1' GROUP BY")
    with cluster.connect(user="ana", password=password) as ana:
        ana.execute("SET shellcube.result_cache = off")

        def reads_cells():
            hits = f"SELECT sum(hits) FROM shellcube.cuboids WHERE aggregates LIKE '{COUNT}%'"
            before = cluster.query(hits)
            assert ana.execute(sql).fetchall() == visits.oracle.execute(narrowed).fetchall()
            return cluster.query(hits) > before

        for _ in range(10):
            ana.execute(sql)
        visits.optimize()
        wait_until(reads_cells)


def test_a_release_takes_later_batches_from_the_cells_until_its_own_facts_change(visits):
    def compare_released():
        present, visits.oracle = visits.oracle, released
        totals = visits.compare("-c shellcube.release=q1")[1]
        visits.oracle = present
        return totals

    visits.small_batch()
    visits.compare_once_caught_up()
    with visits.without_controllers():
        visits.small_batch()
        visits.cluster.run("release create", "q1")
        released = visits.oracle.cursor()
        released.execute("CREATE TEMPORARY TABLE visits AS FROM main.visits")
        visits.night()
        assert compare_released() > 0  # The cuboids lack its last batch.
    visits.compare_once_caught_up()
    assert compare_released() > 0
    visits.withdraw()
    released.execute("DELETE FROM temp.visits WHERE person < ?", [visits.withdrawn])
    assert compare_released() > 0
    visits.retract_where()
    assert compare_released() == 0
    visits.cluster.run("release drop", "q1")
    visits.compare_once_caught_up()


def test_a_load_leaves_them_behind_and_totals_still_serve(visits):
    with visits.without_controllers():
        cubes = set(visits.cluster.folder.glob("data/*/*/files-v1/1-2-????-*"))
        visits.night()
        assert set(visits.cluster.folder.glob("data/*/*/files-v1/1-2-????-*")) == cubes
        people, totals = visits.compare()
        assert people == 0 < totals
        visits.withdraw()
        visits.late_facts()
        people, totals = visits.compare()
        assert people == 0 < totals
    visits.compare_once_caught_up()


@pytest.mark.parametrize(
    ("load", "removals"),
    [
        (Visits.small_batch, [Visits.withdraw, Visits.replace_by]),
        (Visits.night, [Visits.correct, Visits.withdraw]),
    ],
)
def test_removals_while_they_catch_up_are_taken_from_them(visits, load, removals):
    with visits.without_controllers():
        load(visits)
        optimize = visits.start_optimize()
        for remove in removals:  # One for each kind of cuboid.
            assert reaches(optimize, "scanning version")
            with held(optimize):
                remove(visits)
        finish(optimize)
        visits.compare()
    visits.compare_once_caught_up()


def test_on_a_busy_cluster_they_gain_each_batch_before_its_commit(visits):
    with visits.without_controllers(), as_on_a_busy_cluster():
        for load in visits.night, visits.correct, visits.replace_by:
            load()
            visits.compare_until_both_kinds_answer()


@pytest.mark.parametrize("first", ["load", "round"])
def test_they_gain_no_batch_twice_if_a_load_and_their_round_both_bring_it(visits, first):
    def await_cuboids():
        wait_until(lambda: visits.cluster.status()["cuboids_behind"] == 0, what="the cuboids")

    await_cuboids()
    with point("cuboids.before_commit") as committing, point("load.cuboids_built") as built:
        visits.small_batch()
        in_round = committing.reached()
        committing.hold_no_more()
        with as_on_a_busy_cluster():
            load = visits.cluster.spawn("load", *visits.write(300))
            in_load = built.reached(load.pid)
        if first == "round":
            in_round.go()
            await_cuboids()
        in_load.go()
        finish(load)
    await_cuboids()
    visits.compare_until_both_kinds_answer()


def test_a_round_is_scanned_again_if_a_cuboids_builder_dies(visits):
    def is_scanned_again_without(node):
        visits.night()
        optimize = visits.start_optimize()
        assert reaches(optimize, "chose builders")
        with held(optimize):
            visits.cluster.kill(node)
        is_again = reaches(optimize, "scanning for learned cuboids again")
        finish(optimize)
        visits.compare()
        visits.cluster.start(node)
        return is_again

    # Only the loss of a fragment's builder takes that, and not every node is one.
    with visits.without_controllers():
        assert any(is_scanned_again_without(f"node-{i % 4}") for i in range(8))
    visits.cluster.wait_until_healthy()
    visits.compare_once_caught_up()


def test_one_changed_constant_gives_up_only_the_cuboids_that_relied_on_it(visits):
    def relying(cuboids):
        return {one for one in cuboids if "consent" in one[0] and "consent" not in one[1]}

    before = visits.of_people()
    assert relying(before)
    visits.change_a_constant()
    visits.compare_once_caught_up()
    # The new fact may be its person's only one with a cuboid's `per` levels.
    assert before - relying(before) <= visits.of_people() < before
    assert all(" per " in shown for _, shown in relying(visits.of_people()))
    assert "gave up" not in visits.optimize()
    assert any("consent" in shown for _, shown in visits.of_people())
    visits.compare()


@pytest.mark.parametrize("column", ["cost", "region"])
def test_cuboids_are_chosen_again_if_a_column_is_dropped_between_rounds(make_cluster, column):
    visits = Visits(make_cluster(nodes=3, disks=1), seed=2)
    visits.train()
    optimize = visits.start_optimize()
    assert reaches(optimize, "scanning version")
    with held(optimize):
        visits.drop_and_add(column)
    assert reaches(optimize, "has changed since its cuboids were chosen")
    finish(optimize)
    visits.train()
    visits.optimize()
    assert column in str(visits.cluster.query("SELECT levels, aggregates FROM shellcube.cuboids"))
    visits.compare_once_caught_up()


@pytest.mark.parametrize("seed", SEEDS)
def test_cells_scans_and_duckdb_agree_through_any_history(make_cluster, seed):
    cluster = make_cluster(nodes=4, disks=1)
    visits = Visits(cluster, seed)
    visits.train()

    def slices():
        runs = cluster.folder.glob("data/node-*/disk-*/files-v1/1-1-*")
        return max(int(path.name.split("-")[2]) for path in runs)

    def split():
        before = slices()
        cluster.run("node add", "--disks", 8)
        wait_until(lambda: slices() > before, what="a split")

    def kill_builder():
        visits.small_batch()
        cluster.restart(f"node-{visits.chance.randrange(4)}")

    def kill_controller():
        visits.night()
        cluster.restart(cluster.status()["leader"])

    def if_busy(event):
        """Loads then give the cuboids their batches."""
        with as_on_a_busy_cluster() if busy.random() < 0.5 else contextlib.nullcontext():
            event()

    busy = random.Random(seed)
    events = [visits.night, visits.small_batch, visits.late_facts, visits.change_a_constant]
    events += [visits.withdraw, visits.retract, visits.correct]
    events += [visits.retract_where, visits.replace_by]
    events += [visits.rename_and_widen, visits.drop_and_add]
    events += [split, kill_builder, kill_controller]
    visits.chance.shuffle(events)
    # The first few come during the rounds that build the cuboids.
    optimize = visits.start_optimize()
    while events and reaches(optimize, "scanning version"):
        event = events.pop()
        with contextlib.nullcontext() if event is kill_builder else held(optimize):
            if_busy(event)
            visits.compare()
    finish(optimize)
    for event in events:
        if_busy(event)
        visits.compare()
        if visits.chance.random() < 0.6:
            visits.compare_once_caught_up()
    visits.compare_once_caught_up()
