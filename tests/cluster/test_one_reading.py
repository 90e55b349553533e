"""A value's reading rests on what is declared and on its own column, and a file counts once."""

import datetime
import gzip
import itertools
import struct

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import test_misread_files as misread
from test_misread_files import infer

import backed_up

table, file = misread.table, misread.file

_numbers = itertools.count()

COMMA = "formats.v = 'comma'\n"
BERLIN = "zones.v = 'Europe/Berlin'\n"
LAST_DAY = "nulls.v = ['9999-12-31']\n"
MORNING = datetime.datetime.fromisoformat("2026-07-01 09:30")


@pytest.fixture
def read(shared_cluster):
    """Loads a measure v into a new table. Gives its values as text, or else the refusal."""

    def load(type, more, *arguments):
        name = f"m{next(_numbers)}"
        shared_cluster.create(
            f"table = '{name}'\nmeasures = ['v {type}']\ndimensions.id = ['id integer']\n{more}"
        )
        words = "--table", name, "--batch", "a", "--skip-unknown", *arguments
        done = shared_cluster.run("load", *words, check=False)
        load.said = done.stderr
        rows = shared_cluster.query(f"SELECT v::text FROM {name} ORDER BY id")
        return done.stderr if done.returncode else [v for (v,) in rows]

    return load


def written(*values, delimiter=";"):
    return "".join(f"{id or 'id'}{delimiter}{v}\n" for id, v in enumerate(["v", *values]))


def typed(*values, type=None):
    return {"id": list(range(len(values))), "v": pa.array(values, type)}


@pytest.mark.parametrize(
    ("type", "more", "options", "contents", "values"),
    [
        ("numeric(9,3)", COMMA + "nulls.v=[-99.9]", [], written("3,250", "-99.9"), ["3.250", None]),
        ("numeric(9,3)", COMMA, ["--null=-99.9"], written("3,250", "-99.90"), ["3.250", None]),
        ("numeric(9,3)", COMMA, ["--null=9.999"], written("9,999", "9.999"), ["9.999", None]),
        ("numeric(9,3)", "", ["--null=9.999"], written("9,999", "0,5"), ["9.999", "0.500"]),
        ("numeric(9,3)", COMMA, ["--null=9999"], typed(9.999, 9999.0), ["9.999", None]),
        ("numeric(4,1)", "nulls.v=[9999]", [], written("70.5", "9999.0"), ["70.5", None]),
        ("numeric(4,1)", "", ["--null=9999"], written("70.5", "9999.0"), ["70.5", None]),
        ("integer", "nulls.v=['']", [], typed("1", ""), ["1", None]),
        ("float8", "", ["--null=-99.90"], typed(1, -99.9, type=pa.float32()), ["1", None]),
        ("bigint", f"nulls.v=[{2**62}]", [], written(2**62 + 1, 2**62), [str(2**62 + 1), None]),
        ("timestamptz", LAST_DAY, [], written("9999-12-31T00:00:00Z"), [None]),
        ("timestamptz", LAST_DAY + BERLIN, [], written("9999-12-31 00:00:00-05"), [None]),
        ("timestamptz", "", ["--null=1970-01-01"], written("1970-01-01 01:00:00+01"), [None]),
        (
            "timestamptz",
            "nulls.v=['1970-01-01']",
            [],
            typed(0, type=pa.timestamp("us", "UTC")),
            [None],
        ),
    ],
)
def test_a_code_for_null_matches_itself_and_changes_nothing_else(
    read, file, type, more, options, contents, values
):
    assert read(type, more, file(contents), *options) == values


def test_a_code_for_numbers_leaves_booleans_and_labels_alone(table, file):
    t = table("id bigint", "b boolean", "code text")
    rows = t.load(file("id,b,code\n1,false,0.0\n2,1.0,0\n"), "--null=0")
    assert rows == [(1, False, "0.0"), (2, True, None)]


@pytest.mark.parametrize(
    ("type", "time"),
    [("timestamp", "9999-12-31 23:59:59"), ("timestamptz", "1900-01-01T00:00:00+01:00")],
)
def test_a_time_that_may_be_a_placeholder_is_noted(read, file, type, time):
    read(type, "", file(written(time, "2026" + time[4:])))
    assert f"{time} is kept as a value" in read.said


@pytest.mark.parametrize(
    ("more", "contents"),
    [
        ("", 'id,v,ticked\n1,1.250,"1,2"\n'),
        ("", "id;v;version\n1;1.250;2.1\n"),
        ("", "id\tv\tversion\n1\t1,250\t2.1\n"),
        ("nulls.v=[-99.9]", written("1,250", "-99.9")),
        (COMMA, written("1,250", "-88.8")),
    ],
)
def test_nothing_else_settles_a_columns_decimal_mark(read, file, more, contents):
    assert "--decimal" in read("numeric(9,3)", more, file(contents))


def test_a_point_that_may_group_thousands_is_doubted(read, file):
    assert "--decimal" in read("integer", "", file(written("12.000", 850, delimiter=",")))
    assert "--decimal" in read("float8", "", file(written("1.250", 850, delimiter="\t")))
    assert read("float8", "", file(written("1.125", 850, delimiter="\t"))) == ["1.125", "850"]


def test_a_point_with_no_other_sign_is_a_decimal_mark_unless_declared(read, file):
    path = file(written("1.234", "12.345", delimiter="\t"))
    assert read("float8", "", path) == ["1.234", "12.345"]
    assert read("float8", "formats.v = 'comma'", path) == ["1234", "12345"]
    assert read("float8", "", path, "--decimal=comma") == ["1234", "12345"]


def test_a_spreadsheets_dash_for_zero_is_not_taken_for_null(read, file):
    path = file(written(" 12.50 ", " -   ", delimiter=","))
    assert "accounting format" in read("numeric(9,2)", "", path)
    assert read("numeric(9,2)", "", path, "--null=-") == ["12.50", None]
    assert "accounting format" in read("numeric(9,2)", "", path, "--trim")
    padded = file("id, v \n1, 12.50 \n2, -   \n")
    assert "accounting format" in read("numeric(9,2)", "", padded)
    assert read("numeric(9,2)", "", padded, "--null=-") == ["12.50", None]


@pytest.mark.parametrize(
    ("type", "more", "delimiter", "usual", "rare"),
    [
        ("float8", "formats.v = 'point'", ";", "", "3,250"),
        ("float8", "formats.v = 'point'", ";", "", "3.251\n2;850"),
        ("float8", COMMA, ",", "", "3.250"),
        ("integer", "", ",", "850", "12.000"),
        ("float8", "", "\t", "850", "1.250"),
        ("float8", "", "\t", "1.250", "850"),
    ],
)
def test_a_doubt_counts_past_a_files_first_rows(read, file, type, more, delimiter, usual, rare):
    many = f"id{delimiter}v\n" + f"1000000000{delimiter}{usual}\n" * 200_000
    assert "--decimal" in read(type, more, file(f"{many}1{delimiter}{rare}\n"))


def test_a_late_value_that_shows_the_mark_ends_a_doubt(read, file):
    many = "id\tv\n" + "1000000000\t850\n" * 200_000
    assert read("float8", "", file(f"{many}1\t1.250\n2\t0.5\n"))[:3] == ["1.25", "0.5", "850"]


@pytest.mark.parametrize(
    ("more", "rows"),
    [
        ("", "1000000000\t3,250\t\n" * 200_000 + "1\t3,250\t70,5\n"),
        ("formats.w = 'point'\nnulls.w = [-99.9]", "1\t3,250\t-99,9\n2\t2,517\t48\n"),
    ],
    ids=["late", "code"],
)
def test_a_neighbours_decimal_comma_casts_doubt_on_a_format(read, file, more, rows):
    path = file(f"id\tv\tw\n{rows}")
    assert "--decimal" in read("float8', 'w float8", f"formats.v = 'point'\n{more}", path)


@pytest.mark.parametrize(
    ("type", "more", "usual", "sign", "option"),
    [
        ("float8", "", "3.251", "70,5", "--decimal"),
        ("float8", "formats.v = 'point'", "3,251", "70,5", "--decimal"),
        ("float8", COMMA, "3.251", "70.5", "--decimal"),
        ("timestamp", "formats.v = 'mdy'", "01/02/2026", "31/01/2026", "--date-order"),
        ("timestamp', 'w timestamp", "formats.v = 'mdy'", "1/2/2026", "31/1/2026", "--date-order"),
    ],
)
@pytest.mark.parametrize("rows", [1, 150_000])
def test_a_neighbour_casts_doubt_from_any_row(read, file, type, more, usual, sign, option, rows):
    path = file("id\tv\tw\n" + f"1000000000\t{usual}\t\n" * rows + f"1\t{usual}\t{sign}\n")
    read(type, more, path)
    assert "error" in read.said and option in read.said


@pytest.mark.parametrize(
    ("type", "more", "usual", "code", "option"),
    [
        ("timestamp", "formats.v = 'dmy'", "01/02/2026", "12/31/9999", "--date-order"),
        ("timestamp", "formats = {v='dmy', w='dmy'}", "01/02/2026", "12/31/9999", "--date-order"),
        ("float8", "", "3.251", "-99,9", "--decimal"),
        ("float8", "formats = {v='point', w='point'}", "3,251", "-99,9", "--decimal"),
        ("float8", "formats.v = 'point'", "3.251", "-99,9", None),
        ("float8", "formats = {v='comma', w='comma'}", "3,251", "-99.9", None),
    ],
)
@pytest.mark.parametrize("rows", [1, 150_000])
def test_a_neighbours_code_counts_alike_in_any_row(
    read, file, type, more, usual, code, option, rows
):
    path = file("id\tv\tw\n" + f"1000000000\t{usual}\t\n" * rows + f"1\t{usual}\t{code}\n")
    outcome = read(f"{type}', 'w {type}", more, f"--null={code}", path)
    assert (option or "3.251") in outcome
    assert ("error" in read.said) == bool(option)


@pytest.mark.parametrize("last", ["3.251\tnone taken", "0.5\t"])
def test_late_text_or_a_columns_own_mark_ends_a_neighbours_doubt(read, file, last):
    many = "id\tv\tw\n" + "1000000000\t3.251\t\n" * 150_000
    assert read("float8", "", file(f"{many}1\t3.251\t70,5\n2\t{last}\n"))[0] == "3.251"


def test_a_bound_among_skipped_numbers_does_not_end_their_doubt(read, file):
    path = file("id\tv\tw\n1\t3.251\t70,5\n2\t3.251\t<0,1\n")
    assert "--decimal" in read("float8", "", path)
    assert read("float8", "", path, "--decimal=comma") == ["3251", "3251"]


def test_nor_does_a_code_among_skipped_dates(read, file):
    many = "id\tv\tw\n" + "1000000000\t01/02/2026\t\n" * 100_000
    path = file(f"{many}1\t01/02/2026\t-1.0\n2\t01/02/2026\t12/31/2026\n")
    assert "--date-order" in read("timestamp", "formats.v = 'dmy'", path, "--null=-1")


@pytest.mark.parametrize("earlier", [0, 200_000])
def test_quotes_in_a_skipped_column_hide_no_rows(read, file, earlier):
    path = file("id,v,w\n" + "1000000000,5,x\n" * earlier + '1,6,"\n2,7,y\n3,8,"\n')
    assert "several rows" in read("integer", "", path)
    assert read("integer", "", path, "--no-quotes")[:3] == ["6", "7", "8"]


def test_no_participant_is_taken_for_a_code(read, file):
    path = file("p;id;v\n99999;1;2,5\n7;2;99,999\n")
    assert read("float8", f"{COMMA}entity = 'p bigint'", "--null=99,999", path) == ["2.5", None]


def test_infer_gives_a_level_of_instants_its_zone(shared_cluster, file):
    path = file({"person_id": [1], "at": pa.array([MORNING], pa.timestamp("us", "Asia/Tokyo"))})
    shared_cluster.create(infer(path, "--table", "instants").stdout)
    shared_cluster.load("instants", "a", path)
    assert shared_cluster.query("SELECT at FROM instants") == [("2026-07-01 18:30:00+09:00",)]


def test_a_decimal_comma_casts_doubt_from_another_file_too(table, file):
    files = file("id\tcost\tsteps\n1\t\t12.000\n", "a"), file("id\tcost\tsteps\n2\t5,0\t\n", "b")
    assert "--decimal" in table("id bigint", "cost integer", "steps integer").refusal(*files)


def test_a_format_holds_whatever_the_delimiter(read, file):
    assert read("numeric(9,3)", "formats.v='point'", file(written("1.250"))) == ["1.250"]
    assert read("numeric(9,3)", COMMA, file(written('"1,250"', delimiter=","))) == ["1.250"]
    assert "--decimal" in read("numeric(9,3)", COMMA, file(written("1.250", delimiter=",")))


def test_a_folder_is_read_as_its_column_is_declared(read, table, file):
    for folder, value in ("1,250", "1.250"), ("1.5", "1.500"):
        assert read("numeric(9,3)", COMMA, file("id\n1\n", f"v={folder}/a")) == [value]
    assert "--decimal" in read("numeric(9,3)", COMMA, file("id\n1\n", "v=1.250/a"))
    assert read("integer", "nulls.v=[-1]", file("id,v\n1,\n", "v=-1/a")) == [None]
    t = table("id bigint", "day date", more="[formats]\nday = 'dmy'")
    assert "disagrees" in t.refusal(file("id,day\n1,2026-01-02\n", "day=01-02-2026/a"))
    assert t.load(file("id\n1\n", "day=01-02-2026/a")) == [(1, datetime.date(2026, 2, 1))]


@pytest.mark.parametrize(
    ("times", "type"),
    [
        ([" 09:00-09:20", " 13:00-13:20"], "text"),
        ([" 09:00-10:00", " 09:00-09:30", " 22:00-06:00"], "text"),
        (["T09:00:00-10:00:00"], "text"),
        ([" 09:00:00-10:00"], "timestamptz"),
        (["T03:00-05:00", "T09:00-05:00"], "timestamptz"),
    ],
)
def test_infer_takes_no_slots_end_for_an_offset(file, times, type):
    rows = "".join(f"1,a,2026-01-05{time}\n" for time in times)
    assert f'"slot {type}"' in infer(file(f"person_id,site,slot\n{rows}")).stdout


def test_an_offset_that_no_zone_has_is_refused(read, file):
    assert "range of times" in read("timestamptz", BERLIN, file(written("2026-01-05 09:00-09:20")))
    old = file(written("1880-01-01 00:00:00-04:56:02"))
    assert read("timestamptz", "", old) == ["1880-01-01 04:56:02+00"]


def with_footer(path, change):
    data = path.read_bytes()
    start = -8 - struct.unpack("<I", data[-8:-4])[0]
    footer = change(data[start:-8])
    path.write_bytes(data[:start] + footer + struct.pack("<I", len(footer)) + b"PAR1")
    return path


def test_a_clock_time_is_an_instant_only_if_its_writer_means_one(read, tmp_path):
    def by(writer, keys):
        facts, path = pa.table(typed(MORNING)), tmp_path / "a"
        options = {"use_deprecated_int96_timestamps": True, "store_schema": False}
        with pq.ParquetWriter(path, facts.schema, **options) as out:
            out.write_table(facts)
            out.add_key_value_metadata(keys)
        old, new = (
            bytes([len(n)]) + n.encode() for n in (pq.read_metadata(path).created_by, writer)
        )
        return with_footer(path, lambda footer: footer.replace(old, new))

    trino, library = "parquet-mr-trino version 470 (build n/a)", "parquet-mr version 1.13.1"
    local, utc = ["2026-07-01 07:30:00+00"], ["2026-07-01 09:30:00+00"]
    assert read("timestamptz", BERLIN, by(trino, {"writer.time.zone": "UTC"})) == local
    assert read("timestamp", "", by(trino, {})) == [str(MORNING)]
    assert read("timestamptz", BERLIN, by(trino, {"writer.time.zone": "Asia/Tokyo"})) == utc
    assert read("timestamptz", BERLIN, by(library, {"org.apache.spark.version": "3.5.0"})) == utc
    assert "could be in UTC" in read("timestamptz", BERLIN, by(library, {}))
    assert read("timestamptz", "zones.v = 'UTC'", by(library, {})) == utc
    assert read("timestamptz", "", by(library, {})) == utc


def test_every_row_count_of_a_parquet_file_must_agree(read, file):
    right = b"\x16\xf0\x2e"  # 3,000, as the file's count, each column's, and the row group's.
    for places in [0], [1], [3], [0, 3], [0, 1, 2, 3]:

        def lower(footer, places=places):
            *before, last = footer.split(right)
            assert len(before) == 4
            counts = (b"\x16\xf0\x0e" if place in places else right for place in range(4))
            return b"".join(a + b for a, b in zip(before, counts, strict=True)) + last

        assert "counts disagree" in read(
            "integer", "", with_footer(file(typed(*[1] * 3000)), lower)
        )


def refusal_of_next(t, *arguments, **options):
    return t.cluster.refusal("load", "--table", t.name, "--batch", "b", *arguments, **options)


@pytest.mark.parametrize("rows", [1, (2**20 - 8) // 4, 300_000])
def test_a_packed_file_is_the_same_as_its_content(table, file, rows):
    text = b"id,city\n" + b"1,a\n" * rows
    t, plain, packed = table(), file(text), file(gzip.compress(text), "b")
    assert "same bytes" in t.refusal(plain, packed)
    t.cluster.load(t.name, "a", packed)
    for again in plain, file(pa.compress(text, "zstd", asbytes=True), "c"):
        assert "already loaded" in refusal_of_next(t, again)


@pytest.mark.parametrize(
    "copy",
    [
        "a.csv.gz",
        "a.parquet",
        "a.TSV",
        "a.snappy.parquet",
        "a.csv.parquet",
        "a.parquet.gzip",
        "a.pq",
    ],
)
def test_a_converted_copy_in_a_folder_is_refused(table, file, tmp_path, copy):
    files = file("id,city\n1,a\n"), file({"id": [1], "city": ["a"]}, copy)
    assert "like a copy" in table().refusal(tmp_path)
    assert len(table().load(*files)) == 2


def test_a_restore_knows_a_retracted_batch_by_its_compressed_copy(make_cluster, tmp_path):
    old, new = (make_cluster(nodes=3, disks=1) for _ in range(2))
    epoch = backed_up.load(old, "visits", "a", 1)
    old.run("backup", "--to", tmp_path / "backup")
    (plain := tmp_path / "b.csv").write_text("id,d,n\n2,good,1\n3,bad,1\n")
    old.load("visits", "b", plain)
    old.run("retract", "--table", "visits", "--where", "d = 'bad'")
    new.run("restore", "--from", tmp_path / "backup", "--epoch", epoch)
    (packed := tmp_path / "b.csv.gz").write_bytes(gzip.compress(plain.read_bytes()))
    new.load("visits", "b", packed)
    new.run("backup", "--to", tmp_path / "new")
    old.run("drop", "--table", "visits")
    assert "where d = 'bad'" in old.refusal("restore", "--from", tmp_path / "new")


def test_a_link_between_two_partitions_needs_its_whole_path(table, file, tmp_path):
    target = file("id\n1\n", "lake/year=2025/a.csv").parent
    (job := tmp_path / "jobs/year=2026").mkdir(parents=True)
    (job / "input").symlink_to(target)
    t = table("id bigint", "year integer")
    words = "load", "--table", t.name, "--batch", "a"
    assert "another partition" in t.cluster.refusal(*words, "input", cwd=job)
    t.cluster.run(*words, job / "input")
    assert t.cluster.query(f"TABLE {t.name}") == [(1, 2026)]


def test_a_partition_counts_however_its_file_is_named(table, file, tmp_path):
    path = file("id\n1\n", "year=2026/a.csv")
    (tmp_path / "latest").symlink_to(path.parent)
    (tmp_path / "link.csv").symlink_to(path)
    t = table("id bigint", "year integer")
    t.cluster.run("load", "--table", t.name, "--batch", "a", ".", cwd=path.parent)
    assert t.cluster.query(f"TABLE {t.name}") == [(1, 2026)]
    for name in "a.csv", path, tmp_path / "latest", tmp_path / "link.csv":
        assert "already loaded" in refusal_of_next(t, "--missing-null", name, cwd=path.parent)
