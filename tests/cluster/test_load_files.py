"""Files as tools really write them give the same facts, or a refusal that names the cause."""

import csv
import datetime
import os
import pty
import subprocess
from decimal import Decimal
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

from typed_table import COLUMNS, TypedTable, as_arrow, make_rows, write_csv, write_parquet

ROWS = make_rows(400)
HEADER = ",".join(COLUMNS)
GOOD = "7,Nord,a,2024,2024-01-31,true,1.50,3,0.5"


@pytest.fixture
def table(shared_cluster):
    return TypedTable(shared_cluster)


@pytest.fixture(scope="module")
def untouched(shared_cluster):
    """A table that every load refuses."""
    table = TypedTable(shared_cluster)
    yield table
    assert table.query("SELECT count(*) FROM {}") == [(0,)]


def respelled(kind, spell):
    return [[spell(v) if isinstance(v, kind) else v for v in row] for row in ROWS]


def dated(pattern):
    return respelled(datetime.date, lambda day: day.strftime(pattern))


def german(number):
    return f"{number:,}".translate(str.maketrans(",.", ".,"))


def compressed(path, codec):
    text = write_csv(path, ROWS).read_bytes()
    with pa.CompressedOutputStream(str(path), codec) as stream:
        stream.write(text)


def recast(path, write_options=None, **types):
    facts = as_arrow(ROWS)
    for name, kind in types.items():
        column = facts[name].cast(pa.string()) if name == "cost" else facts[name]
        facts = facts.set_column(COLUMNS.index(name), name, column.cast(kind))
    pq.write_table(facts, path, **(write_options or {}))


def as_r_writes(path, rows):
    def field(value):
        if isinstance(value, str):
            return '"' + value.replace('"', '""') + '"'
        return "NA" if value is None else str(value).upper()

    lines = [("", *COLUMNS), *((str(number), *row) for number, row in enumerate(rows, 1))]
    path.write_text("".join(",".join(map(field, line)) + "\n" for line in lines))
    return path


SPELLINGS = {
    "r": lambda p: as_r_writes(p, ROWS),
    "partitions": lambda p: pq.write_to_dataset(as_arrow(ROWS), p, ["region", "year"]),
    "parquet": lambda p: write_parquet(p, ROWS),
    "plain pages": lambda p: write_parquet(p, ROWS, use_dictionary=False, data_page_version="2.0"),
    "abandoned dictionary": lambda p: write_parquet(
        p, ROWS, dictionary_pagesize_limit=100, write_batch_size=20, row_group_size=150
    ),
    "integer decimals": lambda p: write_parquet(p, ROWS, store_decimal_as_integer=True),
    "narrow": lambda p: recast(
        p, person=pa.uint16(), year=pa.int16(), minutes=pa.int8(), score=pa.float32()
    ),
    "data frame": lambda p: recast(
        p,
        region=pa.dictionary(pa.int8(), pa.string()),
        year=pa.float64(),
        day=pa.timestamp("ns"),
        cost=pa.float64(),
    ),
    "int96": lambda p: recast(p, {"use_deprecated_int96_timestamps": True}, day=pa.timestamp("s")),
    "other scale": lambda p: recast(p, cost=pa.decimal128(30, 6), person=pa.decimal128(38, 0)),
    "all text": lambda p: recast(p, **dict.fromkeys(COLUMNS, pa.large_string())),
    "csv": lambda p: write_csv(p, ROWS),
    "other order and case": lambda p: write_csv(
        p, [row[::-1] for row in ROWS], [name.upper() for name in COLUMNS[::-1]]
    ),
    "tabs": lambda p: write_csv(p, ROWS, delimiter="\t", quoting=csv.QUOTE_ALL),
    "windows": lambda p: write_csv(p, ROWS, encoding="utf-8-sig", lineterminator="\r\n"),
    "unicode text": lambda p: write_csv(p, ROWS, encoding="utf-16", delimiter="\t"),
    "title and blank rows": lambda p: write_csv(
        p, [[], *ROWS[:9], [""] * 9, [" "], *ROWS[9:], []], above="Visits, by region\n,,,,,,,,\n\n"
    ),
    "trailing delimiter": lambda p: write_csv(p, [(*row, "") for row in ROWS], [*COLUMNS, ""]),
    "decimal commas": lambda p: write_csv(p, respelled((Decimal, float), german), delimiter=";"),
    "day first": lambda p: write_csv(p, dated("%d.%m.%Y")),
    "month first": lambda p: write_csv(p, dated("%m/%d/%Y 00:00")),
    "month names": lambda p: write_csv(p, dated("%d %b %Y")),
    **{c: lambda p, c=c: compressed(p, c) for c in ("gzip", "zstd", "bz2", "lz4")},
}


def test_every_spelling_gives_the_same_facts(table, tmp_path):
    for count, (name, write) in enumerate(SPELLINGS.items(), 1):
        write(tmp_path / name)
        table.load(name, "--again", tmp_path / name)
        assert table.rows() == dict.fromkeys(ROWS, count), name


def test_big_files_are_cut_into_pieces(table, tmp_path):
    rows = make_rows(5000) * 60
    table.load("parquet", write_parquet(tmp_path / "one group", rows, max_rows_per_page=17_000))
    table.load("csv", write_csv(tmp_path / "a.csv", rows, lineterminator="\r\n"))
    columns = ", ".join(COLUMNS)
    counted = table.query(f"SELECT {columns}, count(*) FROM {{}} GROUP BY {columns}")
    assert {row[:-1]: row[-1] for row in counted} == dict.fromkeys(rows, 120)

    rows[-2] = (None, *rows[-2][1:])
    lines = 1 + sum(2 if row[1] == "two\nlines" else 1 for row in rows[:-2]) + 1
    message = table.refusal("load", "--batch", "bad", write_csv(tmp_path / "a.csv", rows))
    assert f"a.csv, row 299999 (line {lines}), column person" in message
    message = table.refusal("load", "--batch", "bad", write_parquet(tmp_path / "a.parquet", rows))
    assert "a.parquet, row 299999, column person" in message


@pytest.mark.parametrize("page_rows", [20_000, 3_000_000])
def test_a_large_row_group_is_read_once(shared_cluster, tmp_path, page_rows):
    name, path, rows = f"group_{page_rows}", tmp_path / "a.parquet", 3_000_000
    shared_cluster.create(
        f"table = '{name}'\nmeasures = ['m float8']\n[dimensions]\nd = ['d integer']"
    )
    facts = pa.table({"d": pa.repeat(1, rows), "m": pc.random(rows, initializer=1)})
    sizes = {"row_group_size": rows, "max_rows_per_page": page_rows, "data_page_size": 1 << 30}
    pq.write_table(facts, path, **sizes)
    loader = shared_cluster.spawn("load", "--table", name, "--batch", "a", "--dry-run", path)
    os.waitid(os.P_PID, loader.pid, os.WEXITED | os.WNOWAIT)
    read = int(Path(f"/proc/{loader.pid}/io").read_text().split()[1])
    assert "3,000,000 rows" in loader.communicate()[0]
    # Once for the batch's identity, and once for its rows.
    assert read < 2.5 * path.stat().st_size


@pytest.mark.parametrize(
    ("row", "expected"),
    [
        (GOOD.replace("7,", ",", 1), "column person: the entity is NULL"),
        (GOOD.replace(",3,", ",few,"), "column minutes (integer): 'few' is not a number"),
        (GOOD.replace(",3,", ",3000000000,"), "column minutes (integer): '3000000000' is out of"),
        (GOOD.replace("1.50", "1.505"), "column cost (numeric(12,2)): '1.505' has too many"),
        (GOOD.replace("2024-01-31", "01/02/2024"), "--date-order"),
        (GOOD.replace("Nord", "S\xfcd"), r"column region (text): 'S\374d' is not UTF-8"),
        (GOOD.replace("Nord", "a\0b"), "has a NUL character"),
        (GOOD.replace("Nord", "x" * 5000), "longer than the limit"),
        (GOOD.replace("Nord", r'"a \"b\""'), "goes on after its closing double quote"),
        (GOOD + ",1", "has 10 fields, but the header has 9"),
        (GOOD.replace("0.5", '"0.5'), "none closes it"),
    ],
    ids=range(11),
)
def test_a_bad_row_refuses_the_whole_batch(untouched, tmp_path, row, expected):
    (tmp_path / "bad.csv").write_bytes(f"{HEADER}\n{GOOD}\n\n{row}\n{GOOD}\n".encode("latin-1"))
    write_parquet(tmp_path / "a.parquet", ROWS)
    message = untouched.refusal("load", "--batch", "b", tmp_path)
    assert "bad.csv, row 2 (line 4)" in message
    assert expected in message


def test_a_bad_file_refuses_the_whole_batch(untouched, tmp_path):
    def refusal(contents):
        (tmp_path / "bad").write_bytes(contents)
        message = untouched.refusal("load", "--batch", "b", tmp_path / "bad")
        assert str(tmp_path / "bad") in message
        return message

    assert "Did you mean 'region'?" in refusal(HEADER.replace("region", "regoin").encode())
    assert "lacks column 'score'" in refusal(HEADER.removesuffix(",score").encode())
    assert "two columns named 'cost'" in refusal(f"{HEADER},Cost".encode())
    assert "looks like data" in refusal(f"{GOOD}\n{HEADER}\n{GOOD}".encode())
    assert "--null" in refusal(
        f"{HEADER}\n{GOOD}\n".replace(",a,", r",\N,").replace(",", "\t").encode()
    )
    assert "no name" in refusal(f",{HEADER}\nfirst,{GOOD}".encode())
    assert "no header" in refusal(b"")
    assert "--encoding utf-16le" in refusal(HEADER.encode("utf-16le"))
    assert "is not valid UTF-16" in refusal(HEADER.encode("utf-16") + b"\0\xd8")
    assert "--encoding" in refusal(HEADER.replace("region", "région").encode("cp1252"))
    assert "cannot read" in refusal(write_parquet(tmp_path / "p", ROWS).read_bytes()[:-9])
    compressed(tmp_path / "z", "gzip")
    assert "cannot read" in refusal((tmp_path / "z").read_bytes()[:-99])
    assert "No such file" in untouched.refusal("load", "--batch", "b", tmp_path / "absent")
    assert "named twice" in untouched.refusal("load", "--batch", "b", *[tmp_path / "p"] * 2)


def test_options_settle_what_is_ambiguous(table, tmp_path):
    path = tmp_path / "a.csv"
    path.write_text(HEADER.replace(",", ";") + "\n7;NA;a;2024;01/02/2024;t;1.234;NA;1\n")
    options = ["--date-order", "dmy", "--null", "NA"]
    assert "--decimal" in table.refusal("load", "--batch", "a", *options, path)
    table.load("a", *options, "--decimal", "comma", path)
    table.assert_holds([(7, None, "a", 2024, datetime.date(2024, 2, 1), True, 1234, None, 1)])


def test_na_is_null_only_where_text_would_have_quotes(table, tmp_path):
    table.load("r", as_r_writes(tmp_path / "r.csv", [(7, "NA", None, *ROWS[0][3:])]))
    (tmp_path / "a.csv").write_text(f"{HEADER}\n{GOOD.replace('Nord', 'NA')}\n")
    assert "--null" in table.refusal("load", "--batch", "plain", tmp_path / "a.csv")
    table.load("plain", "--label", "NA", tmp_path / "a.csv")
    assert set(table.query("SELECT region, clinic FROM {}")) == {("NA", None), ("NA", "a")}


def test_another_encoding_is_named_by_an_option(shared_cluster, tmp_path):
    table = TypedTable(shared_cluster, "text")
    rows = [(f"Zoë {row[0]}", "Süd €", *row[2:]) for row in ROWS]
    path = write_csv(tmp_path / "a.csv", rows, encoding="cp1252")
    assert "--encoding windows-1252" in table.refusal("load", "--batch", "a", path)
    assert "no encoding 'ansi'" in table.refusal("load", "--batch", "a", "--encoding", "ansi", path)
    table.load("a", "--encoding", "windows-1252", path)
    table.assert_holds(rows)

    ids = tmp_path / "ids.txt"
    ids.write_text(f"{rows[0][0]}\r\n", encoding="cp1252")
    assert "--encoding windows-1252" in table.refusal("withdraw", "--file", ids)
    table.run("withdraw", "--encoding", "windows-1252", "--file", ids)
    ids.write_text(f"{rows[1][0]}\r\n", encoding="utf-16")
    table.run("withdraw", "--file", ids)
    table.assert_holds([row for row in rows if row[0] not in (rows[0][0], rows[1][0])])


def test_spaces_are_part_of_text_unless_trimmed(table, tmp_path):
    path = tmp_path / "a.csv"
    path.write_text(f"{HEADER}\n{GOOD.replace(',', ' , ')}\n")
    assert "--trim" in table.cluster.run("load", "--table", table.name, "--batch", "a", path).stderr
    table.load("b", "--again", "--trim", path)
    assert table.query("SELECT region FROM {} ORDER BY 1") == [(" Nord ",), ("Nord",)]


def test_a_batch_is_known_by_its_bytes(table, tmp_path):
    first = write_csv(tmp_path / "a.csv", ROWS[:100])
    second = write_parquet(tmp_path / "b.parquet", ROWS[100:])
    (tmp_path / "_SUCCESS").touch()
    assert "would load 400 rows" in table.run("load", "--batch", "night", "--dry-run", tmp_path)
    table.assert_holds([])

    epoch = table.load("night", tmp_path)
    assert table.load("empty", write_csv(tmp_path / "empty.csv", [])) == epoch + 1
    assert table.load("night", second, first.rename(tmp_path / "renamed.csv")) == epoch
    assert "other files" in table.refusal("load", "--batch", "night", second)
    assert table.query("SELECT shellcube.epoch()") == [(epoch + 1,)]
    table.assert_holds(ROWS)


def test_a_table_outgrows_its_first_batch(table, tmp_path):
    rows = []
    for seed, count in enumerate([0, 3, 10_000]):
        table.load(seed, write_parquet(tmp_path / "a", batch := make_rows(count, seed)))
        table.assert_holds(rows := rows + batch)


def test_slices_follow_the_rows(make_cluster, tmp_path):
    cluster = make_cluster(nodes=3)
    cluster.create("table = 'tall'\nentity = 'id bigint'\n[dimensions]\nd = ['d integer']")
    ids = pa.array(range(1_000_000))
    table = pa.table({"id": ids, "d": pc.bit_wise_and(ids, 1)})
    with pq.ParquetWriter(tmp_path / "a.parquet", table.schema) as writer:
        for _ in range(20):
            writer.write_table(table)
    cluster.load("tall", "a", tmp_path / "a.parquet")

    sql = "SELECT d, count(*), count(DISTINCT id) FROM tall GROUP BY 1 ORDER BY 1"
    assert cluster.query(sql) == [(0, 10_000_000, 500_000), (1, 10_000_000, 500_000)]
    # A run's name is TABLE-KIND-SLICE-..., and three nodes have 32 slices unless rows ask for more.
    runs = [run for disk in cluster.paths("node-0") for run in disk.rglob("*-1-*-*-*-*")]
    assert len({run.name.split("-")[2] for run in runs}) == len(runs) >= 64


def test_a_terminal_gets_a_progress_bar(table, tmp_path):
    path = write_csv(tmp_path / "a.csv", ROWS)
    screen, terminal = pty.openpty()
    command = table.cluster.command("load", "--table", table.name, "--batch", "a", path)
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=terminal, check=True)
    assert b"rows, " in os.read(screen, 4096)
    assert done.stdout.startswith(b"epoch ")
    for descriptor in (screen, terminal):
        os.close(descriptor)
