"""What casts doubt on a format or on a code for NULL, and what doesn't."""

import pytest
import test_one_reading as one
from test_misread_files import infer
from test_one_reading import BERLIN, COMMA, LAST_DAY, refusal_of_next, typed, written

table, file, read = one.table, one.file, one.read

POINT = "formats.v = 'point'\n"
DAY_FIRST = "formats.v = 'dmy'\n"
CODE = "nulls.v = [-99.9]\n"


@pytest.mark.parametrize(
    ("more", "code", "contents", "values"),
    [
        (COMMA, "9.999", typed(9.999, 9999.0), [None, "9999"]),
        ("", "-1.000", written(-1, 5), [None, "5"]),
        ("", "7,000", written(7000, 5, delimiter="\t"), [None, "5"]),
        ("", "7,000", typed(7000, 7), [None, "7"]),
    ],
)
def test_a_code_with_two_readings_refuses_what_it_could_mean(
    read, file, more, code, contents, values
):
    arguments = "float8", more, file(contents), f"--null={code}"
    refusal = read(*arguments)
    assert "column v" in refusal and "two readings" in refusal and "--decimal" in refusal
    assert read(*arguments, "--decimal=point") == values


def test_a_code_with_two_readings_matches_its_own_text(read, file):
    for more, contents in ("", written("9.999", 5)), (COMMA, typed(9.999, 5.0)):
        assert read("float8", more, file(contents), "--null=9.999") == [None, "5"]


@pytest.mark.parametrize("is_csv", [True, False])
@pytest.mark.parametrize(
    ("type", "more", "values", "option"),
    [
        ("timestamp", DAY_FIRST + LAST_DAY, ["02/01/2026", "12/31/9999"], "--date-order"),
        ("float8", POINT + CODE, ["3,250", "-99,9"], "--decimal"),
        ("float8", COMMA + CODE, ["3.250", "-99.9"], "--decimal"),
    ],
)
def test_a_code_in_the_other_format_casts_doubt(read, file, type, more, values, option, is_csv):
    contents = written(*values, delimiter="\t") if is_csv else typed(*values)
    assert option in read(type, more, file(contents))


def test_a_code_in_the_other_order_casts_doubt_on_its_neighbours(table, file):
    more = "[formats]\nv = 'dmy'\nborn = 'dmy'\n[nulls]\nv = ['9999-12-31']"
    t = table("id bigint", "born date", "v date", more=more)
    assert "--date-order" in t.refusal(file("id,born,v\n1,02/01/1980,12/31/9999\n"))
    assert str(t.load(file("id,born,v\n1,02/01/1980,31/12/9999\n"))[0][1]) == "1980-01-02"


@pytest.mark.parametrize(
    ("more", "contents"),
    [
        (POINT, written("3,250")),
        (POINT, written("1.234", 850)),
        (COMMA, written('"12,000"', 850, delimiter=",")),
    ],
)
def test_the_other_marks_delimiter_and_one_more_sign_cast_doubt(read, file, more, contents):
    assert "--decimal" in read("float8", more, file(contents))


def test_another_files_column_leaves_a_format_alone(table, file):
    t = table("id bigint", "a integer", "b integer", more="[formats]\na = 'point'")
    files = file("id,a,b\n1,2.000,80.0\n", "uk"), file("id;a;b\n2;;70,0\n", "de")
    assert t.load(*files) == [(1, 2, 80), (2, None, 70)]


def test_a_slot_may_end_on_the_hour(read, file):
    def instant(time):
        return read("timestamptz", BERLIN, file(written(f"2026-01-05 {time}")))

    for slot in "14:00-15:00", "13:00-13:30", "10:00-10:30":
        assert "range of times" in instant(slot)
    for time in "03:00-03:30", "01:00:00-05:30":
        assert instant(time) == ["2026-01-05 06:30:00+00"]


def test_infer_lets_a_slot_pass_midnight(file):
    path = file("person_id,site,slot\n1,a,2026-01-05T06:00-10:00\n2,b,2026-01-05T22:00-06:00\n")
    assert '"slot text"' in infer(path).stdout


@pytest.mark.parametrize(("more", "options"), [("[nulls]\nv = [9]", []), ("", ["--null=9"])])
def test_a_code_among_booleans_matches_however_it_is_written(table, file, more, options):
    t = table("id bigint", "v boolean", more=more)
    assert t.load(file(written(1.0, 0.0, 9.0)), *options) == [(1, True), (2, False), (3, None)]


def test_a_file_is_known_by_its_inner_folders_too(table, file, tmp_path):
    """Release 0.4.0 listed a file so, if it was loaded from inside the outer folder."""
    t = table("id bigint", "site text", "year integer")
    file("id\n1\n", "in/year=2026/a.csv")
    rows = t.load(tmp_path / "in", "--missing-null")
    outer = (tmp_path / "in").rename(tmp_path / "site=A")
    assert "already loaded" in refusal_of_next(t, outer)
    assert t.load(outer, "--missing-null") == rows
