"""Building cuboids harms nothing, and nothing that happens meanwhile makes them wrong."""

import contextlib
import math
import random
import re
import signal
from concurrent.futures import ThreadPoolExecutor, wait

import duckdb
import pytest
from test_small_nodes import anonymous_mib

from drawn_tables import declare, draw
from harness import wait_until

LEVELS = {f"d{members}": members for members in range(3, 13)}
# Cuboids may take a share of the facts' bytes.
PADDING = [f"pad{k}" for k in range(5)]
# These are filled in together, in one row of eight. The estimates take them to be independent.
SPARSE = ["s0", "s1", "s2", "s3"]
AGGREGATES = ["count(m)", "sum(m)", "min(m)", "max(x)", "sum(x)"]
# Their sums need tails. DuckDB rounds the last away, as the exact sum does in the end.
ODD_DOUBLES = """WHEN i % 200000 = 5001 THEN 'NaN'::double WHEN i = 5002 THEN 'inf'::double
    WHEN i = 5003 THEN '-inf'::double WHEN i % 2000 = 4 THEN 1e-300"""
PEOPLE = 5000
MEMORY_MIB = 256


class Facts:
    """The table `t`, and the same facts in DuckDB."""

    def __init__(self, cluster, seed, rows=400_000):
        self.cluster, self.chance = cluster, random.Random(seed)
        self.oracle = duckdb.connect(config={"threads": 2})
        self.batches, self.loads, self.withdrawn = {}, 0, 0
        levels = [f"{level} integer" for level in [*LEVELS, *SPARSE]]
        measures = ["m bigint", "x double precision", *(f"{name} bigint" for name in PADDING)]
        declare(cluster, "t", "id bigint", measures, levels)
        self.load(rows)

    def load(self, rows=4000, *words):
        batch, salt = f"b{self.loads}", self.chance.randrange(10**9)
        self.loads += 1

        def drawn(name, values):
            return f"(hash(i || '{name}{salt}') % {values})::int"

        columns = [
            f"{self.withdrawn} + {drawn('id', PEOPLE)}::bigint AS id",
            f"nullif({drawn('m', 10**9)}, 0)::bigint AS m",
            f"CASE {ODD_DOUBLES} ELSE ({drawn('x', 10**6)} / 8)::double END AS x",
            *(f"(hash(i || '{name}') >> 1)::bigint AS {name}" for name in PADDING),
            *(f"nullif({drawn(name, members)}, 1) AS {name}" for name, members in LEVELS.items()),
            *(f"CASE WHEN i % 8 = 0 THEN {drawn(name, 25)} END AS {name}" for name in SPARSE),
        ]
        path = self.cluster.folder.parent / f"{batch}.parquet"
        self.oracle.execute(
            f"COPY (SELECT {', '.join(columns)} FROM range({rows}) r(i)) TO '{path}'"
        )
        verb = "INSERT INTO t" if self.batches else "CREATE TABLE t AS"
        self.oracle.execute(f"{verb} SELECT *, '{batch}' AS batch FROM '{path}'")
        self.batches[batch] = rows
        return self.cluster.run("load", "--table", "t", "--batch", batch, *words, path)

    def _forget_last_batch(self):
        if len(self.batches) == 1:
            self.load()
        batch, rows = self.batches.popitem()
        self.oracle.execute("DELETE FROM t WHERE batch = ?", [batch])
        return batch, rows

    def retract(self):
        return self.cluster.run("retract", "--table", "t", "--batch", self._forget_last_batch()[0])

    def replace(self):
        """The number of facts stays the same."""
        batch, rows = self._forget_last_batch()
        return self.load(rows, "--replace", batch)

    def withdraw(self):
        people = range(self.withdrawn, self.withdrawn + 20)
        self.withdrawn = people.stop
        self.oracle.execute("DELETE FROM t WHERE id < ?", [people.stop])
        return self.cluster.run("withdraw", "--table", "t", "--allow-unknown", *people)

    def new_questions(self, count=32):
        """Asks each a few times, so that it earns a cuboid."""
        sample = self.chance.sample
        asked = [question(sample(list(LEVELS), 4), sample(AGGREGATES, 2)) for _ in range(count)]
        self.ask(asked * 3)
        return asked

    def ask(self, questions, use_cubes="on"):
        settings = f"-c shellcube.result_cache=off -c shellcube.use_cubes={use_cubes}"
        with self.cluster.connect(options=settings) as session:
            return [comparable(session.execute(sql)) for sql in questions]

    def cuboids(self):
        return self.cluster.query("SELECT id, levels, aggregates FROM shellcube.cuboids")

    def hits(self):
        return self.cluster.query("SELECT coalesce(sum(hits), 0) FROM shellcube.cuboids")[0][0]

    def compare(self, questions):
        """Returns how many were answered from learned cuboids."""
        expected = [comparable(self.oracle.execute(sql).fetchall()) for sql in questions]
        assert self.ask(questions, "off") == expected
        before = self.hits()
        assert self.ask(questions) == expected
        return self.hits() - before

    def check_every_cuboid_answers(self):
        """A busy node may miss a query's short patience for cells, so each has several chances."""
        asked = [question(levels.split(", "), [shown]) for _, levels, shown in self.cuboids()]
        assert asked
        self.compare(asked)
        # A sum with a tail can't be subtracted, so a removal may leave that one state to scans.
        asked = [sql.replace(", sum(x)", "") for sql in asked]
        if self.compare(asked) < len(asked):
            for sql in asked:
                wait_until(lambda sql=sql: self.compare([sql]), what=f"a cuboid to answer {sql}")

    def start_optimize(self):
        return self.cluster.spawn("optimize", "--table", "t")

    def optimize(self):
        return self.cluster.run("optimize", "--table", "t")


def question(levels, aggregates):
    tests = " AND ".join(f"coalesce({level}, 0) % 5 <> 3" for level in levels)
    shown = ", ".join([levels[0], *aggregates])
    return f"SELECT {shown} FROM t WHERE {tests} GROUP BY 1 ORDER BY 1 NULLS LAST"


def comparable(rows):
    return [["NaN" if value and math.isnan(value) else value for value in row] for row in rows]


def reaches(process, text):
    return any(text in line for line in process.stderr)


@contextlib.contextmanager
def held(process):
    process.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        process.send_signal(signal.SIGCONT)


def finish(process):
    printed, log = process.communicate(timeout=300)
    assert process.returncode == 0, log
    return printed


@pytest.fixture(autouse=True)
def verbose_commands(monkeypatch):
    monkeypatch.setenv("SHELLCUBE_LOG_LEVEL", "info")


def test_no_writer_waits_for_a_build(make_cluster):
    facts = Facts(make_cluster(nodes=3, disks=1), seed=1)
    schema = facts.cluster.folder / "other.toml"
    schema.write_text('table = "other"\nmeasures = ["m bigint"]\n[dimensions]\nd = ["d text"]\n')
    for write in facts.load, facts.withdraw, lambda: facts.cluster.run("create", schema):
        facts.new_questions(8)
        optimize = facts.start_optimize()
        assert reaches(optimize, "scanning version")
        with held(optimize):
            assert "busy with the new cuboids" not in write().stderr
        finish(optimize)
        facts.check_every_cuboid_answers()


def test_a_load_does_not_cost_a_table_its_first_round(make_cluster):
    facts = Facts(make_cluster(nodes=3, disks=1), seed=6, rows=100_000)
    facts.new_questions(4)
    optimize = facts.start_optimize()
    assert reaches(optimize, "scanning version")
    with held(optimize):
        facts.load()
    assert not reaches(optimize, "was lost")
    finish(optimize)
    facts.check_every_cuboid_answers()


def test_a_removal_during_every_round_loses_none_of_them(make_cluster):
    facts = Facts(make_cluster(nodes=3, disks=1), seed=5)
    asked = facts.new_questions()
    optimize, removals = facts.start_optimize(), [facts.withdraw, facts.replace, facts.withdraw] * 2

    def purges():
        logs = "".join(facts.cluster.log(f"controller-{i}") for i in range(3))
        return len(re.findall(r"waits for a round of cuboids|purged \d+ slices", logs))

    for line in optimize.stderr:
        assert "was lost" not in line
        if "scanning version" not in line:
            continue
        assert removals, "the rounds don't end"
        with held(optimize):
            before = purges()
            removals.pop()()
            wait_until(lambda before=before: purges() > before, what="the purge to act")
            facts.compare(asked[:4])
    finish(optimize)
    assert len(facts.cuboids()) > 8
    facts.check_every_cuboid_answers()


def test_finished_rounds_outlast_the_command(make_cluster):
    facts = Facts(make_cluster(nodes=3, disks=1), seed=2)
    asked = facts.new_questions()
    with facts.start_optimize() as optimize:
        assert reaches(optimize, "now in use")
        assert reaches(optimize, "scanning version")
        optimize.kill()
    facts.load()
    facts.check_every_cuboid_answers()
    kept = set(facts.cuboids())
    facts.compare(asked)
    facts.optimize()
    assert set(facts.cuboids()) > kept
    facts.check_every_cuboid_answers()


def test_a_cuboid_far_past_its_estimate_is_given_up_once(make_cluster):
    facts = Facts(make_cluster(nodes=3, disks=1), seed=3)
    asked = [question(SPARSE, ["sum(m)"]), *facts.new_questions(2)]
    facts.ask(asked * 3)
    assert "gave up 1 cuboid that turned out too large" in facts.optimize().stdout
    assert not any(set(SPARSE) <= set(levels.split(", ")) for _, levels, _ in facts.cuboids())
    wait_until(lambda: facts.compare(asked) >= 2, what="the other cuboids to answer")
    facts.cluster.down()
    facts.cluster.up()
    assert "gave up" not in facts.optimize().stdout


def peak_mib(cluster, *command):
    """The most that any node holds while the command runs."""
    pids, peak = [node["pid"] for node in cluster.status()["nodes"]], 0
    with ThreadPoolExecutor(1) as pool:
        running = pool.submit(cluster.run, *command)
        while wait([running], timeout=0.002).not_done:
            peak = max(peak, *map(anonymous_mib, pids))
    running.result()
    return peak


@pytest.fixture
def small_nodes(make_cluster):
    return make_cluster(nodes=6, disks=1, options=["--memory-mib", MEMORY_MIB, "--threads", 1])


def test_merging_a_large_cuboid_stays_within_memory(small_nodes):
    """Each node has most of its cells, and their keys pack into a tenth of their size."""
    levels = {f"d{k}": [f"d{k}_{part}" for part in (8, 4, 2, 1)] for k in range(5)}
    more = "".join(f"{d} = {[f'{one} integer' for one in its]}\n" for d, its in levels.items())
    small_nodes.create(
        f'table = "t"\nentity = "id bigint"\nmeasures = ["pad bigint"]\n[dimensions]\n{more}'
    )
    columns = [
        f"(hash(i || '{d}') % 12 // {one[-1]})::int AS {one}" for d in levels for one in levels[d]
    ]
    columns += ["i // 100 AS id", "(hash(i) >> 1)::bigint AS pad"]
    oracle = draw(small_nodes, "t", 4_000_000, ", ".join(columns))
    sql = question([its[-1] for its in levels.values()], ["count(*)"]).replace("<>", "=")
    with small_nodes.connect(options="-c shellcube.result_cache=off") as session:
        for _ in range(5):
            session.execute(sql)
        assert peak_mib(small_nodes, "optimize", "--table", "t") <= MEMORY_MIB
        assert session.execute("SELECT max(cells) FROM shellcube.cuboids").fetchone() == (12**5,)
        assert session.execute(sql).fetchall() == oracle.execute(sql).fetchall()


def test_people_are_counted_within_memory_in_slices_that_must_be_cut(make_cluster):
    options = ["--memory-mib", MEMORY_MIB, "--threads", 1]
    cluster = make_cluster(nodes=3, disks=1, options=options)
    declare(cluster, "t", "id bigint", ["pad bigint"], ["a integer", "b integer", "c integer"])
    # Half of the facts are of one person, and so in one slice.
    columns = """CASE WHEN i % 2 = 0 THEN 7 ELSE hash(i) % 30000 END::bigint AS id,
        (hash(i) >> 1)::bigint AS pad, (hash(i || 'a') % 300)::int AS a,
        (hash(i || 'b') % 20)::int AS b, (hash(i || 'c') % 5)::int AS c"""
    oracle = draw(cluster, "t", 1_200_000, columns)
    sql = "SELECT a, b, count(DISTINCT id) FROM t WHERE c >= 3 GROUP BY 1, 2 ORDER BY 1, 2"
    with cluster.connect(options="-c shellcube.result_cache=off") as session:
        for _ in range(5):
            session.execute(sql)
        assert peak_mib(cluster, "optimize", "--table", "t") <= MEMORY_MIB
        wait_until(lambda: "Path: cube" in str(session.execute(f"EXPLAIN {sql}").fetchall()))
        assert session.execute(sql).fetchall() == oracle.execute(sql).fetchall()


def test_a_batch_that_multiplies_the_cells_of_groups_fills_no_memory_or_disk(small_nodes, tmp_path):
    levels, measures = [f"d{k}" for k in range(12)], [f"m{k}" for k in range(10)]
    declare(
        small_nodes,
        "t",
        "id bigint",
        *([f"{one} integer" for one in some] for some in (measures, levels)),
    )

    def columns(members):
        drawn = [f"(hash(i || '{one}') % {members})::int AS {one}" for one in levels]
        drawn += [f"(hash(i || '{one}') % 1000000)::int AS {one}" for one in measures]
        return ", ".join(["i // 100 AS id", *drawn])

    oracle = draw(small_nodes, "t", 200_000, columns(2))
    path = tmp_path / "varied.parquet"
    oracle.execute(f"COPY (SELECT {columns(500)} FROM range(100000) r(i)) TO '{path}'")
    oracle.execute(f"INSERT INTO t FROM '{path}'")
    assert peak_mib(small_nodes, "load", "--table", "t", "--batch", "varied", path) <= MEMORY_MIB
    cubes, runs = (small_nodes.folder.glob(f"data/*/*/files-v1/1-{kind}-*") for kind in (2, 1))
    assert sum(file.stat().st_size for file in cubes) < sum(file.stat().st_size for file in runs)
    small_nodes.run("withdraw", "--table", "t", "--allow-unknown", 7)
    oracle.execute("DELETE FROM t WHERE id = 7")
    asked = [question([level], ["count(*)", "sum(m0)"]) for level in levels]
    with small_nodes.connect(options="-c shellcube.result_cache=off") as session:

        def scanned():
            for sql in asked:
                assert session.execute(sql).fetchall() == oracle.execute(sql).fetchall()
            plans = (str(session.execute(f"EXPLAIN ANALYZE {sql}").fetchall()) for sql in asked)
            return sum("Path: cube" not in plan for plan in plans)

        assert scanned() and scanned()
        small_nodes.run("optimize", "--table", "t")
        wait_until(lambda: not scanned(), what="learned cuboids to take the groups' place")


def test_none_is_built_until_repair_has_ended(make_cluster):
    facts = Facts(make_cluster(nodes=5, disks=1), seed=4, rows=100_000)
    facts.new_questions(4)
    facts.cluster.kill("node-4")
    wait_until(lambda: facts.cluster.status()["under_replicated"])
    optimize = facts.start_optimize()
    assert reaches(optimize, "scanning version")
    with held(optimize):
        assert facts.cluster.status()["under_replicated"] == 0
    finish(optimize)
    facts.check_every_cuboid_answers()


@pytest.mark.parametrize("seed", [10, 11])
def test_cubes_scans_and_duckdb_agree_whatever_happens_during_builds(make_cluster, seed):
    cluster = make_cluster(nodes=4, disks=1)
    facts = Facts(cluster, seed)
    facts.load()

    def slices():
        runs = cluster.folder.glob("data/node-*/disk-*/files-v1/1-1-*")
        return max(int(path.name.split("-")[2]) for path in runs)

    def split():
        before = slices()
        cluster.run("node add", "--disks", 8)
        wait_until(lambda: slices() > before, what="a split")

    def kill_builder():
        cluster.restart(f"node-{facts.chance.randrange(4)}")

    def kill_director():
        optimize.kill()

    events = [facts.load, facts.withdraw, facts.replace, kill_builder] * 2
    events += [facts.load, facts.retract, split, kill_director]
    facts.chance.shuffle(events)
    while events:
        asked, optimize = facts.new_questions(), facts.start_optimize()
        while events and reaches(optimize, "scanning version"):
            event = events.pop()
            with contextlib.nullcontext() if event is kill_builder else held(optimize):
                event()
                facts.compare(asked[:8])
        log = optimize.communicate(timeout=300)[1]
        assert optimize.returncode in (0, -signal.SIGKILL), log
        facts.compare(asked)
        if optimize.returncode == 0:
            facts.check_every_cuboid_answers()
