"""A narrow table with every type, whose rows a test can hold and compare one by one."""

import csv
import datetime
import itertools
import random
from collections import Counter
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq

SCHEMA = """table = "{name}"
entity = "person {entity}"
measures = ["cost numeric(12,2)", "minutes integer", "score double precision"]

[dimensions]
place = ["region text", "clinic text"]
time = ["year integer", "day date"]
fasting = ["fasting boolean"]
"""
TYPES = {
    "person": pa.int64(),
    "region": pa.string(),
    "clinic": pa.string(),
    "year": pa.int32(),
    "day": pa.date32(),
    "fasting": pa.bool_(),
    "cost": pa.decimal128(12, 2),
    "minutes": pa.int32(),
    "score": pa.float64(),
}
COLUMNS = list(TYPES)
REGIONS = ["Nord", "Süd", "東", 'the "East"', "West, upper; lower", "two\nlines"]
_numbers = itertools.count()


def make_rows(count, seed=0):
    """Tuples in the order of COLUMNS. Each seed brings some clinics that the others lack."""
    draw = random.Random(seed)

    def row():
        day = datetime.date(2024, 1, 1) + datetime.timedelta(draw.randrange(900))
        values = (
            draw.choice(REGIONS),
            f"clinic {draw.randrange(20 * seed, 20 * seed + 60)}",
            day.year,
            day,
            draw.random() < 0.5,
            Decimal(draw.randrange(-1000, 900_000)).scaleb(-2),
            draw.randrange(120),
            draw.randrange(-8000, 8000) / 16,
        )
        return (draw.randrange(1, 300) * 7, *(None if draw.random() < 0.1 else v for v in values))

    return [row() for _ in range(count)]


def as_arrow(rows):
    columns = list(zip(*rows, strict=True)) or [[]] * len(TYPES)
    return pa.table(dict(zip(TYPES, map(pa.array, columns, TYPES.values()), strict=True)))


def write_parquet(path, rows, **options):
    pq.write_table(as_arrow(rows), path, **options)
    return path


def write_csv(path, rows, header=COLUMNS, above="", encoding="utf-8", **options):
    with path.open("w", newline="", encoding=encoding) as file:
        file.write(above)
        csv.writer(file, **{"lineterminator": "\n", **options}).writerows([header, *rows])
    return path


class TypedTable:
    def __init__(self, cluster, entity="bigint"):
        self.cluster = cluster
        self.name = f"typed_{next(_numbers)}"
        self.schema = SCHEMA.format(name=self.name, entity=entity)
        cluster.create(self.schema)

    def load(self, batch, *arguments):
        return self.cluster.load(self.name, batch, *arguments)

    def spawn_load(self, batch, *arguments):
        return self.cluster.spawn("load", "--table", self.name, "--batch", batch, *arguments)

    def run(self, command, *arguments):
        return self.cluster.run(command, "--table", self.name, *arguments).stdout

    def refusal(self, command, *arguments):
        return self.cluster.refusal(command, "--table", self.name, *arguments)

    def query(self, sql):
        return self.cluster.query(sql.format(self.name))

    def rows(self):
        return Counter(self.query(f"SELECT {', '.join(COLUMNS)} FROM {{}}"))

    def assert_holds(self, rows):
        """Checks the raw rows, and totals that a mini-cube can give."""
        assert self.rows() == Counter(rows)
        by_region = self.query("SELECT region, count(*) FROM {} GROUP BY 1")
        assert dict(by_region) == Counter(row[1] for row in rows)
