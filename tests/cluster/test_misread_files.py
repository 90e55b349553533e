"""Files that could be read in two ways give the right facts, or a refusal that names the way."""

import datetime
import itertools
import struct
import subprocess
import tomllib
import uuid
from decimal import Decimal

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import BIN

_numbers = itertools.count()


class Table:
    """Its first column is the entity, and each of the others is a dimension."""

    def __init__(self, cluster, *columns, more=""):
        self.cluster, self.name = cluster, f"t{next(_numbers)}"
        lines = [f"table = '{self.name}'", f"entity = '{columns[0]}'", "[dimensions]"]
        lines += [f"d{i} = ['{c}']" for i, c in enumerate(columns[1:])]
        cluster.create("\n".join([*lines, more]))

    def load(self, *arguments):
        """Returns the batch's rows in order, and keeps what was said of them."""
        options = "--table", self.name, "--batch", "a"
        self.said = self.cluster.run("load", *options, *arguments).stderr
        return self.cluster.query(f"SELECT * FROM {self.name} ORDER BY 1")

    def refusal(self, *arguments):
        return self.cluster.refusal("load", "--table", self.name, "--batch", "a", *arguments)


@pytest.fixture
def table(shared_cluster):
    usual = "id bigint", "city text"
    return lambda *columns, **more: Table(shared_cluster, *(columns or usual), **more)


@pytest.fixture
def file(tmp_path):
    def write(contents, name="a.csv", metadata=None):
        path = tmp_path / name
        path.parent.mkdir(parents=True, exist_ok=True)
        if isinstance(contents, dict):
            pq.write_table(pa.table(contents, metadata=metadata), path)
        else:
            path.write_bytes(contents.encode() if isinstance(contents, str) else contents)
        return path

    return write


@pytest.fixture
def inferred(shared_cluster):
    """Infers, creates and loads. Returns each column's role and type, and its values."""

    def run(path, *options):
        name = f"t{next(_numbers)}"
        printed = shared_cluster.run("infer", path, "--table", name, *options).stdout
        shared_cluster.create(printed)
        shared_cluster.load(name, "a", path, *options)
        schema = tomllib.loads(printed)
        roles = {
            "entity": [schema["entity"]],
            "measure": schema["measures"],
            "level": sum(schema["dimensions"].values(), []),
        }
        entity = schema["entity"].split()[0]
        found = {}
        for role, columns in roles.items():
            for column, kind in (column.split(" ", 1) for column in columns):
                rows = shared_cluster.query(f'SELECT "{column}" FROM {name} ORDER BY "{entity}"')
                found[column] = (f"{role} {kind}", [value for (value,) in rows])
        return found

    return run


def infer(*arguments):
    command = [BIN / "shellcube", "infer", *arguments]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def infer_refusal(*arguments):
    done = infer(*arguments)
    assert done.returncode > 0, done.stdout
    return done.stderr


def test_partitions_are_never_skipped_and_all_else_is_listed(table, file, tmp_path):
    cities = ["example.md", "a.toml", "readme"]
    for number, city in enumerate(cities):
        file({"id": [number]}, f"_city={city}/part-0.parquet")
    skipped = [file("id,_city\n9,x\n", name) for name in ("_old.csv", "README", "notes.md")]
    t = table("id bigint", "_city text")
    assert t.load(tmp_path) == list(enumerate(cities))
    for said in t.said, infer(tmp_path, "--entity", "id").stderr:
        assert all(str(path) in said for path in skipped)


def test_partitions_keep_labels_that_look_like_null(table, tmp_path):
    rows = [(1, "NULL"), (2, ""), (3, None)]
    facts = pa.table({"id": [1, 2, 3], "city": [city for _, city in rows]})
    pq.write_to_dataset(facts, tmp_path, ["city"])
    assert "--null" in table().refusal(tmp_path)
    assert table().load(tmp_path, "--label", "NULL") == rows
    assert table().load(tmp_path, "--null", "NULL") == [(1, None), *rows[1:]]


@pytest.mark.parametrize(
    ("name", "log"),
    [
        ("Delta Lake", "_delta_log/00000000000000000000.json"),
        ("Hudi", ".hoodie/hoodie.properties"),
        ("Iceberg", "metadata/00001-ab.metadata.json"),
        ("Paimon", "snapshot/snapshot-1"),
        ("Spark streaming", "_spark_metadata/0"),
        ("Hive ACID", "data/delete_delta_0000002_0000002_0000/bucket_00000"),
    ],
)
def test_a_table_format_is_refused(table, file, tmp_path, name, log):
    part = file({"id": [1], "city": ["a"]}, "t/data/part-0.parquet")
    file("{}", f"t/{log}")
    t = table()
    for path in [tmp_path, part.parent] + ([] if name == "Hive ACID" else [part]):
        assert name in t.refusal(path)
        assert name in infer_refusal(path)


@pytest.mark.parametrize(
    ("encoding", "city"), [("windows-1258", "Vinh"), ("windows-1255", "חיפה"), ("tcvn", "Vinh")]
)
def test_the_last_letter_of_a_file_is_kept(table, file, encoding, city):
    text = f"id,city\n1,{city}\n2,{city}"
    path = file(text.encode("ascii" if encoding == "tcvn" else encoding))
    assert table().load(path, "--encoding", encoding) == [(1, city), (2, city)]


@pytest.mark.parametrize("delimiter", "\t|,")
def test_quotes_never_swallow_rows(shared_cluster, table, file, delimiter):
    text = 'id\titem\tdose\n1\t"Stiff neck\t1\n2\tgauze\t2\n3\tneedle 2"\t3\n'
    path = file(text.replace("\t", delimiter))
    columns = "id bigint", "item text", "dose integer"
    assert "--no-quotes" in table(*columns).refusal(path)
    assert "--no-quotes" in infer_refusal(path)
    withdrawal = "withdraw", "--table", table(*columns).name, "--file", path
    assert "several rows" in shared_cluster.refusal(*withdrawal)
    rows = [(1, '"Stiff neck', 1), (2, "gauze", 2), (3, 'needle 2"', 3)]
    assert table(*columns).load(path, "--no-quotes") == rows
    assert len(table(*columns).load(path, "--quotes")) == 1


@pytest.mark.parametrize("city", ['"Stiff" neck', '"Stiff neck'])
def test_a_tab_file_can_prove_that_it_never_quotes(table, file, city):
    assert table().load(file(f"id\tcity\n1\t{city}\n2\tb\n")) == [(1, city), (2, "b")]


def test_parquet_values_become_plain_text(table, file):
    texts = ["0.0000000000", "-0.0000000012", "12.5000000000"]
    decimals = pa.array(map(Decimal, texts), pa.decimal128(38, 10))
    path = file({"id": [0, 1, 2], "city": decimals}, "a.parquet")
    assert table().load(path) == list(enumerate(texts))


def test_a_uuid_is_an_id(inferred, file):
    key = uuid.UUID("00112233-4455-6677-8899-aabbccddeeff")
    path = file({"person_id": pa.array([key.bytes], pa.uuid()), "city": ["a"]}, "a.parquet")
    assert inferred(path)["person_id"] == ("entity text", [str(key)])


@pytest.mark.parametrize("ids", [range(101, 104), range(30, 0, -10)])
def test_a_named_pandas_index_is_a_column(inferred, tmp_path, ids):
    path = tmp_path / "a.parquet"
    frame = pd.DataFrame({"city": list("abc")}, pd.RangeIndex(ids, name="person_id"))
    frame.to_parquet(path, row_group_size=2)
    found = inferred(path)
    assert dict(zip(found["person_id"][1], found["city"][1], strict=True)) == frame.city.to_dict()
    pq.write_table(pq.read_table(path).slice(1), path)
    assert "reset_index" in infer_refusal(path)


@pytest.mark.parametrize(
    ("metadata", "kind"),
    [
        ({"version": "3.5.0", "legacyDateTime": ""}, pa.date32()),
        ({"version": "2.4.8"}, pa.date32()),
        ({"version": "3.5.0", "legacyINT96": ""}, pa.timestamp("us")),
        ({"version": "3.0.1"}, pa.timestamp("us")),
    ],
)
def test_early_days_of_sparks_old_calendar_are_refused(table, tmp_path, metadata, kind):
    def write(year, keys):
        days = pa.array([datetime.date(year, 1, 6)]).cast(kind)
        footer = {f"org.apache.spark.{key}": value for key, value in keys.items()}
        facts = pa.table({"id": [1], "day": days}, metadata=footer)
        pq.write_table(facts, tmp_path / "a", use_deprecated_int96_timestamps=True)
        return tmp_path / "a"

    columns = "id bigint", "day date"
    assert "legacy calendar" in table(*columns).refusal(write(1000, metadata))
    assert "legacy calendar" in infer_refusal(tmp_path / "a")
    for year, keys in (1950, metadata), (1000, {"version": "3.5.0"}):
        assert table(*columns).load(write(year, keys)) == [(1, datetime.date(year, 1, 6))]


def test_postgres_text_format_needs_an_option(shared_cluster, table, file):
    values = "(1, E'a\\\\b'), (2, E'c\\td\\ne'), (3, '\"f\"')"
    with shared_cluster.connect() as connection:
        sql = f"COPY (SELECT * FROM (VALUES {values}) v(id, city)) TO STDOUT (HEADER)"
        with connection.cursor().copy(sql) as copy:
            text = b"".join(copy)
    assert "--escapes" in table().refusal(file(text))
    rows = [(1, "a\\b"), (2, "c\td\ne"), (3, '"f"'), (4, None)]
    assert table().load(file(text + b"4\t\\N\n"), "--escapes") == rows
    assert table().load(file("id\tcity\n1\tC:\\new\n"), "--no-escapes") == [(1, "C:\\new")]
    assert table().load(file("id\tcity\n1\tC:\\data\n")) == [(1, "C:\\data")]


@pytest.mark.parametrize("delimiter", ",;|")
@pytest.mark.parametrize("city", ["a\\b", "c\td\ne", "f{0} g\\{0}h"])
def test_postgres_text_format_may_have_any_delimiter(shared_cluster, table, file, delimiter, city):
    rows = [(i, city.format(delimiter)) for i in range(3)]
    with shared_cluster.connect() as connection:
        facts = "SELECT generate_series(0, 2) AS id, %s::text AS city"
        sql = f"COPY ({facts}) TO STDOUT (HEADER, DELIMITER '{delimiter}')"
        with connection.cursor().copy(sql, [rows[0][1]]) as copy:
            path = file(b"".join(copy))
    assert "--escapes" in table().refusal(path)
    assert "--escapes" in infer_refusal(path)
    assert "city text" in infer(path, "--escapes").stdout
    assert table().load(path, "--escapes") == rows


@pytest.mark.parametrize(("written", "proof"), [("C:\\data", "C:\\data"), ('"a, b"', "a, b")])
def test_a_csv_file_can_prove_that_its_backslashes_are_plain(table, file, written, proof):
    assert table().load(file(f"id,city\n1,C:\\new\n2,{written}\n")) == [(1, "C:\\new"), (2, proof)]


@pytest.mark.parametrize("mark", ["NA", "NULL", "\\N", "nan", "#N/A"])
def test_a_bare_mark_in_text_needs_an_option(table, file, mark):
    path = file(f'id,city\n1,"{mark}"\n2,{mark}\n')
    refusal = table().refusal(path)
    assert "row 2 (line 3)" in refusal
    assert "--null" in refusal
    assert "--null" in infer(path).stderr
    assert table().load(path, "--label", mark) == [(1, mark), (2, mark)]


def test_a_likely_label_is_kept_with_a_note(table, file):
    t = table()
    assert t.load(file("id,city\n1,None\n")) == [(1, "None")]
    assert "--null" in t.said


@pytest.mark.parametrize("mark", ["NA", "N/A", "NULL", "\\N", "NaN", "None", ".", ".a", "-", "?"])
def test_a_mark_among_numbers_is_null(inferred, file, mark):
    found = inferred(file(f"person_id,smoker,bmi\n1,Yes,9.5\n2,{mark},{mark}\n3,No,31.2\n"))
    assert found["bmi"] == ("measure numeric(18,1)", [Decimal("9.5"), None, Decimal("31.2")])
    assert found["smoker"] == ("level boolean", [True, None, False])


def test_infer_names_the_word_that_makes_numbers_text(file):
    said = infer(file("person_id,bmi\n1,9.5\n2,refused\n3,31.2\n")).stderr
    assert "'refused'" in said
    assert "--null" in said


@pytest.mark.parametrize(
    ("name", "codes"),
    [
        ("icd9_code", ["250.1", "250.10", "250", "250.00"]),
        ("dx2", ["250.1", "401.9"]),
        ("diagnosis", ["250", "250.0"]),
        ("clinic_code", ["12E3", "12000"]),
        ("ward", ["12E3", "7"]),
    ],
)
def test_codes_stay_text(inferred, file, name, codes):
    rows = "".join(f"{i},{code},4{i}.5\n" for i, code in enumerate(codes))
    found = inferred(file(f"person_id,{name},age_at_diagnosis\n{rows}"))
    assert found[name] == ("level text", codes)
    assert found["age_at_diagnosis"][0] == "measure numeric(18,1)"


def test_two_spellings_of_a_number_need_an_option(file):
    path = file("person_id,city,section\n1,a,2.1\n2,b,2.10\n")
    assert "'2.1' and '2.10'" in infer_refusal(path)
    assert "section text" in infer(path, "--level", "section").stdout
    assert "section numeric(18,2)" in infer(path, "--measure", "section").stdout


def test_names_near_codes_are_measures_and_signs_are_noted(file):
    names = ["cd4", "no2", "extraversion", "psa_at_diagnosis", "procedure_length"]
    done = infer(file(f"person_id,cost,{','.join(names)}\n1,$5.50{',1.5' * len(names)}\n"))
    assert tomllib.loads(done.stdout)["measures"] == [f"{name} numeric(18,1)" for name in names]
    assert "'$5.50' makes the type text" in done.stderr


def test_whole_numbers_are_integers_however_they_are_written(inferred, file):
    text = "person_id,visit_year\n99999,2001.0\n1e+05,\n1.2e+07,2002.0\n"
    floats = {"person_id": [99999.0, 1e5, 1.2e7], "visit_year": [2001.0, None, 2002.0]}
    for path in file(text), file(floats, "a.parquet"):
        assert inferred(path) == {
            "person_id": ("entity bigint", [99999, 100_000, 12_000_000]),
            "visit_year": ("level integer", [2001, None, 2002]),
        }


@pytest.mark.parametrize("rounded", ["1.23457E+11", "1E+11", "1.23457e+07"])
def test_a_rounded_id_is_refused(table, file, rounded):
    path = file(f"person_id,city\n1,a\n{rounded},b\n")
    assert "rounded" in table("person_id bigint", "city text").refusal(path)
    assert "rounded" in infer(path).stderr


@pytest.mark.parametrize(
    "text",
    [
        "20231031",
        "31OCT2023",
        "31OCT2023:00:00:00",
        "2023-10-31 00:00:00+01:00",
        "2023-10-31T00:00:00-0500",
        "2023-10-31 00:00:00 UTC",
    ],
)
def test_dates_are_dates(inferred, file, text):
    found = inferred(file(f"person_id,valid_start_date,city\n20231031,{text},a\n"))
    assert found["valid_start_date"] == ("level date", [datetime.date(2023, 10, 31)])
    assert found["person_id"][0] == "entity bigint"


@pytest.mark.parametrize("row", ["{},c,5", "p{},c,x"])
def test_a_narrower_start_is_no_title(file, row):
    wide = "".join(row.format(i) + "\n" for i in range(3, 13))
    assert "line 4" in infer_refusal(file(f"person_id,item\n1,a\n2,b\n{wide}"))


@pytest.mark.parametrize(
    "text", ["1,a,5\n2,b,6\n", "P01,a,x\nP02,b,x\n", "x,2024-01-31,a\n", "a,F,true\n"]
)
def test_data_is_no_header(file, text):
    assert "--header 1" in infer_refusal(file(text))


def test_a_first_table_is_no_title(file):
    assert "--header 5" in infer_refusal(file("id,s\n1,a\n2,b\n\nq,r,t\n" + "x,3,4\n" * 4))


def test_an_unnamed_index_is_noted(file):
    assert "first column with no name" in infer(file(",city\n1001,a\n1005,b\n")).stdout


def test_a_doubtful_header_can_be_named(file):
    path = file("Sales,2020\ncountry,2019,2020\nVN,1.5,2.5\n")
    assert "--header 2" in infer_refusal(path)
    measures = tomllib.loads(infer(path, "--header", "2").stdout)["measures"]
    assert measures == ["2019 numeric(18,1)", "2020 numeric(18,1)"]


@pytest.mark.parametrize(
    "tail",
    [
        "Total,,3\n",
        "GRAND TOTAL:,x,3\n,,\n",
        "Subtotal,,3\nc,a,1\n",
        "All,,3\n",
        "Total (n=2),,3\n",
        "Source: the registry,,\n",
        "person_id,item,dose\nc,a,1\n",
        '\ufeff"person_id","item","dose"\nc,a,1\n',
        "Item,Dose,Person_ID\na,1,c\n",
    ],
)
def test_totals_and_repeated_headers_are_no_facts(table, file, tail):
    path = file(f"person_id,item,dose\np1,a,1\np2,Total,2\n{tail}")
    t = table("person_id text", "item text", "dose text")
    for refusal in t.refusal(path), infer_refusal(path):
        assert "row 3 (line 4)" in refusal


def test_a_word_among_numbered_ids_needs_an_option(inferred, file):
    for word in "Total", "Razem":
        path = file(f"person_id,item,dose\n1,a,1\n2,b,2\n{word},,3\n")
        assert f"--label '{word}'" in infer_refusal(path)
        assert inferred(path, "--label", word)["person_id"] == ("entity text", ["1", "2", word])


@pytest.mark.parametrize("row", ["{},{},{},{},2{}.8\n", "{}.0,{}.0,{}.0,{}.0,2{}.8\n"])
def test_a_file_of_only_numbers_has_a_schema(inferred, file, row):
    rows = "".join(row.format(100 + i, 1 + i % 2, 1 + i % 5, 140 + i, i) for i in range(40))
    found = inferred(file(f"SEQN,RIAGENDR,RIDRETH1,BPXSY1,BMXBMI\n{rows}"))
    roles = {name: kind.split()[0] for name, (kind, _) in found.items()}
    assert roles == {
        "seqn": "entity",
        **dict.fromkeys(["riagendr", "ridreth1"], "level"),
        **dict.fromkeys(["bpxsy1", "bmxbmi"], "measure"),
    }


@pytest.mark.parametrize("name", ["f.eid", "participant.eid", "MRN", "PATID", "bene_id"])
def test_ids_of_studies_are_entities(file, name):
    schema = tomllib.loads(infer(file(f"{name},city\n1,a\n2,b\n")).stdout)
    assert schema["entity"] == f"{name.lower()} bigint"


def test_zstd_may_begin_with_a_skippable_frame(table, file):
    frames = [pa.compress(text, "zstd", asbytes=True) for text in (b"id,city\n1,a\n", b"2,b\n")]
    path = file(b"".join(struct.pack("<III", 0x184D2A50, 4, len(f)) + f for f in frames))
    assert table().load(path) == [(1, "a"), (2, "b")]


def test_long_headers_are_shortened_and_stay_apart(inferred, file):
    long = "é" * 40
    for path in (
        file(f"person_id,{long}_left,{long}_right\n1,a,b\n"),
        file({"person_id": [1], f"{long}_left": ["a"], f"{long}_right": ["b"]}, "a.parquet"),
    ):
        found = inferred(path)
        assert [values for _, values in found.values()] == [[1], ["a"], ["b"]]
        assert all(len(name.encode()) <= 63 for name in found)
        assert f"{long}_left" in infer(path).stdout
