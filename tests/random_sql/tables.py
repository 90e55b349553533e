"""The facts, and the analyst's own tables, views and types.

Values come from small sets, so that joins match and groups have ties. Those that make an
expression fail are rare, so that filters often exclude them all.
"""

import csv
import datetime
import random

SCHEMA = """
table = "facts"
entity = "pid bigint"
measures = ["cost numeric(12,2)", "rate numeric(8,4)", "days integer", "lab double precision",
            "odd double precision", "big bigint", "began timestamp", "sent timestamptz",
            "read timestamptz"]

[dimensions]
geography = ["region text", "clinic text"]
diagnosis = ["dx text"]
dose = ["dose text"]
time = ["year integer", "seen date"]
birth = ["born date"]
ending = ["ended date"]
age = ["age integer"]
smoker = ["smoker boolean"]
"""
# So many facts have mini-cubes, and on three nodes each slice has several fragments.
LARGE = 400_000


def _columns(text):
    return dict(column.split(":") for column in text.split())


# An "id" is a bigint that holds a participant.
FACTS = _columns(
    "pid:id region:text clinic:text dx:text dose:text year:int seen:date born:date ended:date "
    "age:int smoker:bool cost:numeric rate:numeric days:int lab:float odd:float big:bigint "
    "began:timestamp sent:instant read:instant"
)
FACT_SOURCES = ["recent", "facts_from(date '2018-01-01')"]
OWN = {
    "codes": _columns("code:text category:text weight:numeric"),
    "keyed": _columns("code:text category:text weight:numeric"),
    "people": _columns("id:id arm:int joined:date"),
    "bands": _columns("name:text low:int high:int"),
    "mine": _columns("id:id code:text amount:numeric n:int"),
}

# Look-up tables that are loaded as the facts are. An "id" that comes first is the entity.
LOADED = {
    "clinics": _columns("clinic:text district:int opened:date budget:numeric"),
    "districts": _columns("district:int region:text lead:id share:float"),
    "classes": _columns("code:text class:text weight:numeric age:int"),
    "persons": _columns("pid:id mother:id clinic:text district:int"),
}
LOADED_ROWS = {
    "clinics": "c1,1,2018-01-01,2.5 c2,1,2018-02-01,10 c3,2,,0 c4,5,2019-01-01, ,3,2018-03-01,1",
    "districts": "1,north,-20,0.5 2,south,-13,1 3,North,1, 30,,,2.5",
    "classes": "A1,heart,1.5,5 A2,heart,2,18 A2,heart,2,18 A1,c1,1,30 B1,lung,0, ,none,,40",
    "persons": "-20,,c1,1 -13,-20,c2,2 -6,-20,c2, 8,-13,,3 29,999,c10,12 999,1,c3,1",
}

TYPES = """
CREATE SCHEMA types;
CREATE COLLATION types.blind (provider = icu, locale = 'und-u-ks-level1', deterministic = false);
CREATE COLLATION types.english (provider = icu, locale = 'en');
CREATE DOMAIN types.above_zero AS numeric CHECK (VALUE > 0);
CREATE DOMAIN types.tenths AS numeric(14,1);
CREATE DOMAIN types.known AS integer NOT NULL;
CREATE DOMAIN types.counted AS integer CHECK (VALUE >= 0);
CREATE DOMAIN types.short AS text CHECK (length(VALUE) < 6);
CREATE DOMAIN types.past AS date CHECK (VALUE < '2020-03-01');
CREATE FUNCTION types.band(integer) RETURNS text IMMUTABLE LANGUAGE plpgsql
  AS $$ BEGIN RETURN 'band ' || $1 / 20; END $$;
CREATE FUNCTION types.twice(numeric) RETURNS numeric STABLE LANGUAGE sql RETURN $1 + $1;
"""

# For each session, after which `facts` must name the table that it is to read.
SESSION = """
CREATE TEMPORARY TABLE codes (code text, category text, weight numeric);
INSERT INTO codes VALUES ('A1', 'heart', 1.5), ('A2', 'heart', 2), ('A2', 'heart', 2),
  ('A1', 'Heart', 2.0), ('B1', 'lung', 0), ('north', NULL, 1), ('Z9', 'none', NULL),
  (NULL, 'none', 1);
CREATE TEMPORARY TABLE keyed (code varchar(9) PRIMARY KEY, category text, weight numeric);
INSERT INTO keyed VALUES ('A1', 'heart', 1.5), ('A2', 'heart', 2.0), ('B2', 'lung', 1.50),
  ('south', NULL, 10), ('c1', 'North', -1);
CREATE TEMPORARY TABLE people AS SELECT (i * 7 - 20)::bigint id, i % 3 arm,
  date '2017-12-01' + i * 15 joined FROM generate_series(0, 16, 2) i;
CREATE TEMPORARY TABLE bands (name text, low integer, high integer);
INSERT INTO bands VALUES ('few', 0, 5), ('some', 3, 30), ('many', 30, NULL);
CREATE TEMPORARY TABLE mine (id bigint UNIQUE, code text, amount numeric, n integer);
INSERT INTO mine VALUES (-20, 'A1', 10, 1), (-13, 'south', 2.50, 2), (1, 'north', NULL, 0),
  (15, NULL, -5, 30), (999, 'B2', 0, NULL), (NULL, 'A2', 7.5, 5);
ANALYZE codes, keyed, people, bands, mine;
CREATE TEMPORARY VIEW recent AS SELECT * FROM facts WHERE year > 2017;
CREATE TEMPORARY VIEW guarded WITH (security_barrier) AS SELECT * FROM facts WHERE days <> 0;
"""
FACTS_FROM = """
CREATE FUNCTION types.facts_from(date) RETURNS TABLE (pid bigint, region text, clinic text, dx text,
  dose text, year integer, seen date, born date, ended date, age integer, smoker boolean,
  cost numeric, rate numeric, days integer, lab float8, odd float8, big bigint,
  began timestamp, sent timestamptz, read timestamptz) STABLE LANGUAGE sql
  AS $$ SELECT * FROM facts WHERE seen >= $1 $$;
"""

# The ends of months and years, where intervals are equal and yet differ.
DAYS = [
    datetime.date(year, month, 1) + datetime.timedelta(offset)
    for year, month in [(2018, 1), (2018, 2), (2018, 3), (2019, 1), (2020, 3)]
    for offset in (-1, 0, 1)
]
BIRTHS = ["2000-01-01", "2000-01-01", "1999-12-31", "2000-02-01", "1980-02-29"]
# In each of rules.ZONES, clocks change at one of these, or show it twice or never.
CHANGES = [
    datetime.datetime.fromisoformat(time)
    for time in [
        "2018-02-18T02",
        "2018-03-25T01",
        "2018-10-28T01",
        "2018-11-04T03",
        "2018-11-04T00",
        "2018-03-31T15",
        "2018-10-07T02",
        "2018-01-31T23",
        "2019-01-01T00",
    ]
]
MICROSECONDS = [0, 0, -1, 500_000, *(minutes * 60_000_000 for minutes in (-90, 30, 75, -1440))]
FAR_TIMES = ["infinity", "-infinity", "1890-07-01 12:00:00.25", "9999-07-01 00:30:00"]


def random_facts(seed, count):
    chooser = random.Random(f"facts {seed}")

    def pick(common, rare=()):
        draw = chooser.random()
        return None if draw < 0.1 else chooser.choice(rare if rare and draw < 0.14 else common)

    def time(offset=""):
        near = chooser.choice(CHANGES)
        near += datetime.timedelta(microseconds=chooser.choice(MICROSECONDS))
        return pick([f"{near}{offset}"], [far + offset * (":" in far) for far in FAR_TIMES])

    for _ in range(count):
        person = int(chooser.random() ** 1.5 * count / (40 if count >= LARGE else 3))
        seen = pick(DAYS)
        yield [
            person * 7 - 20,
            pick(["north", "North", "south", "SOUTH", "Ünder", "under", "e%st"], ["west end"]),
            pick(["c1", "c2", "c3", "c10"]),
            pick(["A1", "A2", "A3", "B1", "B2", "a1"]),
            pick(["1", "2", "10", "02"], ["none", "2.5"]),
            seen and seen.year,
            seen,
            BIRTHS[person % len(BIRTHS)],
            pick([seen and seen + datetime.timedelta(days) for days in (0, 1, 30, 31, 365)]),
            pick([5, 18, 30, 40, 65], [0]),
            pick([True, False]),
            pick([0, 1, 2.5, 7.5, 10, 20, chooser.randrange(1, 90000) / 100], [-5, -0.01]),
            pick([0.5, 1, 2.5, 0.0001, 0.3333, 12.125], [0, 9999.9999]),
            pick([1, 2, 3, 5, 12, 24, 30, 31], [0, -3]),
            pick([0.5, 1, 2.5, chooser.randrange(1, 4000) / 16], [0, -1.5]),
            pick(["0", "-0", "-0", "1.5", "-1.5"], ["NaN", "Infinity", "-Infinity"]),
            pick([1, 2, -7, 2**31, 2**40 + 1], [2**63 - 1, -(2**63)]),
            time(),
            time("+00"),
            time("+00"),
        ]


def load_look_up(cluster, table):
    types = {
        "id": "bigint",
        "int": "integer",
        "numeric": "numeric(6,2)",
        "float": "double precision",
    }
    parts = {"entity": "", "measures": [], "dimensions": ""}
    for place, (name, kind) in enumerate(LOADED[table].items()):
        column = f"{name} {types.get(kind, kind)}"
        if (place, kind) == (0, "id"):
            parts["entity"] = f'entity = "{column}"'
        elif kind in ("numeric", "float"):
            parts["measures"].append(column)
        else:
            parts["dimensions"] += f'{name} = ["{column}"]\n'
    schema = 'table = "{}"\n{entity}\nmeasures = {measures}\n[dimensions]\n{dimensions}'
    cluster.create(schema.format(table, **parts))
    path = cluster.folder / f"{table}.csv"
    path.write_text("\n".join([",".join(LOADED[table]), *LOADED_ROWS[table].split(), ""]))
    cluster.load(table, "all", path)


def fill(cluster, seed, count):
    """Makes public.facts from two batches, and the same rows in plain.original.

    Each look-up table has a copy of its own name there.
    """
    rows = list(random_facts(seed, count))
    cluster.create(SCHEMA)
    with cluster.connect() as connection:
        connection.execute(TYPES + FACTS_FROM)
        connection.execute("CREATE SCHEMA plain; CREATE TABLE plain.original (LIKE public.facts)")
        with connection.cursor().copy("COPY plain.original FROM STDIN") as copy:
            for row in rows:
                copy.write_row(row)
        for table in LOADED:
            load_look_up(cluster, table)
            connection.execute(f"CREATE TABLE plain.{table} AS TABLE {table} ORDER BY 1, 2")
    for batch, part in ("first", rows[: count * 3 // 4]), ("second", rows[count * 3 // 4 :]):
        path = cluster.folder / f"{batch}.csv"
        with open(path, "w", newline="", encoding="utf-8") as file:
            csv.writer(file).writerows([list(FACTS), *part])
        cluster.load("facts", batch, path)
