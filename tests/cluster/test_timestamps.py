"""Measures that are timestamps load exactly, and the nodes compute with them as PostgreSQL does."""

import datetime
import itertools
import random
import re
import tomllib

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import test_misread_files as misread
from test_misread_files import infer

from twin_tables import outcome

file = misread.file
_numbers = itertools.count()


class Times:
    """A table whose one measure is `v`."""

    def __init__(self, cluster, kind, more=""):
        self.cluster, self.name = cluster, f"times{next(_numbers)}"
        self.schema = f"table = '{self.name}'\nmeasures = ['v {kind}']\n"
        self.schema += f"[dimensions]\nid = ['id integer']\n{more}"
        cluster.create(self.schema)

    def load(self, *files):
        self.cluster.load(self.name, "a", *files)
        return [v for (v,) in self.cluster.query(f"SELECT v::text FROM {self.name} ORDER BY id")]

    def refusal(self, *files):
        return self.cluster.refusal("load", "--table", self.name, "--batch", "a", *files)


@pytest.fixture
def times(shared_cluster):
    return lambda *declared: Times(shared_cluster, *declared)


def written(*values):
    return "id,v\n" + "".join(f'{i},"{value}"\n' for i, value in enumerate(values))


def typed(values):
    return {"id": list(range(len(values))), "v": values}


def test_times_are_read_as_programs_write_them(times, file):
    shown = {
        "2026-01-31T09:30:00.120000000": "2026-01-31 09:30:00.12",
        "2026-01-31 9:30": "2026-01-31 09:30:00",
        "2026-01-31": "2026-01-31 00:00:00",
        "2026-01-31 24:00:00": "2026-02-01 00:00:00",
        "31/01/2026 12:05:00 AM": "2026-01-31 00:05:00",
        "01/02/2026 9:30 pm": "2026-02-01 21:30:00",
        "31JAN2026:09:30:00,5": "2026-01-31 09:30:00.5",
        "0001-01-01 00:00:00.000001": "0001-01-01 00:00:00.000001",
        "Infinity": "infinity",
        "-infinity": "-infinity",
        "NaT": None,
    }
    assert times("timestamp").load(file(written(*shown))) == list(shown.values())
    offsets = ["23:00:00Z", "23:00 UTC", "23:30+0030", "18:00:00-05", "23:53:28+00:53:28"]
    loaded = times("timestamp with time zone").load(
        file(written(*(f"2026-01-31 {clock}" for clock in offsets)))
    )
    assert set(loaded) == {"2026-01-31 23:00:00+00"}


def test_many_different_times_load_from_csv(times, file):
    values = [str(time) for time in pd.date_range("2026-01-01", periods=5000, freq="61s")]
    assert times("timestamp").load(file(written(*values * 2, "NA"))) == [*values * 2, None]


BERLIN = "[zones]\nv = 'Europe/Berlin'"


def test_a_time_that_would_shift_is_refused(times, file):
    clock, instant, zoned = times("timestamp"), times("timestamptz"), times("timestamptz", BERLIN)
    nine = pd.Timestamp("2026-01-31 09:00")
    for table, contents, cause in [
        (clock, written("2026-01-31 09:00+01"), "has a time zone"),
        (clock, typed([nine.tz_localize("UTC")]), "has a time zone"),
        (clock, written("2026-01-31 09:00:00.1234567"), "six decimals"),
        (clock, typed(pa.array([1], pa.timestamp("ns"))), "six decimals"),
        (clock, typed(pa.array([2**62], pa.timestamp("ms"))), "years 1 to 9999"),
        (clock, written("01/02/2026 09:00"), "--date-order"),
        (clock, written("2026-02-30 09:00"), "not a date"),
        (clock, written("2026-01-31 13:00 PM"), "not a time"),
        (instant, written("2026-01-31 09:00 IST"), "not a time"),
        (instant, written("2026-01-31 09:00"), "[zones]"),
        (instant, typed([nine]), "[zones]"),
        (zoned, written("2026-03-29 02:30"), "skipped"),
        (zoned, written("2026-10-25 02:30"), "twice"),
    ]:
        assert cause in table.refusal(file(contents))
    assert zoned.load(file(written("2026-07-01", "2026-10-25 02:30+01"))) == [
        "2026-06-30 22:00:00+00",
        "2026-10-25 01:30:00+00",
    ]
    unknown = file(zoned.schema.replace("Berlin", "Atlantis"), "unknown.toml")
    assert "unknown time zone" in zoned.cluster.refusal("alter", unknown)


@pytest.mark.parametrize(("unit", "int96"), [("s", 0), ("ms", 0), ("us", 0), ("ns", 0), ("ns", 1)])
def test_parquet_times_load_in_any_unit_and_zone(times, tmp_path, unit, int96):
    texts = ["1969-12-31 23:59:59", "2026-07-01 00:00:00", None]
    for kind, zone, offset in ("timestamp", None, ""), ("timestamptz", "Asia/Tokyo", "+00"):
        values = pa.array(texts).cast(pa.timestamp(unit)).cast(pa.timestamp(unit, zone))
        path = tmp_path / "a"
        pq.write_table(pa.table(typed(values)), path, use_deprecated_int96_timestamps=bool(int96))
        assert tomllib.loads(infer(path).stdout)["measures"][-1] == f"v {kind}"
        assert times(kind).load(path) == [text and text + offset for text in texts]


def test_duckdbs_infinities_and_a_folders_times_load(times, file):
    ends = file(typed(pa.array([2**63 - 1, 1 - 2**63, -(2**63)], pa.timestamp("us"))))
    assert "v timestamp" in infer(ends).stdout
    folder = file({"id": [3]}, "v=2026-01-31%2009%3A00%3A00.000000/a")
    assert times("timestamp").load(ends, folder) == [
        *["infinity", "-infinity", None],
        "2026-01-31 09:00:00",
    ]


def test_infer_tells_dates_clocks_and_instants_apart(file):
    path = file(
        "person_id,day,began,sent,ended\n"
        "1,2026-01-31 00:00:00,31/01/2026 00:00,2026-01-31 09:00+01,infinity\n"
        "2,2026-02-01 00:00:00,01/02/2026 09:30,2026-07-01 00:00+02,2026-01-31 09:00\n"
    )
    printed = infer(path).stdout
    schema = tomllib.loads(printed)
    assert schema["measures"] == ["began timestamp", "sent timestamptz", "ended timestamp"]
    assert schema["dimensions"] == {"day": ["day date"]} and schema["formats"] == {"began": "dmy"}
    assert "In sent, the times are instants" in printed and "don't load" not in printed


def test_times_are_a_level_only_if_there_is_no_other(file):
    printed = infer(file("person_id,began,ended\n1,2026-01-31 09:00,2026-01-31 10:00\n")).stdout
    schema = tomllib.loads(printed)
    assert schema["dimensions"] == {"began": ["began text"]} and "needs a level" in printed
    assert schema["measures"] == ["ended timestamp"]


def test_a_table_gains_times_and_exports_them(times, file, tmp_path):
    table = times("timestamp")
    cluster, name = table.cluster, table.name
    table.load(file(written("2026-01-31 09:00:00.5")))
    printed = cluster.run("schema", "--table", name).stdout
    wider = printed.replace('"v timestamp"', '"v timestamp", "w timestamptz"')
    cluster.run("alter", file(wider, "wider.toml"))
    cluster.load(name, "b", file("id,v,w\n1,,1969-07-21 03:56+01\n"))
    types = f"SELECT data_type FROM shellcube.columns WHERE table_name = '{name}' ORDER BY 1"
    assert cluster.query(types)[1:] == [
        ("timestamp with time zone",),
        ("timestamp without time zone",),
    ]
    cluster.run("export", "-c", f"SELECT * FROM {name}", "--to", tmp_path / "out.parquet")
    assert pq.read_table(tmp_path / "out.parquet").sort_by("id").to_pydict() == {
        "id": [0, 1],
        "v": [datetime.datetime.fromisoformat("2026-01-31 09:00:00.5"), None],
        "w": [None, datetime.datetime.fromisoformat("1969-07-21 02:56Z")],
    }


SCHEMA = """
table = "stays"
entity = "id bigint"
measures = ["a timestamp", "b timestamp", "y timestamptz", "z timestamptz"]
[dimensions]
kind = ["kind text"]
day = ["day date"]
"""
# Each zone's clocks change at one of these: at midnight, by half an hour, by a day, or from the
# sun's time. The others are far from the years that a first try covers.
ZONES = ["UTC", "+05:45", "Europe/Berlin", "America/Sao_Paulo", "Australia/Lord_Howe"]
ZONES += ["Pacific/Apia", "XYZ3ABC,M3.5.0/-1,M10.5.0/0"]
CHANGES = {
    "usual": "2018-03-25T01 2018-10-28T01 2018-11-04T03 2018-02-18T02 2018-03-31T15 2018-10-06T15 "
    "2011-12-30T10 2000-01-01T00 2020-12-31T23",
    "far": "1893-03-31T23 1945-05-24T00 0002-03-01T00 2499-12-31T23 2500-03-28T01 9998-10-25T01",
}


@pytest.fixture(scope="module")
def stays(shared_cluster):
    chooser = random.Random(7)

    def near(kind):
        if kind == "infinite":
            return chooser.choice(["infinity", "-infinity", "", near("usual")])
        time = datetime.datetime.fromisoformat(chooser.choice(CHANGES[kind].split()))
        time += datetime.timedelta(
            days=chooser.choice([0, 0, 0, -1, 1, -31]),
            minutes=15 * chooser.randrange(-16, 48),
            microseconds=chooser.choice([0, 0, -1, chooser.randrange(10**8)]),
        )
        return "" if chooser.random() < 0.03 else time.isoformat()

    lines = ["id,kind,day,a,b,y,z"]
    for number, kind in enumerate(["usual"] * 1500 + ["far"] * 400 + ["infinite"] * 40):
        other = kind if kind != "infinite" else "usual"
        instants = (re.sub(r"(\d)$", r"\1Z", time) for time in (near(kind), near(other)))
        day = near(other)[:10]
        lines.append(",".join([str(number // 4), kind, day, near(kind), near(other), *instants]))
    path = shared_cluster.folder / "stays.csv"
    path.write_text("\n".join(lines))
    shared_cluster.create(SCHEMA)
    shared_cluster.load("stays", "a", path)
    with shared_cluster.connect() as session:
        session.execute("CREATE TEMPORARY TABLE copied (LIKE stays); SET jit = off")
        with session.cursor().copy(
            "COPY copied (id, kind, day, a, b, y, z) FROM STDIN (FORMAT csv, HEADER)"
        ) as copy:
            copy.write(path.read_text())
        yield session


UNITS = ["microseconds", "second", "minute", "hour", "day", "week", "month", "quarter", "year"]
FIELDS = "microseconds milliseconds second minute hour day dow isodow doy week month quarter"
FIELDS = [*FIELDS.split(), "year", "isoyear", "decade", "century", "epoch"]
SHIFTS = ["1 day", "-24 hours", "1 month", "-1 year 1 day 00:30", "0"]
EXPRESSIONS = [
    *(f"date_trunc('{unit}', {time})" for unit in UNITS for time in "ay"),
    *(f"extract({field} FROM {time})" for field in FIELDS for time in "ay"),
    *(f"date_part('{field}', {time})" for field in FIELDS for time in "ay"),
    *(f"{time} + interval '{shift}'" for shift in SHIFTS for time in "ay"),
    *(f"extract({field} FROM y - z)" for field in [*FIELDS[:6], "epoch"]),
    *(f"date_part('{field}', a - b)" for field in [*FIELDS[:6], "epoch"]),
    *(f"{time}::{kind}" for time in "ay" for kind in ("date", "time", "timestamp", "timestamptz")),
    *(f"{time} AT TIME ZONE '{zone}'" for time in "ay" for zone in ("Asia/Tehran", "EST", "+3")),
    *(
        f"{time} {sign} {other}"
        for time in "ay"
        for sign in ("<", "=")
        for other in ("b", "z", "day")
    ),
    *(
        f"{time} >= {kind} '2018-11-04'"
        for time in "ay"
        for kind in ("date", "timestamp", "timestamptz")
    ),
    *("date_trunc('day', y, 'America/Sao_Paulo')", "date_trunc('hour', y, 'Asia/Kathmandu')"),
    *("date_bin('7 minutes', a, '2019-01-01')", "date_bin('1 day', y, '2001-01-01 06:00')"),
    *("date_trunc('month', y + interval '1 day')::date", "day = y::date", "isfinite(y)"),
    *("a - b", "y - z", "y - b", "a - day", "least(y - z, a - b)"),
    *(f"{time} AT TIME ZONE {zone}" for time in "ay" for zone in ("'MSK'", "interval '-2:30'")),
    *(
        "date_trunc('day', y, 'MSK')",
        "y - z IN ('0', '1 day', '24:15')",
        "a - b NOT IN ('0', NULL)",
    ),
    *("y = ANY ('{2000-01-01,2018-11-04}'::date[])", "a > ALL ('{2018-03-25}'::timestamptz[])"),
    *(f"least(y - z, interval '{cap}')" for cap in ("14 days", "49:01:01.5", "2 mons 00:00:00.5")),
    *(
        "coalesce(a - b, '0')",
        "nullif(a - b, '0')",
        "CASE WHEN a > b THEN a - b ELSE 'infinity' END",
    ),
    *("least(y - z, '24 hours') = '1 day'", "date_part('hour', greatest(a - b, '-24 hours'))"),
    *("date_part('epoch', least(a - b, '72 hours'))", "b + least(greatest(a - b, '0'), '1 mon')"),
    *("y - z > interval '1 mon'", "a - b <= y - z", "y - z = interval 'infinity'"),
]
# No scale holds an infinite numeric, so PostgreSQL computes these where a time is infinite.
PROBED = re.compile(r"extract\((epoch|(day|hour) FROM y - z)")


def requests(session, sql):
    plan = session.execute(f"EXPLAIN (ANALYZE, FORMAT JSON) {sql}").fetchone()[0]
    assert "streamed rows" not in str(plan), plan
    return sum(map(int, re.findall(r"'Requests': (\d+)", str(plan))))


def agree(session, sql):
    shown = f"SELECT s::text FROM ({sql}) s"
    got, right = (outcome(session, shown.replace("stays", name)) for name in ("stays", "copied"))
    assert isinstance(right, list), (sql, right)
    assert sorted(got) == sorted(right), sql


@pytest.mark.parametrize("zone", ZONES)
def test_expressions_equal_postgres_in_any_zone(stays, zone):
    stays.execute(f"SET timezone = '{zone}'")
    for start in range(0, len(EXPRESSIONS), 6):
        for kind in "usual", "far", "infinite":
            some = ", ".join(EXPRESSIONS[start : start + 6])
            agree(
                stays,
                f"SELECT id, {some}, count(*) FROM stays WHERE kind = '{kind}' GROUP BY id, {some}",
            )


@pytest.mark.parametrize("depth", range(2, 7))
def test_conversions_may_nest(stays, depth):
    stays.execute("SET timezone = 'Europe/Berlin'")
    day = "date_trunc('week', " * depth + "y" + ")::date" * depth
    agree(stays, f"SELECT {day}, count(*) FROM stays WHERE kind = 'usual' GROUP BY 1")


def test_expressions_take_no_list_of_the_times(stays):
    stays.execute("SET timezone = 'Europe/Berlin'")
    for expression in EXPRESSIONS:
        sql = f"SELECT count(DISTINCT {expression}) FROM stays"
        assert requests(stays, f"{sql} WHERE kind = 'usual'") == 1, expression
        if not PROBED.match(expression):
            assert requests(stays, sql) <= 2, expression


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT kind, min(a), max(y), count(DISTINCT a), max(y - z) FROM stays GROUP BY 1",
        "SELECT day, sum(y - z), avg(y - z), avg(a - b) FROM stays WHERE kind <> 'infinite' "
        "AND y - z < '9 years' AND abs(a::date - b::date) < 3000 GROUP BY ROLLUP (1)",
        "SELECT avg(y - z), sum(a - b) FILTER (WHERE a > b) FROM stays WHERE y > z",
        "SELECT kind, percentile_disc(0.5) WITHIN GROUP (ORDER BY y - z) FROM stays GROUP BY 1",
        "SELECT avg(extract(epoch FROM y - z) / 3600) FROM stays WHERE kind = 'usual'",
        "SELECT y::date, count(DISTINCT id) FROM stays GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5",
        "SELECT day, sum(least(y - z, '24 hours')), avg(least(y - z, '1 mon')) FROM stays "
        "WHERE y > z GROUP BY 1",
        "SELECT count(DISTINCT least(y - z, '24 hours')), min(least(y - z, '1 year')) FROM stays",
        "SELECT count(*) FROM stays GROUP BY greatest(least(y - z, '24 hours'), '-1 mon')",
        "SELECT avg(span) FROM (SELECT max(z) - min(z) span FROM stays GROUP BY id) s",
        "SELECT count(*), max(gap) FROM (SELECT z - lag(z) OVER (PARTITION BY id ORDER BY z) gap "
        "FROM stays) s WHERE gap < interval '30 days'",
        "SELECT count(*) FROM stays s JOIN stays t ON s.id = t.id "
        "AND t.z > s.y AND t.z <= s.y + interval '1 day'",
    ],
)
def test_aggregates_of_times_run_on_the_nodes(stays, sql):
    stays.execute("SET timezone = 'America/Sao_Paulo'")
    agree(stays, sql)
    assert requests(stays, sql) <= 2


def test_a_mean_fails_where_the_sum_of_its_intervals_does(stays):
    sql = "SELECT avg(CASE WHEN kind <> '' THEN interval '2000000000 hours' END) FROM {}"
    assert outcome(stays, sql.format("stays")) == outcome(stays, sql.format("copied")) == "22008"


@pytest.mark.parametrize(
    "sql",
    [
        """SELECT id FROM stays WHERE kind = 'usual' GROUP BY 1
           ORDER BY max(CASE WHEN id % 2 = 0 THEN a - a ELSE '1 day -24 hours' END), id LIMIT 9""",
        """SELECT kind, max(least(a - b, '48 hours')) FROM stays WHERE kind = 'usual' GROUP BY 1
           UNION ALL SELECT kind, max(least(a - b, '3 days')) FROM stays WHERE kind = 'far'
           GROUP BY 1 ORDER BY 2""",
        "SELECT sum(extract(minute FROM y AT TIME ZONE 'LHDT')) FROM stays",
        "SELECT count(*) FROM stays WHERE a < date '5874897-12-31' AND y < date '5874897-12-31'",
    ],
)
def test_spellings_far_dates_and_lost_abbreviations_are_postgres_own(stays, sql):
    assert outcome(stays, sql) == stays.execute(sql.replace("stays", "copied")).fetchall()
