"""Draws an operator's commands and the faults that hit them. A seed fixes both, but not timing."""

import functools
import itertools
import random
import re
import time

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from analysts import add_analyst
from harness import wait_until
from small_disks import leave_room
from table_life.checks import check_files, check_groups, check_rows
from table_life.model import ENTITY, KIND, SERIAL, WIDER, Column, Model

NAMES = [f"c{number}" for number in range(10)]  # Few, so that they are used again.
WEIGHTS = {
    "load": 2,
    "alter_beside_load": 2,
    "replace_batch": 1,
    "correct": 3,
    "withdraw": 2,
    "retract_batch": 1,
    "retract_where": 3,
    "release": 2,
    "drop_release": 2,
    "add_column": 4,
    "rename": 2,
    "widen": 1,
    "drop_column": 3,
    "back_up": 2,
    "restore": 2,
    "grant": 1,
    "optimize": 1,
    "add_node": 1,
    "switch_controllers": 2,
    "purge": 1,
}


def total(rows):
    return len(rows), sum(row[SERIAL] for row in rows)


class Life:
    def __init__(self, cluster, disks, seed):
        self.cluster, self.disks, self.folder = cluster, disks, cluster.folder.parent
        self.chance = random.Random(seed)
        self.numbers = itertools.count(KIND + 1)
        self.serials = itertools.count()
        self.model = Model(
            [
                Column(ENTITY, "person", "text"),
                Column(SERIAL, "serial", "bigint"),
                Column(KIND, "kind", "text", "d0"),
            ]
        )
        self.people = [f"<person{number}>" for number in range(300)]
        self.backups = {}  # By epoch: what restoring it would give.
        self.quoted = set()  # A condition's text is kept.
        self.traced = []
        self.tested = {}  # By release: the columns that have removed facts since.
        self.granted, self.policy = set(), None
        self.controllers = [one["name"] for one in cluster.status()["controllers"]]
        self.has_controllers = True
        self.analyst = add_analyst(cluster, "ana")

    def live(self, rounds):
        """Each round has every kind of step."""
        for _ in range(6):
            self.draw_column()
        self.cluster.create(self.model.schema())
        deck = [name for name, weight in WEIGHTS.items() for _ in range(weight)]
        steps = [step for _ in range(rounds) for step in self.chance.sample(deck, len(deck))]
        for step in ["load", "grant", "back_up", *steps, "purge"]:
            self.before = self.model.copy()
            getattr(self, step)()
            self.check()
        assert not self.cluster.crashes()

    def check(self):
        model = self.model
        with self.cluster.connect() as session:
            shown = session.execute("TABLE life LIMIT 0").description
            assert {one.name for one in shown} == {one.name for one in model.columns}
            for release, rows in {"": model.rows, **model.releases}.items():
                session.execute(f"SET shellcube.release = '{release}'")
                check_rows(session, model.columns, rows)
                for _ in range(3):
                    check_groups(session, model, rows, self.chance)
        with self.analyst() as session:
            if granted := [column for column in model.columns if column.key in self.granted]:
                rows = [row for row in model.rows if not self.policy or row.get(self.policy) == 1]
                check_rows(session, granted, rows)
            for column in model.columns:
                if column not in granted:
                    with pytest.raises(psycopg.errors.InsufficientPrivilege):
                        session.execute(f"SELECT {column.name} FROM life")

    def run(self, *command, needs_room=True, refusal=None):
        """Under some fault, and then again if that failed. False if it was refused so."""
        members = [name for name in self.members() if self.cluster.member(name)["pid"]]
        victim, delay = self.chance.choice(members), self.chance.expovariate(10)
        fault = self.chance.choice(["", "", "command", victim, "full disks"])
        print(*command, f"[{fault}]", flush=True)
        if fault == "full disks":
            # A disk that was full a moment ago may not have taken its reserve back.
            needs_room |= not all((disk / "reserve").exists() for disk in self.disks)
            leave_room(self.disks, self.chance.choice([0, 50_000]))
        with self.cluster.spawn(*command) as process:
            time.sleep(delay if fault else 0)
            if fault == "command":
                process.kill()
            elif fault == victim:
                self.cluster.restart(victim)
            self.watch(process)
            told = process.communicate()[1]
        if fault == "full disks":
            for disk in self.disks:
                (disk / "other").unlink()
        if process.returncode != 0 and fault and (fault != "full disks" or needs_room):
            print("  again, after:", told.strip(), flush=True)
            process = self.cluster.run(*command, check=False)
            told = process.stderr
        assert process.returncode == 0 or (refusal and re.search(refusal, told)), told
        return process.returncode == 0

    def members(self):
        return ["node-0", "node-1", "node-2", "gateway-0", "catalog-0", self.controllers[0]]

    def watch(self, process):
        """Until it ends, a statement sees all of its change or none."""
        totals = total(self.before.rows), total(self.model.rows)

        def has_ended():
            sql = "SELECT count(*), coalesce(sum(serial), 0) FROM life"
            if self.before.columns:
                assert self.cluster.query(sql)[0] in totals
            return process.poll() is not None

        wait_until(has_ended, timeout=300)

    def lasting(self, change):
        """Makes a change that a restore repeats."""
        for model in self.model, *self.backups.values():
            change(model)

    def note_tested(self, columns):
        for keys in self.tested.values():
            keys.update(column.key for column in columns)

    def draw_batch(self, like=(), key=()):
        """Adds it to the model, and gives the command that loads it."""
        chance, model, batch = self.chance, self.model, f"b{next(self.numbers)}"
        given = [one for one in model.columns if one.key <= KIND or chance.random() < 0.9]
        rows = []
        for old in like or [{}] * chance.choice([5, 200, 1500]):
            person = old.get(ENTITY) or chance.choice(self.people)
            row = {one.key: one.draw(chance, person) for one in given}
            row |= {one.key: old[one.key] for one in key if one in given and one.key in old}
            rows.append(row | {ENTITY: person, SERIAL: next(self.serials), "batch": batch})
        path = self.folder / f"{batch}.parquet"
        written = {one.name: [row.get(one.key) for row in rows] for one in (*given, *key)}
        pq.write_table(pa.table(written), path)
        if key:
            keys = {(row[ENTITY], *(row.get(one.key) for one in key)) for row in rows}
            model.retract(lambda row: (row[ENTITY], *(row.get(one.key) for one in key)) in keys)
        model.rows = model.rows + rows
        model.batches.append(batch)
        return "load", "--table", "life", "--batch", batch, "--missing-null", path

    def load(self):
        self.run(*self.draw_batch())

    def alter_beside_load(self):
        """Either order gives the same facts."""
        command = *self.draw_batch(), "--skip-unknown"
        with self.cluster.spawn(*command) as loader:
            self.chance.choice([self.rename, self.drop_column])()
            told = loader.communicate()[1]
        if loader.returncode != 0:
            print("  loading again, after:", told.strip(), flush=True)
            self.cluster.run(*command)

    def replace_batch(self):
        if self.model.batches:
            batch = self.chance.choice(self.model.batches)
            self.model.retract_batch(batch)
            self.run(*self.draw_batch(), "--replace", batch)

    def correct(self):
        if self.model.rows:
            key = self.chance.sample(self.model.columns[2:], self.chance.randint(1, 2))
            self.note_tested(key)
            like = self.chance.choices(self.model.rows, k=30)
            self.run(*self.draw_batch(like, key), "--replace-by", ",".join(one.name for one in key))

    def withdraw(self):
        people = self.chance.sample(self.people, self.chance.choice([1, 8]))
        self.people = [person for person in self.people if person not in people]
        self.people += [f"<person{1000 + next(self.numbers)}>" for _ in people]
        self.lasting(lambda model: model.withdraw(people))
        self.run("withdraw", "--table", "life", "--allow-unknown", *people, needs_room=False)

    def retract_batch(self):
        if self.model.batches:
            batch = self.chance.choice(self.model.batches)
            self.model.retract_batch(batch)
            self.run("retract", "--table", "life", "--batch", batch, needs_room=False)

    def retract_where(self):
        if not self.model.rows:
            return
        like = self.chance.choice(self.model.rows)
        levels = self.chance.choices(self.model.levels(), k=2)
        terms = []
        for level in levels:
            value = like.get(level.key)
            terms.append(f"{level.name} {'IS NULL' if value is None else f'= {value!r}'}")
            self.quoted.add(value)
        keys = [level.key for level in levels]
        self.note_tested(levels)
        taken = {
            row[SERIAL] for row in self.model.rows if all(row.get(k) == like.get(k) for k in keys)
        }
        self.model.retract(lambda row: row[SERIAL] in taken)
        self.run("retract", "--table", "life", "--where", " AND ".join(terms), needs_room=False)

    def release(self):
        name = f"r{next(self.numbers)}"
        self.model.releases[name], self.tested[name] = self.model.rows, set()
        self.run("release create", name, needs_room=False)

    def drop_release(self):
        if self.tested:
            del self.tested[name := self.chance.choice(list(self.tested))]
            self.lasting(lambda model: model.releases.pop(name, None))
            self.run("release drop", name, needs_room=False, refusal="there is no release")

    def free_name(self):
        taken = {column.name for column in self.model.columns}
        return self.chance.choice([name for name in NAMES if name not in taken])

    def draw_column(self):
        chance, columns = self.chance, self.model.columns
        column = Column(next(self.numbers), self.free_name(), "")
        if chance.random() < 0.6:
            column.type = chance.choice(["text", "integer"])
            column.dimension = f"d{chance.randrange(4)}"
        else:
            column.type = chance.choice(["bigint", "bigint", *WIDER])
            column.is_traced = column.type == "bigint"
            self.traced += [column] * column.is_traced
        columns.insert(chance.randint(2, len(columns)), column)

    def alter(self, *options, refusal=None):
        (path := self.folder / "life.toml").write_text(self.model.schema())
        return self.run("alter", path, *options, needs_room=False, refusal=refusal)

    def add_column(self):
        if len(self.model.columns) <= len(NAMES):
            self.draw_column()
            self.alter()

    def rename(self):
        column, name = self.chance.choice(self.model.columns[2:]), self.free_name()
        option = f"{column.name}={name}"
        self.model.rename(column.key, name)
        self.alter("--rename", option)

    def widen(self):
        if narrow := [column for column in self.model.columns if column.type in WIDER]:
            column = self.chance.choice(narrow)
            column.type = WIDER[column.type]
            self.alter()

    def drop_column(self):
        columns = [column for column in self.model.columns if column.key > KIND]
        if len(columns) < 2:
            return
        column = self.chance.choice(columns)
        self.model.drop(column.key)
        drop = functools.partial(self.alter, "--drop", column.name)
        may_be_needed = any(column.key in keys for keys in self.tested.values())
        if column.key == self.policy:
            assert not drop(refusal="tests column")
        elif drop(refusal=may_be_needed and "kept for release"):
            self.lasting(lambda model: model.drop(column.key))
            return
        self.model.columns = self.before.columns

    def grant(self):
        who = "--table", "life", "--user", "ana"
        columns = self.chance.sample(self.model.columns[1:], 2)
        self.granted.update(column.key for column in columns)
        self.run("grant", *who, "--columns", ",".join(column.name for column in columns))
        if numbers := [level for level in self.model.levels() if level.type != "text"]:
            level = self.chance.choice(numbers)
            self.policy = level.key
            self.run("policy add", "p", *who, "--where", f"{level.name}=1")

    def back_up(self):
        self.run("backup", "--to", self.folder / "backup")
        [(epoch,)] = self.cluster.query("SELECT shellcube.epoch()")
        self.backups[epoch] = self.model.copy()

    def restore(self):
        epoch = self.chance.choice(list(self.backups)[-3:])
        self.backups = {one: model for one, model in self.backups.items() if one <= epoch}
        self.before = Model([])
        self.cluster.run("drop", "--table", "life")
        self.model, self.granted = self.backups[epoch].copy(), set()
        self.run("restore", "--from", self.folder / "backup", "--epoch", epoch, "--as-it-was")
        if self.policy and not self.model.column(self.policy):
            self.cluster.run("policy remove", "p", "--user", "ana")
            self.policy = None
        self.granted = {SERIAL}
        self.cluster.run("grant", "--table", "life", "--user", "ana", "--columns", "serial")

    def optimize(self):
        self.run("optimize", "--table", "life", refusal="still erasing facts|too full")

    def add_node(self):
        if len(self.cluster.status()["nodes"]) < 6:
            self.cluster.run("node add", "--no-wait")

    def switch_controllers(self):
        """Without them, marks gather."""
        print("controllers", "stop" if self.has_controllers else "start", flush=True)
        (self.cluster.kill if self.has_controllers else self.cluster.start)(*self.controllers)
        self.has_controllers = not self.has_controllers

    def purge(self):
        if not self.has_controllers:
            self.switch_controllers()
        print("awaiting the purge", flush=True)
        wait_until(lambda: self.cluster.status()["purged"], timeout=300)
        check_files(self.cluster.folder / "data", self.model, self.quoted, self.traced)
