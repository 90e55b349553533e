"""Two clusters change one table, back it up and restore each other's backups, as a seed says.

The model knows facts and columns only by numbers that never recur, and each removal by the numbers
that it took. The clusters see the same few names again and again.
"""

import copy
import itertools
import random
import re
from collections.abc import Callable
from dataclasses import dataclass, field

NAMES = "abcde"
UNDONE = "batch", "where", "correct"  # The kinds of deed that a restore undoes.
WEIGHTS = {
    "load": 3,
    "load_again": 2,
    "correct": 2,
    "retract_batch": 1,
    "retract_where": 3,
    "withdraw": 1,
    "add_column": 2,
    "rename": 3,
    "drop_column": 1,
    "release": 2,
    "back_up": 4,
    "restore": 5,
}


@dataclass(eq=False)
class Deed:
    """Something that a restore must repeat, or may undo."""

    kind: str
    subject: object = None
    took: frozenset = frozenset()  # Facts' serial numbers.
    matches: Callable = lambda _: False
    batches: frozenset = frozenset()  # Those that it may have reached.


@dataclass
class Table:
    columns: dict  # Names, by their numbers, in the table's order.
    facts: set = field(default_factory=set)
    batches: dict = field(default_factory=dict)  # Whether each is still held.
    releases: dict = field(default_factory=dict)  # The facts of each (name, time).

    def held(self):
        return [name for name, is_held in self.batches.items() if is_held]


@dataclass
class Backup:
    table: Table
    deeds: set
    releases: set
    undone: set


class Site:
    def __init__(self, cluster, folder):
        self.cluster, self.folder = cluster, folder
        self.table, self.deeds = None, set()
        self.releases = set()
        self.backups = {}
        self.told = set()  # The withdrawals that its folder has had notice of.
        self.undone = set()  # Deeds that it need no longer know of.

    def run(self, *command, check=True):
        print(self.folder.name, *command, flush=True)
        return self.cluster.run(*command, check=check)

    def clear(self):
        self.cluster.run("drop", "--table", "t", check=False)
        for (name,) in self.cluster.query("SELECT release FROM shellcube.releases"):
            self.cluster.run("release drop", name)


class History:
    def __init__(self, clusters, folder, seed):
        self.sites = [Site(one, folder / f"site{place}") for place, one in enumerate(clusters)]
        self.folder, self.chance = folder, random.Random(seed)
        self.clock = itertools.count(1)
        self.entity = f"id{seed}"  # So that other histories' withdrawals are of other people.
        self.entity_type = ("bigint", "text", None)[seed % 3]
        self.people = list(range(20))
        self.rows = {}  # By serial number.
        self.loads = []

    def play(self, steps):
        first, second = self.sites
        for site in self.sites:
            site.clear()
        first.table = Table({next(self.clock): name for name in NAMES[:3]})
        first.run("create", self.schema(first.table.columns))
        self.load(first)
        self.back_up(first)
        self.restore(second)
        for step in self.chance.choices(list(WEIGHTS), list(WEIGHTS.values()), k=steps):
            site = self.chance.choice([first, first, second])
            getattr(self, step if site.table else "restore")(site)
            if site.table:
                self.check(site)

    def check(self, site):
        table = site.table
        versions = {"": table.facts} | {name: its for (name, _), its in table.releases.items()}
        with site.cluster.connect() as session:
            listed = session.execute("SELECT release FROM shellcube.releases").fetchall()
            assert sorted(listed) == sorted((name,) for name, _ in site.releases)
            shown = [one.name for one in session.execute("TABLE t LIMIT 0").description]
            assert [one for one in shown if one in NAMES] == [*table.columns.values()], (
                table.columns
            )
            for release, facts in versions.items():
                session.execute(f"SET shellcube.release = '{release}'")
                sql = f"SELECT serial, {', '.join(table.columns.values())} FROM t ORDER BY 1"
                wanted = [(one, *map(self.rows[one].get, table.columns)) for one in sorted(facts)]
                assert session.execute(sql, prepare=False).fetchall() == wanted, release
                assert session.execute("SELECT count(*) FROM t").fetchone() == (len(facts),)

    def note(self, site, kind, subject=None, matches=lambda _: False):
        took = frozenset(one for one in site.table.facts if matches(self.rows[one]))
        if took or kind not in ("where", "correct"):
            reached = [subject] if kind == "batch" else site.table.held()
            site.table.facts -= took
            site.deeds.add(Deed(kind, subject, took, matches, frozenset(reached)))

    def schema(self, columns):
        lines = ['table = "t"']
        if self.entity_type:
            lines.append(f'entity = "{self.entity} {self.entity_type}"')
        lines += ['measures = ["serial bigint"]', "[dimensions]"]
        for key, name in columns.items():
            lines.append(f'd{key} = ["{name} {"text" if key % 2 else "integer"}"]')
        (path := self.folder / "t.toml").write_text("\n".join(lines))
        return path

    def draw_row(self, columns):
        row = {key: (str if key % 2 else int)(self.chance.randrange(4)) for key in columns}
        return row | {"person": self.chance.choice(self.people) if self.entity_type else 0}

    def load_rows(self, site, rows, *options):
        batch, columns = f"b{next(self.clock)}", dict(site.table.columns)
        rows = {next(self.clock): row | {"batch": batch} for row in rows}
        self.rows |= rows
        lines = [[self.entity, "serial", *columns.values()]]
        lines += [[row["person"], one, *map(row.get, columns)] for one, row in rows.items()]
        path = self.folder / f"{batch}.csv"
        text = "".join(",".join(map(str, line)) + "\n" for line in lines)
        path.write_text(text.replace("None", ""))
        command = "load", "--table", "t", "--batch", batch, "--skip-unknown", path, *options
        site.run(*command)
        site.table.facts |= rows.keys()
        site.table.batches[batch] = True
        return batch, columns, set(rows), command

    def load(self, site):
        rows = [self.draw_row(site.table.columns) for _ in range(40)]
        self.loads.append(self.load_rows(site, rows))

    def load_again(self, site):
        """Repeats a load that another history has."""
        table = site.table
        for batch, columns, facts, command in self.loads:
            if batch in table.batches or columns != table.columns:
                continue
            site.run(*command, *(["--skip-withdrawn"] if self.entity_type else []))
            table.batches[batch] = True
            table.facts |= facts
            for deed in site.deeds:
                table.facts -= self.withdrawn_by(deed)
            return

    def withdrawn_by(self, deed):
        rows = self.rows.items() if deed.kind == "withdraw" else ()
        return {one for one, row in rows if deed.matches(row)}

    def some_facts(self, site, count):
        facts = sorted(site.table.facts) or sorted(self.rows)
        return [self.rows[one] for one in self.chance.choices(facts, k=count)]

    def correct(self, site):
        columns = site.table.columns
        key = self.chance.sample(list(columns), min(len(columns), self.chance.randint(1, 2)))
        rows = [
            self.draw_row(columns) | {part: old.get(part) for part in ("person", *key)}
            for old in self.some_facts(site, 4 if self.entity_type else 1)
            if old["person"] in self.people
        ]
        if not rows:
            return

        def matches(old):
            return any(all(old.get(part) == row[part] for part in ("person", *key)) for row in rows)

        self.note(site, "correct", matches=matches)
        self.load_rows(site, rows, "--replace-by", ",".join(columns[part] for part in key))
        if self.chance.random() < 0.8:
            self.back_up(site)

    def retract_batch(self, site):
        if held := site.table.held()[1:]:
            batch = self.chance.choice(held)
            self.note(site, "batch", batch, matches=lambda row: row["batch"] == batch)
            site.table.batches[batch] = False
            site.run("retract", "--table", "t", "--batch", batch)

    def retract_where(self, site):
        [like] = self.some_facts(site, 1)
        keys = self.chance.choices(list(site.table.columns), k=2)
        terms = [
            site.table.columns[key] + (" IS NULL" if like.get(key) is None else f" = {like[key]!r}")
            for key in keys
        ]
        self.note(site, "where", None, lambda row: all(row.get(k) == like.get(k) for k in keys))
        site.run("retract", "--table", "t", "--where", " AND ".join(terms))

    def withdraw(self, site):
        if self.entity_type and len(self.people) > 5:
            person = self.people.pop(self.chance.randrange(len(self.people)))
            self.note(site, "withdraw", matches=lambda row: row["person"] == person)
            for facts in site.table.releases.values():
                facts -= {one for one in facts if self.rows[one]["person"] == person}
            site.run("withdraw", "--table", "t", "--allow-unknown", person)
            if site.backups:
                site.told |= {deed for deed in site.deeds if deed.kind == "withdraw"}

    def free_name(self, site):
        free = [name for name in NAMES if name not in site.table.columns.values()]
        return self.chance.choice(free)

    def add_column(self, site):
        if len(site.table.columns) < len(NAMES) - 1:
            site.table.columns[next(self.clock)] = self.free_name(site)
            site.run("alter", self.schema(site.table.columns))

    def rename(self, site):
        columns = site.table.columns
        key, name = self.chance.choice(list(columns)), self.free_name(site)
        option, columns[key] = f"{columns[key]}={name}", name
        site.run("alter", self.schema(columns), "--rename", option)

    def drop_column(self, site):
        left = dict(site.table.columns)
        if len(left) < 3:
            return
        name = left.pop(key := self.chance.choice(list(left)[1:]))
        done = site.run("alter", self.schema(left), "--drop", name, check=False)
        if done.returncode == 0:
            site.table.columns = left
            self.note(site, "drop", key)
        else:
            assert site.releases and "kept for release" in done.stderr, done.stderr

    def release(self, site):
        """Names one, or drops the one that has the name."""
        name = self.chance.choice(["q1", "q2"]) + site.folder.name
        if release := next((one for one in site.releases if one[0] == name), None):
            site.releases.remove(release)
            site.table.releases.pop(release, None)
            self.note(site, "release", release)
            site.run("release drop", name)
        else:
            site.releases.add(release := (name, next(self.clock)))
            site.table.releases[release] = set(site.table.facts)
            site.run("release create", name)

    def back_up(self, site):
        told = site.run("backup", "--to", site.folder).stdout
        epoch = int(re.findall(r"backed up epoch (\d+)", told)[-1])
        site.backups[epoch] = Backup(
            copy.deepcopy(site.table),
            set(site.deeds),
            set(site.releases),
            set(site.undone),
        )

    def restore(self, site):
        source = self.chance.choice([one for one in self.sites if one.backups])
        epoch = self.chance.choice(list(source.backups)[-3:])
        saved, latest = source.backups[epoch], source.backups[max(source.backups)]
        known = site.deeds | latest.deeds | source.told
        if site.table:
            site.run("drop", "--table", "t")
            site.table = None
        # It must ask if facts would return, and may only if a removal has reached their batches.
        standing = ((site.deeds - site.undone) | (latest.deeds - latest.undone)) - saved.deeds
        must_ask = any(deed.kind in UNDONE and deed.took & saved.table.facts for deed in standing)
        later = known - (saved.deeds - saved.undone)
        reaching = {
            deed for deed in later if deed.kind in UNDONE and deed.batches & {*saved.table.held()}
        }
        drops = {deed.subject for deed in known if deed.kind == "drop"}

        command = "restore", "--from", source.folder, "--epoch", epoch
        done = site.run(*command, check=False)
        if has_asked := "--as-it-was" in done.stderr:
            is_of_a_namesake = "added anew" in done.stderr and drops - saved.table.columns.keys()
            assert reaching or is_of_a_namesake, done.stderr
            done = site.run(*command, "--as-it-was", check=False)
        print(done.stdout, done.stderr if done.returncode else "")
        assert has_asked or not must_ask
        if done.returncode != 0:
            assert "kept for release" in done.stderr and saved.releases, done.stderr
            assert drops & saved.table.columns.keys(), done.stderr
            return

        site.undone |= latest.undone - site.deeds
        if has_asked and site is not source:
            site.undone |= {deed for deed in known if deed.batches & {*saved.table.held()}}
        site.table, site.deeds = copy.deepcopy(saved.table), known
        site.releases |= saved.releases
        for deed in known:
            for facts in site.table.facts, *site.table.releases.values():
                facts -= self.withdrawn_by(deed)
            if deed.kind == "drop":
                site.table.columns.pop(deed.subject, None)
            elif deed.kind == "release":
                site.releases.discard(deed.subject)
                site.table.releases.pop(deed.subject, None)
