"""A narrow table with every type and awkward values, and an ordinary table of the same rows."""

import csv
import datetime
import random

SCHEMA = """
table = "visits"
entity = "pid bigint"
measures = ["cost numeric(12,2)", "minutes integer", "lab double precision", "big bigint",
            "odd double precision"]

[dimensions]
geography = ["region text", "clinic text"]
diagnosis = ["dx text"]
time = ["year integer", "day date"]
sex = ["sex text"]
age = ["age integer"]
smoker = ["smoker boolean"]
dose = ["dose text"]
"""
HEADER = "pid,region,clinic,dx,year,day,sex,age,smoker,dose,cost,minutes,lab,big,odd"
COLUMNS = HEADER.split(",")
REGIONS = ["north", "North", "south", "Ünder", "e%st", "west end", None]
DOSES = ["1", "2", "10", "none", None]
ODD = ["0", "-0", "1.5", "-1.5", "NaN", "Infinity", "-Infinity", None]


def write_facts(path, rows, seed=1):
    chooser = random.Random(seed)

    def sometimes(value):
        return value if chooser.random() < 0.85 else None

    with open(path, "w", newline="", encoding="utf-8") as file:
        writer = csv.writer(file)
        writer.writerow(COLUMNS)
        for _ in range(rows):
            person = int(chooser.random() ** 2 * rows / 6)
            day = datetime.date(2023, 1, 1) + datetime.timedelta(chooser.randrange(900))
            writer.writerow(
                [
                    person * 7 - 20,
                    chooser.choice(REGIONS),
                    sometimes(f"c{chooser.randrange(12)}"),
                    sometimes(f"{chooser.choice('ABC')}{chooser.randrange(9)}"),
                    day.year,
                    sometimes(day),
                    "FM"[person % 2],
                    sometimes(chooser.randrange(0, 90, 5)),
                    sometimes(chooser.choice(["true", "false"])),
                    chooser.choice(DOSES),
                    sometimes(f"{chooser.randrange(-2000, 90000) / 100:.2f}"),
                    sometimes(chooser.randrange(-3, 120)),
                    sometimes(chooser.randrange(-400, 4000) / 16),
                    sometimes(chooser.randrange(-(2**63), 2**63)),
                    chooser.choice(ODD),
                ]
            )
    return path


def fill(cluster, rows=3000):
    """Makes public.visits in the cluster, and plain.visits in its PostgreSQL."""
    path = write_facts(cluster.folder / "facts.csv", rows)
    cluster.create(SCHEMA)
    cluster.load("visits", "first", path)
    with cluster.connect() as connection:
        connection.execute("CREATE SCHEMA plain")
        connection.execute("CREATE TABLE plain.visits (LIKE public.visits)")
        statement = f"COPY plain.visits ({HEADER}) FROM STDIN (FORMAT csv, HEADER)"
        with connection.cursor().copy(statement) as copy:
            copy.write(path.read_bytes())
        connection.execute("CREATE INDEX ON plain.visits (pid)")
    return cluster
