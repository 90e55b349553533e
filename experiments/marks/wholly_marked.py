"""Seeks wrong answers beside wholly marked runs, fragments and people: journal/fault-check.md.

Usage: SHELLCUBE_BIN=FOLDER PYTHONPATH=tests python wholly_marked.py SEED SECONDS [WAVE [ROWS]]

Statements are repeated until they earn their caches, which then outlive random changes.
New people come in waves of WAVE. With ROWS, the first batch has so many, and leaves only by
conditions. Runs have several fragments from about 800,000, and row indexes at 6 million.
"""

import contextlib
import random
import re
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import duckdb
import numpy as np
import psycopg

from harness import Cluster, wait_until
from table_life.statements import SCHEMA, STATEMENTS, TABLES

CONTROLLERS = [f"controller-{i}" for i in range(3)]
STRATEGIES = ["auto", "auto", "auto", "prune", "hashes", "first_values", "exchange", "passes"]
PATHS = re.compile("Sets Read|Path: cube|Cubes Helped")


class Model:
    """DuckDB has a schema for the present, `main`, and one for each release."""

    def __init__(self, cluster, seed, wave_size=None, lasting_rows=None):
        self.cluster, self.chance = cluster, random.Random(seed)
        self.numbers = np.random.default_rng(seed)
        self.duck = duckdb.connect(config={"threads": 1})
        self.batches = {table: [] for table in TABLES}
        self.releases, self.withdrawn, self.seen = [], set(), Counter()
        self.has_controllers, self.waves = True, 1
        self.wave_size = wave_size or [12, 400, 1000, 2000, 4000, 8000][seed % 6]
        self.id_type = "text" if seed % 5 == 0 else "bigint"
        self.hot = self.chance.sample(STATEMENTS[:15], 6) + self.chance.sample(STATEMENTS[15:], 2)
        self.hot += [STATEMENTS[0], *(sql for sql in STATEMENTS if "code = 7" in sql)]
        for table in TABLES:
            by = self.chance.choice(['["time"]', '["time", "site"]', '["wave", "time"]'])
            cluster.create(SCHEMA.format(table, self.id_type, by))
        saved = f"CREATE TABLE saved AS SELECT n::{self.id_type} person"
        saved += f" FROM generate_series(0, {3 * self.wave_size}, 7) s(n)"
        self.duck.execute(saved)
        with cluster.connect() as session:
            session.execute(saved)
        self.load("visits", rows=lasting_rows or max(6000, 20 * self.wave_size))
        self.kinds = [*range(21)]
        if lasting_rows:
            self.batches["visits"].clear()
            self.kinds += [4] * 6
        self.load("labs")

    def run(self, *words):
        told = self.cluster.run(*words).stdout.strip().replace("\n", "; ")
        print(*map(str, words[:7]), "->", told[:150], flush=True)

    def draw(self, name, rows):
        integers, choice = self.numbers.integers, self.chance.choice
        first = self.chance.randrange(self.waves)
        people = integers(first * self.wave_size, self.waves * self.wave_size, rows)
        years = choice([(2020, 2024), (2020, 2024), (2023, 2024), (2024, 2026)])
        if not self.batches["labs"]:
            years = 2020, 2024
        drawn = {"p": people, "y": integers(*years, rows), "r": integers(0, 2**40, rows)}
        stays = ~np.isin(people, list(self.withdrawn))
        self.duck.register("drawn", {key: column[stays] for key, column in drawn.items()})
        # One batch in six changes people's sex, which is otherwise constant.
        self.duck.execute(
            f"""CREATE OR REPLACE TABLE fresh AS SELECT p::{self.id_type} person, y::int yr,
            make_date(y, 1, 1 + r % 29) dt, 's' || r % 5 site, 'd' || nullif(r % 7, 6) drug,
            ['F', 'M'][1 + (p + {choice([0, 0, 0, 0, 0, 1])}) % 2] sex,
            (p // {self.wave_size})::int wave, (r % 601)::int code, '{name}' note,
            nullif(r % 997, 3) AS cost FROM drawn"""
        )
        if self.batches["labs"] and self.chance.randrange(4) == 0:
            self.duck.execute(f"UPDATE fresh SET {choice(['sex', 'site', 'drug', 'cost'])} = NULL")
        return stays.any()

    def load(self, table, rows=None, replaced=None, by=None):
        self.seen["batches"] += 1
        name = f"b{self.seen['batches']}"
        self.waves += self.chance.randrange(2)
        rows = rows or self.chance.choice([3, 60, *(self.wave_size * n for n in (1, 3, 6, 12))])
        while not self.draw(name, rows):
            self.waves += 1
        path = self.cluster.folder / "facts.parquet"
        self.duck.execute(f"COPY fresh TO '{path}'")
        self.duck.execute(f"CREATE TABLE IF NOT EXISTS {table} AS FROM fresh LIMIT 0")
        options = []
        if replaced:
            options = ["--replace", replaced]
            self.forget(table, replaced)
        if by:
            options = ["--replace-by", by]
            self.duck.execute(
                f"""DELETE FROM {table} t WHERE EXISTS (FROM fresh f
                WHERE f.person = t.person AND f.{by} IS NOT DISTINCT FROM t.{by})"""
            )
        self.run("load", "--table", table, "--batch", name, *options, path)
        self.duck.execute(f"INSERT INTO {table} FROM fresh")
        self.batches[table].append(name)

    def forget(self, table, batch):
        self.batches[table].remove(batch)
        self.duck.execute(f"DELETE FROM {table} WHERE note = '{batch}'")

    def retract(self, table, batches):
        for batch in batches:
            self.run("retract", "--table", table, "--batch", batch)
            self.forget(table, batch)

    def retract_where(self, table):
        draw = self.chance.randrange
        year, site = f"yr = {draw(2020, 2025)}", f"site = 's{draw(5)}'"
        others = [f"wave = {draw(self.waves)}", "sex = 'F'", "drug IS NULL", "yr >= 2022"]
        condition = self.chance.choice([year, year, site, f"{year} AND {site}", *others])
        self.run("retract", "--table", table, "--where", condition)
        self.duck.execute(f"DELETE FROM {table} WHERE {condition}")

    def withdraw(self):
        first = self.chance.randrange(self.waves) * self.wave_size
        people = range(first, first + self.chance.choice([1, self.wave_size // 2, self.wave_size]))
        path = self.cluster.folder / "people.csv"
        path.write_text("person\n" + "".join(f"{person}\n" for person in people))
        self.run("withdraw", "--table", "visits", "--allow-unknown", "--file", path)
        self.withdrawn.update(people)
        for schema in ["main", *self.releases]:
            for table in TABLES:
                gone = f"person::bigint BETWEEN {first} AND {people[-1]}"
                self.duck.execute(f"DELETE FROM {schema}.{table} WHERE {gone}")

    def release(self):
        if len(self.releases) == 2:
            return self.run("release drop", self.releases.pop(self.chance.randrange(2)))
        name = f"r{self.seen['changes']}"
        self.run("release create", name)
        self.releases.append(name)
        self.duck.execute(f"CREATE SCHEMA {name}")
        for table in TABLES:
            self.duck.execute(f"CREATE TABLE {name}.{table} AS FROM main.{table}")

    def switch_controllers(self):
        self.has_controllers = not self.has_controllers
        if not self.has_controllers:
            return self.run("down", "--name", *CONTROLLERS)
        self.run("start", "--name", *CONTROLLERS)
        if self.chance.randrange(2):
            self.check("main")
        wait_until(lambda: self.cluster.status()["purged"], 180)

    def change(self):
        self.seen["changes"] += 1
        choice = self.chance.choice
        table = choice(["visits", "visits", *TABLES])
        held = self.batches[table]
        match choice(self.kinds):
            case 0 | 1 | 2 if held:
                self.retract(table, choice([held[:1], held[-1:], held[-1:], [choice(held)]]))
            case 3 if self.chance.randrange(2):
                self.retract(table, held[:])
            case 4 | 5 | 6:
                self.retract_where(table)
            case 7:
                self.withdraw()
            case 8 if held:
                self.load(table, replaced=choice(held))
            case 9 | 10:
                self.load(table, by=choice(["person", "yr", "drug"]))
            case 11:
                self.release()
            case 12 | 13:
                self.switch_controllers()
            case 14:
                self.run("optimize", "--table", "visits")
            case 15 | 17:
                self.load(table)
                self.retract(table, held[-1:])
            case 16 if self.has_controllers and not self.seen["growths"]:
                self.seen["growths"] += 1
                self.run("node add", "--count", 3)
            case _:
                self.load(table)

    def compare(self, cursor, sql, expected, context):
        self.seen["answers"] += 1
        try:
            got = Counter(cursor.execute(sql).fetchall())
        except psycopg.Error as error:
            got = Counter([repr(error)])
        if got != expected:
            self.seen["wrong"] += 1
            extra, missing = list(got - expected)[:4], list(expected - got)[:4]
            print(f"WRONG with {context}: {sql}\n  extra {extra}\n  missing {missing}", flush=True)
        return got == expected

    def check(self, schema, repeats=12):
        settings = {
            "result_cache": "off",
            "release": "" if schema == "main" else schema,
            "strategy": self.chance.choice(STRATEGIES),
            "piece_values": self.chance.choice([2_000_000, 2_000_000, 5000]),
        }
        options = " ".join(f"-c shellcube.{name}={value}" for name, value in settings.items())
        self.duck.execute(f"SET search_path = '{schema},main'")
        with self.cluster.connect(options=options + " -c statement_timeout=40s") as session:
            for sql in STATEMENTS:
                expected = Counter(self.duck.execute(sql).fetchall())
                for _ in range(repeats if sql in self.hot else 1):
                    if not self.compare(session, sql, expected, settings):
                        break
                if sql in self.hot:
                    with contextlib.suppress(psycopg.Error):
                        plan = session.execute(f"EXPLAIN ANALYZE {sql}").fetchall()
                        self.seen.update(set(PATHS.findall(str(plan))))
                if sql.startswith("SELECT person"):
                    with session.transaction(), session.cursor("extract") as cursor:
                        self.compare(cursor, sql, expected, f"a cursor and {settings}")
        self.duck.execute("RESET search_path")


def main(seed, seconds, *sizes):
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(Path(folder) / "cluster")
        try:
            cluster.up("--nodes", 3, "--disks", 1)
            model = Model(cluster, seed, *sizes)
            model.switch_controllers()
            model.check("main", repeats=100)
            if seed % 2:
                model.retract_where("visits")
                model.check("main")
            end = time.monotonic() + seconds
            while time.monotonic() < end and model.seen["wrong"] < 20:
                for _ in range(model.chance.choice([1, 1, 1, 2, 4])):
                    model.change()
                schemas = ["main", *model.releases]
                for schema in model.chance.sample(schemas, min(2, len(schemas))):
                    model.check(schema)
            print("seed", seed, dict(model.seen), *cluster.crashes())
            return bool(model.seen["wrong"] or cluster.crashes())
        finally:
            cluster.down()


if __name__ == "__main__":
    sys.exit(main(*map(int, sys.argv[1:])))
