"""Tables whose runs have the shapes that a test asks for, beside the same facts in DuckDB."""

import itertools
from collections import Counter

import duckdb
import numpy as np

from harness import wait_until
from table_life.statements import COHORT, SCHEMA, STATEMENTS, TABLES

WORD, TILE, BLOCK, FRAGMENT, RUN = 64, 256, 4096, 32768, 2**20
OFTEN = f"SELECT count(*) FROM ({COHORT} bool_or(site = 's1')) c"


def people_of_one_slice():
    """Ids whose hashes share their first ten bits. The hash is Mix, of src/base/bytes.h."""
    ids = hashes = np.arange(1, 5_000_000, dtype=np.uint64)
    for shift, factor in (30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB):
        hashes = (hashes ^ (hashes >> np.uint64(shift))) * np.uint64(factor)
    return ids[hashes >> np.uint64(54) == 0].astype(np.int64)


class Shaped:
    """All its people are in one slice, so a batch is one run. They go by their places, from 0."""

    def __init__(self, cluster):
        self.cluster, self.duck = cluster, duckdb.connect(config={"threads": 2})
        self.numbers, self.releases, self.ids = itertools.count(), [], people_of_one_slice()
        self.duck.register("ids", {"place": np.arange(len(self.ids)), "person": self.ids})
        saved = f"CREATE TABLE saved AS SELECT unnest(ARRAY{self.ids[:900:7].tolist()}) AS person"
        self.duck.execute(saved)
        with cluster.connect() as session:
            session.execute(saved)
        for table in TABLES:
            cluster.create(SCHEMA.format(table, "bigint", '["time"]'))
        self.load({2020: 900}, range(300), table="labs")

    def load(self, rows_by_year, people, table="visits"):
        """Gives the batch's name, which is also its facts' note."""
        name, path = f"b{next(self.numbers)}", self.cluster.folder / "facts.parquet"
        years = (f"SELECT {year} y, n FROM range({n}) r(n)" for year, n in rows_by_year.items())
        self.duck.execute(
            f"""CREATE OR REPLACE TABLE fresh AS SELECT person, y yr,
            make_date(y, 1, 1 + r % 29) dt, 's' || (place + r % 2) % 5 site,
            'd' || nullif(r % 7, 6) drug, ['F', 'M'][1 + place % 2] sex,
            (place // {WORD})::int wave, (r % 601)::int code, '{name}' note,
            nullif(r % 997, 3) AS cost
            FROM (SELECT y, {people.start} + n % {len(people)} place,
                  (hash(n || '{name}' || y) >> 24)::bigint r FROM ({" UNION ALL ".join(years)}))
            JOIN ids USING (place) ORDER BY r"""
        )
        self.duck.execute(f"COPY fresh TO '{path}'")
        self.duck.execute(f"CREATE TABLE IF NOT EXISTS {table} AS FROM fresh LIMIT 0")
        self.duck.execute(f"INSERT INTO {table} FROM fresh")
        self.cluster.load(table, name, path)
        return name

    def retract(self, condition):
        self.cluster.run("retract", "--table", "visits", "--where", condition)
        assert self.duck.execute(f"DELETE FROM visits WHERE {condition}").fetchone() != (0,)

    def retract_batch(self, name):
        self.cluster.run("retract", "--table", "visits", "--batch", name)
        self.duck.execute(f"DELETE FROM visits WHERE note = '{name}'")

    def withdraw(self, people):
        ids = self.ids[people].tolist()
        self.cluster.run("withdraw", "--table", "visits", "--allow-unknown", *ids)
        for schema, table in itertools.product(["main", *self.releases], TABLES):
            self.duck.execute(f"DELETE FROM {schema}.{table} WHERE person IN {ids}")

    def release(self, name):
        self.cluster.run("release create", name)
        self.releases.append(name)
        self.duck.execute(f"CREATE SCHEMA {name}")
        for table in TABLES:
            self.duck.execute(f"CREATE TABLE {name}.{table} AS FROM main.{table}")

    def connect(self, release="", use_cubes="on"):
        settings = {"result_cache": "off", "release": release, "use_cubes": use_cubes}
        options = " ".join(f"-c shellcube.{name}={value}" for name, value in settings.items())
        return self.cluster.connect(options=f"{options} -c statement_timeout=120s")

    def check(self, statements=STATEMENTS):
        for release in "", *self.releases:
            self.duck.execute(f"SET search_path = '{release or 'main'},main'")
            with self.connect(release) as helped, self.connect(release, "off") as plain:
                for sql in statements:
                    wanted = Counter(self.duck.execute(sql).fetchall())
                    for session in helped, plain:
                        found = Counter(session.execute(sql).fetchall())
                        extra, missing = list(found - wanted)[:3], list(wanted - found)[:3]
                        assert not extra + missing, f"{release}: {sql} has {extra} for {missing}"
        self.duck.execute("RESET search_path")

    def reads_sets(self):
        """Asks for a cohort often enough to earn participant sets, which outlive versions."""
        wanted = self.duck.execute(OFTEN).fetchall()
        with self.connect() as session:
            for _ in range(60):
                found = session.execute(OFTEN).fetchall()
                assert found == wanted, f"{OFTEN} has {found} for {wanted}"
            return "Sets Read" in str(session.execute(f"EXPLAIN ANALYZE {OFTEN}").fetchall())

    def controllers(self):
        return [one["name"] for one in self.cluster.status()["controllers"]]

    def keep_marks(self):
        self.cluster.run("down", "--name", *self.controllers())

    def purge(self, meanwhile=lambda: None):
        """Checks the answers before it and after it."""
        self.check()
        self.cluster.start(self.controllers()[0])

        def is_purged():
            meanwhile()
            return self.cluster.status()["purged"]

        wait_until(is_purged, 300)
        self.keep_marks()
        self.check()
