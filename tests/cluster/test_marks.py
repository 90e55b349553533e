"""A removal commits marks, beside which cubes and scans are right, and a purge follows it."""

import contextlib
import random
import re
import signal
from collections import Counter, defaultdict
from functools import partial
from operator import itemgetter

import pytest
from test_lost_disks import CONTROLLERS

from harness import BIN, wait_until

SCHEMA = """
table = "visits"
entity = "person text"
measures = ["cost bigint"]
groups = [["site"]]
[dimensions]
site = ["site text"]
drug = ["drug text"]
note = ["note text"]
"""
PEOPLE = [f"person-{number:04}" for number in range(1500)]
COLUMNS = ["person", "site", "drug", "note"]
ALTER = "new layout|change of schema"
TOTALS = "SELECT {}, count(*), sum(cost) FROM visits GROUP BY 1"
VISITS = "SELECT n, count(*) FROM (SELECT count(*) AS n FROM visits GROUP BY person) p GROUP BY 1"


class Visits:
    """The table, and what it and its releases should hold."""

    def __init__(self, cluster, seed):
        self.cluster, self.chance = cluster, random.Random(seed)
        self.batches, self.releases, self.withdrawn, self.names = {}, {}, set(), []
        cluster.create(SCHEMA)

    def run(self, command, *arguments):
        done = self.cluster.run(command, "--table", "visits", *arguments)
        self.stderr = done.stderr
        return done.stdout

    def facts(self, batches):
        return [row for rows in batches.values() for row in rows if row[0] not in self.withdrawn]

    def remove(self, goes):
        """Returns how many facts went. The releases keep their own lists."""
        before = len(self.facts(self.batches))
        for name, rows in self.batches.items():
            self.batches[name] = [row for row in rows if not goes(row)]
        return before - len(self.facts(self.batches))

    def load(self, count, replaced=None, by=()):
        name, draw = f"batch-{len(self.names):03}", self.chance.randrange
        self.names.append(name)
        people = self.chance.choices(sorted(set(PEOPLE) - self.withdrawn), k=count)
        # Each note is a label that only one person, or only this batch, has.
        rows = [
            (one, f"s{draw(9)}", f"d{draw(12)}", one if draw(2) else f"in-{name}", draw(10**6))
            for one in people
        ]
        path = self.cluster.folder / "facts.csv"
        path.write_text("\n".join(",".join(map(str, row)) for row in [[*COLUMNS, "cost"], *rows]))
        options = ["--replace", replaced] if replaced else []
        options += ["--replace-by", ",".join(by)] if by else []
        told = self.run("load", "--batch", name, *options, path)
        if by:
            key_of = itemgetter(0, *map(COLUMNS.index, by))
            keys = set(map(key_of, rows))
            assert f"of {self.remove(lambda row: key_of(row) in keys):,} earlier row" in told
        self.batches.pop(replaced, None)
        self.batches[name] = rows
        return name

    def withdraw(self, count):
        before = len(self.facts(self.batches))
        people = self.chance.sample(sorted(set(PEOPLE) - self.withdrawn), count)
        self.withdrawn.update(people)
        lost = before - len(self.facts(self.batches))
        # Earlier releases lack the option, and allow any id.
        options = ["--allow-unknown"] if self.cluster.program.parent == BIN else []
        assert f"removing {lost:,} row" in self.run("withdraw", *options, *people)

    def retract(self, name):
        lost = len(self.facts({name: self.batches.pop(name)}))
        assert f"removing {lost:,} row" in self.run("retract", "--batch", name)

    def retract_where(self):
        site, drug = f"s{self.chance.randrange(9)}", f"d{self.chance.randrange(12)}"
        lost = self.remove(lambda row: row[1] == site and row[2] <= drug)
        told = self.run("retract", "--where", f"site = '{site}' AND drug <= '{drug}'")
        assert (f"removing {lost:,} row" if lost else "no fact matches") in told

    def back_up_and_restore(self, folder):
        self.cluster.run("backup", "--to", folder, "--keep", 1)
        assert not self.traces(folder.glob("files/*"))
        self.run("drop")
        self.cluster.run("restore", "--from", folder)

    def release(self, name):
        self.cluster.run("release create", name)
        self.releases[name] = dict(self.batches)

    def drop_release(self, name):
        self.cluster.run("release drop", name)
        del self.releases[name]

    def check(self):
        with self.cluster.connect() as session:
            session.execute("SET shellcube.result_cache = off")
            for release, batches in {"": self.batches, **self.releases}.items():
                session.execute(f"SET shellcube.release = '{release}'")
                facts = self.facts(batches)
                for position, column in enumerate(COLUMNS):
                    costs = defaultdict(list)
                    for row in facts:
                        costs[row[position]].append(row[-1])
                    totals = sorted((key, len(its), sum(its)) for key, its in costs.items())
                    assert sorted(session.execute(TOTALS.format(column))) == totals
                visits = Counter(row[0] for row in facts)
                assert dict(session.execute(VISITS).fetchall()) == Counter(visits.values())

    def is_from_a_cube(self, column):
        with self.cluster.connect() as session:
            session.execute("SET shellcube.result_cache = off")
            plan = session.execute("EXPLAIN ANALYZE " + TOTALS.format(column)).fetchall()
        return "Path: cube" in str(plan)

    def traces(self, paths):
        """The removed ids and labels that those files have."""
        stored = []
        for path in paths:
            with contextlib.suppress(FileNotFoundError):
                stored.append(path.read_bytes())
        held = {name for batches in [self.batches, *self.releases.values()] for name in batches}
        removed = self.withdrawn | {f"in-{name}" for name in set(self.names) - held}
        return {text for text in removed if any(text.encode() in one for one in stored)}

    def on_nodes(self, pattern="*"):
        return list(self.cluster.folder.glob(f"data/node-*/*/files-v1/{pattern}"))

    def runs(self):
        return {path.read_bytes() for path in self.on_nodes("*-1-*-*-*-*")}

    def check_purge(self):
        wait_until(lambda: self.cluster.status()["purged"], 180)
        assert not self.traces(self.on_nodes())
        self.check()
        wait_until(lambda: self.is_from_a_cube("site"))


def test_cubes_serve_beside_marks_that_overlap(make_cluster):
    cluster = make_cluster(nodes=3, disks=1)
    visits = Visits(cluster, 1)
    small, smaller, large = (visits.load(rows) for rows in (900, 700, 20_000))
    visits.load(30_000)
    wait_until(lambda: cluster.status()["shards_to_compact"] == 0)
    cluster.kill(*CONTROLLERS)  # So nothing is purged.

    def check(*columns):
        wait_until(lambda: all(map(visits.is_from_a_cube, columns)))
        visits.check()

    runs = visits.runs()
    visits.withdraw(20)
    check("site")
    visits.retract(small)
    check("site")
    for _ in range(20):
        visits.is_from_a_cube("drug")
    visits.run("optimize")
    check("site", "drug")
    visits.withdraw(20)
    check("site", "drug")
    visits.retract(large)  # Too much to subtract from the groups.
    check("site", "drug")
    assert visits.runs() == runs
    visits.load(500, replaced=smaller)
    check("site", "drug")
    visits.load(500, by=["site", "drug"])
    visits.retract_where()
    check("site", "drug")
    assert visits.traces(visits.on_nodes()) >= visits.withdrawn

    cluster.start(*CONTROLLERS)
    visits.check_purge()
    check("site", "drug")


@pytest.mark.parametrize("kept", [False, True])
def test_a_new_layout_leaves_marked_rows_out(make_cluster, kept):
    cluster = make_cluster(nodes=3, disks=1)
    visits = Visits(cluster, 2)
    visits.load(200)
    retracted = visits.load(200)
    cluster.kill(*CONTROLLERS)
    visits.withdraw(100)
    if kept:
        visits.release("before")
    visits.retract(retracted)
    visits.load(100, by=["person"])
    for rows in (60_000, 100):
        visits.load(rows)
        wait_until(lambda: visits.is_from_a_cube("site"))
        visits.check()
    cluster.start(*CONTROLLERS)
    visits.check_purge()


def test_loads_and_removals_go_on_beside_new_layouts_and_splits(make_cluster):
    cluster = make_cluster(nodes=3, disks=1)
    visits = Visits(cluster, 4)
    visits.load(60_000)
    for group, change in {"drug": partial(visits.load, 300), "site": visits.retract_where}.items():
        path = cluster.folder / "altered.toml"
        path.write_text(f'fragment_by = ["{group}"]' + SCHEMA.replace('"site"]]', f'"{group}"]]'))
        wait_until(lambda: cluster.status()["shards_to_compact"] == 0)
        runs = set(visits.on_nodes("*-1-*-*-*-*"))
        with cluster.spawn("alter", path) as altering:
            while altering.poll() is None and set(visits.on_nodes("*-1-*-*-*-*")) <= runs:
                continue
            altering.send_signal(signal.SIGSTOP)
            try:
                # A second change would be that of its last step, which has the lock.
                is_building = len(re.findall(ALTER, str(cluster.status()["changes"]))) == 1
                change()
                assert not (is_building and re.search(ALTER, visits.stderr))
            finally:
                altering.send_signal(signal.SIGCONT)
            told = altering.communicate()[1]
        assert altering.returncode == 0, told
        wait_until(partial(visits.is_from_a_cube, group))
        visits.check()
    visits.release("before")
    visits.load(300, by=["site"])
    with cluster.spawn("node add", "--count", 3) as adding:
        while adding.poll() is None:
            visits.load(100)
        told = adding.communicate()[1]
    assert adding.returncode == 0, told
    visits.check_purge()


def test_a_backup_after_a_removal_has_no_trace_of_it(make_cluster, tmp_path):
    cluster = make_cluster(nodes=3, disks=1)
    visits = Visits(cluster, 3)
    visits.load(5000)
    cluster.kill(*CONTROLLERS)
    visits.retract(visits.load(100))
    visits.withdraw(3)
    cluster.run("backup", "--to", tmp_path / "backup")
    files = list(tmp_path.glob("backup/files/*"))
    assert files and not visits.traces(files)


@pytest.mark.parametrize("seed", [1, 2])
def test_random_changes_beside_purges_and_kills(make_cluster, tmp_path, seed):
    cluster = make_cluster(nodes=4, disks=1)
    visits = Visits(cluster, seed)
    chance = visits.chance
    visits.load(20_000)
    for step in range(36):
        size = chance.choice([50, 600, 6000])
        batch = chance.choice([*visits.batches][1:] or [visits.load(size)])
        match chance.randrange(14):
            case _ if step == 24:
                visits.back_up_and_restore(tmp_path / "backup")
            case 0 | 1 | 2:
                visits.withdraw(chance.choice([1, 5, 40]))
            case 3:
                visits.retract(batch)
            case 4:
                visits.load(size, replaced=batch)
            case 5 | 6 if len(visits.releases) < 2:
                visits.release(f"r{step}")
            case 5 | 6:
                visits.drop_release(chance.choice([*visits.releases]))
            case 7:
                cluster.restart(f"node-{chance.randrange(4)}", chance.choice(CONTROLLERS))
            case 8 | 9:
                visits.retract_where()
            case 10 | 11:
                visits.load(size, by=chance.choice([["site"], ["drug", "site"]]))
            case _:
                visits.load(size)
        visits.check()
    visits.check_purge()
    for name in [*visits.releases]:
        visits.drop_release(name)
    visits.check_purge()


def test_participant_sets_outlast_a_batch_that_leaves_as_whole_runs(make_cluster):
    cluster = make_cluster(nodes=3, disks=1)
    cluster.create(SCHEMA)
    sql = "SELECT count(*) FROM (SELECT FROM visits GROUP BY person HAVING bool_or(site = 's1')) c"

    def load(batch, people):
        path = cluster.folder / "facts.csv"
        rows = (f"p{person},s{person % 10},d,n,1" for person in people)
        path.write_text("\n".join([",".join([*COLUMNS, "cost"]), *rows]))
        cluster.load("visits", batch, path)

    def reads_sets():
        with cluster.connect(options="-c shellcube.result_cache=off") as session:
            for _ in range(60):
                assert session.execute(sql).fetchone() == (170,)
            return "Sets Read" in str(session.execute(f"EXPLAIN ANALYZE {sql}").fetchall())

    load("first", [*range(1700)] * 10)
    cluster.run("down", "--name", *CONTROLLERS)
    load("mistake", range(1700, 2700))  # Most slices then have a second word of participants.
    cluster.run("retract", "--table", "visits", "--batch", "mistake")
    wait_until(reads_sets)
    cluster.start(*CONTROLLERS)
    wait_until(lambda: reads_sets() and cluster.status()["purged"], 180)
