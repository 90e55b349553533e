"""A cluster with facts, analysts and an explorer."""

import contextlib
import datetime
import itertools
import random
import subprocess
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq

from harness import BIN

COLUMNS = """
table = "visits"
entity = "participant_id bigint"
measures = ["cost numeric(12,2)"]
[dimensions]
geography = ["region text", "clinic text", "room text"]
time = ["visit_year integer", "visit_date date"]
sex = ["sex text"]
drug = ["drug text"]
urgency = ["urgency text"]
fasting = ["is_fasting boolean"]
code = ["code text"]
note = ['<b>"note"; -- text']
"""
DICTIONARY = """
[dictionary]
description = "One row for each visit."
[dictionary.dimensions]
geography = "Where the visit took place."
[dictionary.columns]
clinic = "The surgery's <name>."
urgency = { order = ["routine", "soon", "immediate"] }
cost = { description = "What was billed.", unit = "GBP" }
[dictionary.measures]
visits_per_person = "count(*) / count(DISTINCT participant_id)"
urgent_cost = { sql = "sum(cost) FILTER (WHERE urgency = 'immediate')", unit = "GBP" }
"""
NOTE = '<b>"note"; --'
NOTES = [
    "<img src=x onerror=\"document.title='ran'\">",
    "</span><script>document.title='ran'</script>",
    "x'); DROP TABLE visits; --",
    "back\\' OR true --",
    "=1+1",
    "@SUM(A1)",
    "007",
    "100%_",
    "Émile & Co",
    "Total",
]
CODES = 30_000


def draw_fact(draw, number):
    person = draw.randrange(6000)
    day = datetime.date(2021, 1, 1) + datetime.timedelta(draw.randrange(1095))
    region = draw.choices(["north", "south", "east", None], [9, 4, 2, 1])[0]
    return {
        "participant_id": person,
        "region": "island" if person < 3 else region,
        "clinic": draw.choice(["ash", "birch", "cedar", None]),
        "room": f"room {draw.randrange(3)}",
        "visit_year": day.year,
        "visit_date": day,
        "sex": "FM"[person % 2],
        "drug": draw.choices(["statin", "warfarin", "insulin", None], [1 + person % 2, 1, 2, 12])[
            0
        ],
        "urgency": draw.choices(["routine", "soon", "immediate"], [20, 3, 1])[0],
        "is_fasting": draw.choices([True, False, None], [1, 4, 8])[0],
        "code": f"C{number % CODES:05}",
        NOTE: draw.choice(NOTES),
        "cost": Decimal(draw.randrange(20_000)) / 100 if number % 10 else None,
    }


def load(cluster, batch, rows):
    draw = random.Random(batch)
    path = cluster.folder / f"{batch}.parquet"
    pq.write_table(pa.Table.from_pylist([draw_fact(draw, n) for n in range(rows)]), path)
    return cluster.load("visits", batch, path)


def fill(cluster):
    cluster.create(COLUMNS + DICTIONARY)
    load(cluster, "first", 40_000)
    return cluster


def add_stays(cluster, user):
    """A table of two calendars, whose only small group is the one person of ward a3."""
    cluster.create("""table = "stays"
        entity = "who bigint"
        measures = ["cost integer"]
        [dimensions]
        place = ["site text", "ward text"]
        birth = ["birth_year integer"]
        time = ["stay_year integer"]""")
    groups = itertools.product(("a,a1", "a,a2", "b,b1"), (1960, 1961), (2021, 2022), range(10))
    facts = [f"{at},{born},{year},{(born - 1959) * (year - 2020)}" for at, born, year, _ in groups]
    rows = [f"{who},{fact}\n" for who, fact in enumerate([*facts, "a,a3,1990,2021,137"])]
    path = cluster.folder / "stays.csv"
    path.write_text("who,site,ward,birth_year,stay_year,cost\n" + "".join(rows))
    cluster.load("stays", "all", path)
    cluster.run("grant", "--user", user, "--table", "stays")


USERS = itertools.count()


def new_analyst(cluster, *grant):
    """The name and password of a user who may read visits, or what the options say of it."""
    name = f"analyst{next(USERS)}"
    password = cluster.run("user add", name).stdout.strip()
    cluster.run("grant", "--user", name, "--table", "visits", *grant)
    return {"user": name, "password": password}


def is_sleeping(cluster):
    return bool(cluster.query("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'"))


@contextlib.contextmanager
def exploring(*options, **popen):
    """Runs `shellcube explore`, and gives the address that it prints."""
    command = [BIN / "shellcube", "explore", "--listen", "127.0.0.1:0", *options]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, **popen) as server:
        try:
            yield server.stdout.readline().split()[-1]
            assert server.poll() is None
        finally:
            server.kill()
