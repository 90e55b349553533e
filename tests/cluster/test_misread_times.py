"""No day shifts in silence, and nothing that is no date becomes one."""

import datetime
import json
import tomllib

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import test_misread_files as misread
from test_misread_files import infer

table, file, inferred = misread.table, misread.file, misread.inferred

DAYS = [datetime.date(2026, 1, 31), datetime.date(2026, 7, 1)]


def timed(times):
    return {"id": list(range(len(times))), "v": times}


def loaded(table, kind, path, *options):
    return [v for _, v in table("id bigint", f"v {kind}").load(path, *options)]


@pytest.mark.parametrize("unit", ["ms", "us", "ns"])
def test_timestamps_as_text_keep_their_time(table, file, unit):
    texts = ["1969-12-31 23:59:59.5", "2026-02-01 00:00:00", "2026-02-01 08:30:00"]
    path = file(timed(pa.array(texts).cast(pa.timestamp(unit))))
    assert loaded(table, "text", path) == texts
    assert (
        "In v, the times are kept as text" in infer(path, "--entity", "id", "--level", "v").stdout
    )


@pytest.mark.parametrize("int96", [False, True])
@pytest.mark.parametrize("zone", ["Europe/Berlin", "America/New_York", "+05:30", "-03:00"])
def test_a_timestamp_has_the_day_of_its_own_zone(table, tmp_path, zone, int96):
    def write(times):
        facts = pa.table(timed(pa.array(times)))
        pq.write_table(facts, tmp_path / "a", use_deprecated_int96_timestamps=int96)
        return tmp_path / "a"

    midnights = pd.DatetimeIndex(DAYS).tz_localize(zone)
    assert loaded(table, "date", write(midnights)) == DAYS
    assert "[zones]" in table("id bigint", "v text").refusal(write(midnights))
    in_utc = pd.DatetimeIndex(DAYS).tz_localize("UTC").tz_convert(zone)
    assert "time of day" in table("id bigint", "v date").refusal(write(in_utc))


def test_utc_may_be_in_lower_case(table, file):
    path = file(timed(pa.array(pd.DatetimeIndex(DAYS)).cast(pa.timestamp("us", "utc"))))
    assert loaded(table, "date", path) == DAYS


def test_a_zone_may_be_known_only_to_pandas(table, tmp_path):
    def write(zone):
        facts = pa.table(timed(pa.array(pd.DatetimeIndex(DAYS).tz_localize("Asia/Tokyo"))))
        entry = {"columns": [{"name": "v", "metadata": zone and {"timezone": zone}}]}
        with pq.ParquetWriter(tmp_path / "a", facts.schema, store_schema=False) as writer:
            writer.write_table(facts)
            writer.add_key_value_metadata({"pandas": json.dumps(entry)})
        return tmp_path / "a"

    assert loaded(table, "date", write("Asia/Tokyo")) == DAYS
    assert "2026-01-30 15:00:00+00:00" in table("id bigint", "v date").refusal(write(None))
    assert "unknown time zone" in table("id bigint", "v text").refusal(write("Asia/Nowhere"))


@pytest.mark.parametrize("unit", ["ms", "us", "ns"])
@pytest.mark.parametrize("kind", ["date", "text"])
def test_pandas_missing_time_is_null(table, file, unit, kind):
    assert loaded(table, kind, file(timed(pa.array([-(2**63)], pa.timestamp(unit))))) == [None]


@pytest.mark.parametrize(
    ("ticks", "unit"), [(2**63 - 1, "us"), (1 - 2**63, "ns"), (-(2**63) // 1000, "us")]
)
def test_the_ends_of_time_need_an_option(table, file, ticks, unit):
    path = file(timed(pa.array([ticks], pa.timestamp(unit))))
    shown = table("id bigint", "v text").refusal(path).split("'")[1]
    assert loaded(table, "text", path, "--null", shown) == [None]
    assert loaded(table, "text", path, "--label", shown) == [shown]


@pytest.mark.parametrize("day", ["1900-01-01", "1899-12-30", "9999-12-31"])
def test_a_date_that_may_be_a_placeholder_is_noted(table, file, day):
    t = table("id bigint", "v date")
    t.load(file(f"id,v\n1,2026-01-31\n2,{day}\n"))
    assert f"{day} is kept as a value" in t.said


@pytest.mark.parametrize(
    ("folder", "contents"),
    [
        ("09%3A00%3A00.000000", timed([datetime.datetime.fromisoformat("2026-01-31 09:00")])),
        ("09%3A00%3A00", timed([pd.Timestamp("2026-01-31 09:00", tz="Europe/Berlin")])),
        ("08%3A00%3A00.000Z", timed([pd.Timestamp("2026-01-31 09:00", tz="Europe/Berlin")])),
        ("09%3A00%3A00.000000", "id,v\n1,2026-01-31T09:00:00.000000\n"),
    ],
)
def test_a_folder_may_spell_a_timestamp_otherwise(table, file, folder, contents):
    t = table("id bigint", "v text", more="[zones]\nv = 'Europe/Berlin'")
    assert "disagrees" in t.refusal(file(contents, f"v=2026-01-30%20{folder}/a"))
    assert len(t.load(file(contents, f"v=2026-01-31%20{folder}/a"))) == 1


@pytest.mark.parametrize(
    "rows",
    [
        "1,27.02.1960,03/05/2024",
        "1,27/2/1960,3/5/2024 12:00:00 AM",
        "1,27/02/1960,3/5/2024",
        "1,,27.02.2024\n2,,03/05/2024",
    ],
)
def test_a_date_proves_nothing_about_those_of_another_style(table, file, rows):
    t = table("id bigint", "born date", "seen date")
    assert "--date-order" in t.refusal(file(f"id,born,seen\n{rows}\n"))


def test_an_order_comes_from_no_other_column_and_one_from_the_schema_is_noted(table, file):
    columns = "id bigint", "born date", "seen date"
    path = file("id,born,seen\n1,27/02/1960,03/05/2024\n")
    assert "--date-order" in table(*columns).refusal(path)
    t = table(*columns, more="[formats]\nseen = 'dmy'")
    ((*_, seen),) = t.load(path)
    assert seen == datetime.date(2024, 5, 3)
    assert "seen: '03/05/2024'" in t.said and "the day first" in t.said


def test_infer_writes_formats_and_load_obeys_them(shared_cluster, file):
    def night(row):
        return file(f"person_id;born;seen;weight\n{row}\n")

    def last():
        sql = "SELECT born::text, seen::text, weight::float8 FROM nightly ORDER BY person_id DESC"
        return shared_cluster.query(sql)[0]

    schema = infer(night("1;27.02.1960;3/25/2024;0,125"), "--table", "nightly").stdout
    assert tomllib.loads(schema)["formats"] == {"born": "dmy", "seen": "mdy", "weight": "comma"}
    shared_cluster.create(schema)
    shared_cluster.load("nightly", "csv", night("2;01.02.1960;3/5/2024;1,250"))
    assert last() == ("1960-02-01", "2024-03-05", 1.25)
    strings = {"person_id": [3], "born": ["03.02.1960"], "seen": ["3/6/2024"], "weight": ["1,500"]}
    shared_cluster.load("nightly", "parquet", file(strings))
    assert last() == ("1960-02-03", "2024-03-06", 1.5)

    # The file departs from one format, so another can't be trusted.
    load = "load", "--table", "nightly", "--batch", "other"
    assert "--date-order" in shared_cluster.refusal(*load, night("4;01.02.1960;25/3/2024;1"))
    shared_cluster.run(*load, night("4;1960-02-01;25/3/2024;1.5"))
    assert last() == ("1960-02-01", "2024-03-25", 1.5)

    printed = shared_cluster.run("schema", "--table", "nightly").stdout
    shared_cluster.run("alter", file(printed.replace("mdy", "dmy"), "altered.toml"))
    shared_cluster.load("nightly", "altered", night("5;;3/5/2024;"))
    assert last() == (None, "2024-05-03", None)
    for wrong, cause in ('seen = "comma"', "can't have the format"), ('x = "dmy"', "no column"):
        altered = file(printed.replace('seen = "mdy"', wrong), "altered.toml")
        assert cause in shared_cluster.refusal("alter", altered)


@pytest.mark.parametrize(
    ("name", "code"),
    [
        ("participant_id", "1001-01-001"),
        ("participant_id", "2001-01-01"),
        ("sample", "2001-01-001"),
        ("sample", "1001-01-01"),
        ("kit_code", "2020.1.5"),
    ],
)
def test_codes_are_no_dates(inferred, file, name, code):
    other = "arm" if name == "participant_id" else "person_id"
    kind, values = inferred(file(f"{name},{other}\n{code},a1\n"))[name]
    assert kind.endswith(" text") and values == [code]


def test_a_date_may_be_named_as_a_key_or_a_level(file):
    path = file("person_id,date_key,seen\n1,2026-01-31,2026-01-31\n")
    schema = infer(path, "--level", "seen").stdout
    assert "date_key date" in schema and "seen date" in schema
