"""What a schema says of its files' missing values, zones and other columns, `load` obeys."""

import tomllib

import pandas as pd
import pyarrow as pa
import test_misread_files as misread
from test_misread_files import infer

table, file = misread.table, misread.file


def test_infer_points_out_negative_codes(file):
    rows = "".join(f"{i},a,{-1 if i == 3 else 30 + i},{i % 3 - 1},{i - 9}\n" for i in range(20))
    printed = infer(file(f"person_id,site,age,mood,change\n{rows}")).stdout
    assert "In age, nothing is negative but -1. List under [nulls]" in printed
    assert "In mood" not in printed and "In change" not in printed


def test_a_columns_own_nulls_are_null_in_no_other(table, file):
    nulls = "[nulls]\nage = [-1, -999, 'refused']\ncity = ['NA']\nseen = ['1900-01-01']"
    columns = "id bigint", "age integer", "change integer", "city text", "seen date"
    written = "id,age,change,city,seen\n1,-1.0,-1,NA,1/1/1900\n2,refused,2,a,\n3,-999,3,-1,\n"
    typed = {"id": [1, 2, 3], "age": [-1.0, None, -999.0], "change": [-1, 2, 3]}
    typed |= {"city": ["NA", "a", "-1"], "seen": [pd.Timestamp("1900-01-01"), None, None]}
    for contents in written, typed:
        assert table(*columns, more=nulls).load(file(contents)) == [
            (1, None, -1, None, None),
            (2, None, 2, "a", None),
            (3, None, 3, "-1", None),
        ]


def test_nulls_are_read_in_the_columns_format(shared_cluster, file):
    shared_cluster.create("""
        table = 'coded'
        measures = ['v double precision']
        dimensions.seen = ['seen date']
        formats = { v = 'comma', seen = 'dmy' }
        nulls = { v = ['9,999', -99.9, 0], seen = ['01/02/1900'] }""")
    written = file("seen;v\n1/2/1900;9,999\n;9999\n;-99,90\n;-0\n", "a")
    narrow = file({"seen": [None], "v": pa.array([-99.9], pa.float32())}, "b")
    shared_cluster.load("coded", "a", written, narrow)
    rows = shared_cluster.query("SELECT * FROM coded ORDER BY v")
    assert rows == [(None, 9999), *[(None, None)] * 4]


def test_one_instant_has_one_label(table, file):
    instant = pd.Timestamp("2026-01-31 23:30", tz="UTC")
    files = [
        file({"id": [1], "v": [instant]}, "a"),
        file({"id": [2], "v": [instant.tz_convert("Asia/Tokyo")]}, "b"),
        file({"id": [3]}, "v=2026-01-31%2023%3A30%3A00.000000Z/c"),
        file("id,v\n4,2026-02-01T00:30\n", "d"),
    ]
    assert "[zones]" in table("id bigint", "v text").refusal(*files)
    t = table("id bigint", "v text", more="[zones]\nv = 'Europe/Berlin'")
    assert {label for _, label in t.load(*files)} == {"2026-02-01 00:30:00+01:00"}


def test_a_text_id_of_each_row_is_skipped(shared_cluster, file):
    def write(people):
        rows = "".join(f"{i % people},r{i:x}z,s{i % 3}\n" for i in range(2000))
        return file(f"person_id,Row ID,site\n{rows}")

    assert "skip" not in tomllib.loads(infer(write(2000)).stdout)
    assert "skip" not in tomllib.loads(infer(write(100), "--level", "row id").stdout)
    printed = infer(write(100), "--table", "skipping").stdout
    assert tomllib.loads(printed)["skip"] == ["row id"] and "won't be loaded" in printed
    shared_cluster.create(printed)
    shared_cluster.load("skipping", "a", write(100))
    shared_cluster.load("skipping", "b", file("person_id,site\n1,s1\n"))
    assert shared_cluster.query("SELECT count(*) FROM skipping") == [(2001,)]
    assert "row id" in shared_cluster.run("schema", "--table", "skipping").stdout
