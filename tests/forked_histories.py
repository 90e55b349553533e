"""Two clusters change one table, back it up and restore each other's backups, as a seed says.

The model knows facts and columns only by numbers that never recur, and each removal by the numbers
that it took. The clusters see the same few names again and again.
"""

import copy
import itertools
import random
import re
from collections.abc import Callable
from dataclasses import dataclass, field, replace

NAMES = "abcde"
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
    """Something that a restore may have to repeat."""

    kind: str
    time: int
    subject: object = None
    took: frozenset = frozenset()  # Facts' serial numbers.
    columns: frozenset = frozenset()
    matches: Callable = lambda _: False
    missed: frozenset = frozenset()  # Facts of its table's batches that matched, and had gone.
    loaded: int = 0  # When the batch that it retracted was.


@dataclass(frozen=True)
class Past:
    """The times of the changes of columns that a table made, and of all that it knew of."""

    made: frozenset
    seen: frozenset


@dataclass
class Table:
    columns: dict  # Names, by their numbers, in the table's order.
    facts: set = field(default_factory=set)
    batches: dict = field(default_factory=dict)  # When each was loaded, or None if it is retracted.
    last_load: int = 0  # Of any of those.
    releases: dict = field(default_factory=dict)  # The facts of each (name, time).
    dropped: dict = field(default_factory=dict)  # Columns' last names.
    undone: set = field(default_factory=set)  # The batches of corrections.
    made: set = field(default_factory=set)
    seen: set = field(default_factory=set)
    renamed: set = field(default_factory=set)  # Its first columns count as such.
    heard: dict = field(default_factory=dict)  # The names that its restore had heard of.

    def naming(self, earlier):
        """What columns were last called. Nothing shows that it had an added one under its first
        name."""
        own = {key: name for key, name in self.columns.items() if key in self.renamed}
        older = (self.heard | earlier).items()
        gone = own.keys() | self.dropped.keys()
        return {
            key: name for key, name in older if key not in gone and name not in own.values()
        } | own

    def past(self):
        return Past(frozenset(self.made), frozenset(self.seen | self.made))


@dataclass
class Backup:
    table: Table
    deeds: set
    releases: set
    pasts: set


class Site:
    def __init__(self, cluster, folder):
        self.cluster, self.folder = cluster, folder
        self.table, self.deeds = None, set()
        self.releases = set()
        self.backups = {}
        self.pasts = set()
        self.undone = set()  # By its last restore.
        self.last_table = None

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
        self.first_names = {}  # By the columns' numbers.
        self.known_to = {}  # For each added column, those that its table had had by then.

    def play(self, steps):
        first, second = self.sites
        for site in self.sites:
            site.clear()
        first.table = Table({next(self.clock): name for name in NAMES[:3]})
        self.first_names |= first.table.columns
        first.table.renamed = set(first.table.columns)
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

    def note(self, site, kind, subject=None, columns=(), matches=lambda _: False):
        took = frozenset(one for one in site.table.facts if matches(self.rows[one]))
        deed = Deed(kind, 0, subject, took, frozenset(columns), matches)
        if kind in ("where", "correct"):
            if not took:
                return None
            had = {one for one, row in self.rows.items() if row["batch"] in site.table.batches}
            deed.missed = frozenset(one for one in had - took if matches(self.rows[one]))
        deed.time = next(self.clock)
        site.table.facts -= took
        site.deeds.add(deed)
        if kind in ("rename", "drop"):
            site.table.made.add(deed.time)
        return deed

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
        site.table.batches[batch] = site.table.last_load = next(self.clock)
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
            table.batches[batch] = table.last_load = next(self.clock)
            table.facts |= facts
            deeds = [deed for deed in site.deeds if deed.kind in ("where", "withdraw")]
            for deed in deeds:
                table.facts -= facts & (deed.took | self.withdrawn_by(deed))
            self.settle_doubts(site, deeds)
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

        earlier = set(site.deeds)
        self.note(site, "correct", matches=matches)
        load = self.load_rows(site, rows, "--replace-by", ",".join(columns[part] for part in key))
        for deed in site.deeds - earlier:
            deed.subject = load[0]
        if self.chance.random() < 0.8:
            self.back_up(site)

    def retract_batch(self, site):
        if held := [name for name, time in site.table.batches.items() if time][1:]:
            batch = self.chance.choice(held)
            deed = self.note(site, "batch", batch, matches=lambda row: row["batch"] == batch)
            deed.loaded, site.table.batches[batch] = site.table.batches[batch], None
            site.run("retract", "--table", "t", "--batch", batch)

    def retract_where(self, site):
        [like] = self.some_facts(site, 1)
        keys = self.chance.choices(list(site.table.columns), k=2)
        terms = [
            site.table.columns[key] + (" IS NULL" if like.get(key) is None else f" = {like[key]!r}")
            for key in keys
        ]
        self.note(
            site, "where", None, keys, lambda row: all(row.get(k) == like.get(k) for k in keys)
        )
        site.run("retract", "--table", "t", "--where", " AND ".join(terms))

    def withdraw(self, site):
        if self.entity_type and len(self.people) > 5:
            person = self.people.pop(self.chance.randrange(len(self.people)))
            self.note(site, "withdraw", matches=lambda row: row["person"] == person)
            for facts in site.table.releases.values():
                facts -= {one for one in facts if self.rows[one]["person"] == person}
            site.run("withdraw", "--table", "t", person)

    def free_name(self, site):
        free = [name for name in NAMES if name not in site.table.columns.values()]
        return self.chance.choice(free)

    def add_column(self, site):
        if len(site.table.columns) < len(NAMES) - 1:
            self.known_to[key := next(self.clock)] = {*site.table.columns, *site.table.dropped}
            site.table.columns[key] = self.first_names[key] = self.free_name(site)
            site.run("alter", self.schema(site.table.columns))

    def rename(self, site):
        columns = site.table.columns
        key, name = self.chance.choice(list(columns)), self.free_name(site)
        option, columns[key] = f"{columns[key]}={name}", name
        site.table.renamed.add(key)
        self.note(site, "rename", (key, name))
        site.run("alter", self.schema(columns), "--rename", option)

    def drop_column(self, site):
        left = dict(site.table.columns)
        if len(left) < 3:
            return
        name = left.pop(key := self.chance.choice(list(left)[1:]))
        done = site.run("alter", self.schema(left), "--drop", name, check=False)
        if done.returncode == 0:
            site.table.columns, site.table.dropped[key] = left, name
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
            site.pasts | {site.table.past()},
        )

    def restore(self, site):
        source = self.chance.choice([one for one in self.sites if one.backups])
        epoch = self.chance.choice(list(source.backups)[-3:])
        saved = source.backups[epoch]
        known = site.deeds | source.backups[max(source.backups)].deeds
        theirs = source.backups[max(source.backups)].deeds
        deeds = sorted(known - saved.deeds, key=lambda deed: (deed not in theirs, deed.time))
        sequel = known if site is source else theirs
        due = [self.as_meant(deed, saved.table) if deed in sequel else deed for deed in deeds]
        if site.table:
            site.run("drop", "--table", "t")
            site.pasts.add(site.table.past())
            site.table, site.last_table = None, site.table
        command = "restore", "--from", source.folder, "--epoch", epoch
        for choice in [], ["--corrected-facts", "omit"], ["--corrected-facts", "restore"]:
            done = site.run(*command, *choice, check=False)
            if "--corrected-facts" not in done.stderr:
                break
            assert any(deed.kind == "correct" for deed in due), done.stderr
        if "--doubtful-retractions" in done.stderr:
            assert {"correct", "where"} <= {deed.kind for deed in due}, done.stderr
            done = site.run(*command, *choice, "--doubtful-retractions", "apply", check=False)
        print(done.stdout, done.stderr if done.returncode else "")
        if done.returncode != 0:
            assert self.may_refuse(saved.table, due, done.stderr), done.stderr
            return
        undone = set(re.findall(r"brought back .* that batch (\w+) corrected", done.stdout))
        if "restore" in choice:
            undone |= {deed.subject for deed in due if deed.kind == "correct"}
        else:
            assert undone <= site.undone | source.backups[max(source.backups)].table.undone
        site.table, site.deeds = copy.deepcopy(saved.table), known
        for number, backup in source.backups.items():
            if number >= epoch:
                site.pasts |= backup.pasts
        namings = [source.backups[max(source.backups)].table.naming({})]
        namings.append(site.last_table.naming(namings[0]) if site.last_table else namings[0])
        self.alter_again(site.table, deeds, due, site.pasts, namings)
        due = [deed for deed in due if deed.kind != "correct" or deed.subject not in undone]
        site.undone = site.table.undone = site.table.undone | undone
        site.releases |= saved.releases
        site.releases -= {deed.subject for deed in known if deed.kind == "release"}
        for deed in due:
            self.repeat(deed, site.table)
        self.settle_doubts(site, due)

    def as_meant(self, deed, table):
        """A cluster that went back and added a column again changes the first one with it."""
        if deed.kind not in ("rename", "drop"):
            return deed
        key = deed.subject if deed.kind == "drop" else deed.subject[0]
        had = table.columns | table.dropped
        if key in had:
            return deed
        alike = {
            one
            for one, name in had.items()
            if one not in self.known_to[key]
            and self.first_names[key] in (self.first_names[one], name)
        }
        if alike & table.dropped.keys():
            return deed
        alike = {one for one in alike if deed.kind == "rename" or one % 2 == key % 2}  # Its type.
        if not alike or min(alike) > key:
            return deed
        return replace(
            deed, subject=min(alike) if deed.kind == "drop" else (min(alike), deed.subject[1])
        )

    def may_refuse(self, saved, due, told):
        if "kept for release" in told:
            return saved.releases and any(deed.kind == "drop" for deed in due)
        lacks_level = any(deed.columns - saved.columns.keys() for deed in due)
        return lacks_level and "can't be found without" in told

    def repeat(self, deed, table):
        loaded = {name for name, time in table.batches.items() if time and time < deed.time}
        table.facts -= {one for one in deed.took if self.rows[one]["batch"] in loaded}
        for facts in table.facts, *table.releases.values():
            facts -= self.withdrawn_by(deed)
        if deed.kind == "batch" and (deed.subject in loaded or deed.subject not in table.batches):
            table.facts -= {one for one in table.facts if deed.matches(self.rows[one])}
            if deed.subject not in table.batches:
                table.last_load = max(table.last_load, deed.loaded)
            table.batches[deed.subject] = None
        elif deed.kind == "release":
            table.releases.pop(deed.subject, None)

    def alter_again(self, table, deeds, meant, pasts, namings):
        """A rename is repeated unless the backup has a later load, or changes of columns that each
        history with the rename lacks, or another column has the name, or it has a later one. Nor is
        it if the column would end on a name that it has given up on both sides."""
        saved = table.past()
        due = [
            its
            for deed, its in zip(deeds, meant, strict=True)
            if deed.kind == "drop"
            or (
                deed.kind == "rename"
                and deed.time > table.last_load
                and any(deed.time in one.made and saved.made <= one.seen for one in pasts)
            )
        ]

        def is_stale(key, name):
            return columns.get(key) == name and all(one.get(key) != name for one in namings)

        while True:
            columns, dropped, named, made = dict(table.columns), {}, {}, []
            for deed in due:
                key, name = deed.subject if deed.kind == "rename" else (deed.subject, None)
                if key not in columns:
                    continue
                if name is None:
                    dropped[key] = columns.pop(key)
                    made.append(deed)
                elif deed.time > named.get(key, 0) and name not in columns.values():
                    columns[key], named[key] = name, deed.time
                    made.append(deed)
            stale = [deed for deed in made if deed.kind == "rename" and is_stale(*deed.subject)]
            if not stale:
                break
            due.remove(stale[-1])
        table.columns, table.heard = columns, namings[-1]
        table.dropped |= dropped
        table.renamed |= named.keys()
        table.made |= {deed.time for deed in made}
        table.seen |= {deed.time for deed in deeds}

    def settle_doubts(self, site, repeated):
        """The manual leaves open whether a removal takes a fact that it missed only because that
        had gone already."""
        doubtful = site.table.facts & {one for deed in repeated for one in deed.missed}
        site.table.facts -= doubtful - {
            one for (one,) in site.cluster.query("SELECT serial FROM t")
        }
