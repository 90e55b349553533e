"""Which rows a top keeps, and what a change is a change from."""

import csv
import itertools

import pytest

from explorer.site import new_analyst


def add_table(cluster, account, table, dimensions, sizes):
    """`sizes` has the number of people for each row of members."""
    declared = "".join(f"d{n} = {levels}\n" for n, levels in enumerate(dimensions))
    cluster.create(f'table = "{table}"\nentity = "who bigint"\n[dimensions]\n{declared}')
    header = ["who", *(level.split()[0] for levels in dimensions for level in levels)]
    facts = [members for members, size in sizes.items() for _ in range(size)]
    with (path := cluster.folder / f"{table}.csv").open("w") as file:
        csv.writer(file).writerows([header, *((who, *fact) for who, fact in enumerate(facts))])
    cluster.load(table, "all", path)
    cluster.run("grant", "--user", account["user"], "--table", table)


def test_a_guests_top_has_the_largest_though_their_totals_are_masked(page_of, cluster):
    guest = new_analyst(cluster)
    cluster.run("policy add", "few", "--user", guest["user"], "--min-participants", 10)
    sizes = {("all", drug, 2021): 20 + 10 * n for n, drug in enumerate("abcdefg")}
    sizes["all", "g", 2020] = 3
    add_table(cluster, guest, "tops", [["kind text", "drug text"], ["year integer"]], sizes)
    page = page_of(guest)
    page.open(table="tops", rows=["kind", "drug"], columns=["year"], top=5)
    page.expect(lambda: [row[0] for row in page.rows()[3:]], list("gfedc"))
    assert page.rows()[3][1] == "masked"
    page.open(table="tops", rows=["kind", "drug"], columns=["year"], top=10)
    page.expect(lambda: [row[0] for row in page.rows()[3:]], list("gfedcba"))
    page.open(table="tops", rows=["drug"], columns=["year"], top=5)
    page.expect(lambda: [row[0] for row in page.rows()[2:]], list("gfedc"))


@pytest.mark.parametrize(
    ("rows", "changes"),
    [
        (["year", "sex"], ["", "", "", "", "+15", "+10", "+5"]),
        (["sex", "year"], ["", "", "", "+10", "", "", "+5"]),
    ],
)
def test_men_are_not_compared_with_women(page, cluster, analyst, rows, changes):
    sizes = {(2021, "F"): 50, (2021, "M"): 10, (2022, "F"): 60, (2022, "M"): 15}
    add_table(cluster, analyst, f"by_{rows[0]}", [["year integer"], ["sex text"]], sizes)
    page.open(table=f"by_{rows[0]}", rows=rows, show="change")
    page.expect(lambda: [row[-1] for row in page.rows()[1:]], changes)


@pytest.mark.parametrize(
    ("levels", "periods"),
    [
        (["month", "arm"], ["2021-12", "2022-01"]),
        (["visit_year", "birth_year"], [2021, 2022]),
        (["survey_year", "drinks_per_week"], [2021, 2022]),
        (["paper_year", "arm"], [2021, 2022]),
    ],
)
def test_the_periods_are_those_of_the_events(page, cluster, analyst, levels, periods):
    sizes = dict(zip(itertools.product(periods, [1950, 1951]), [50, 10, 60, 15], strict=True))
    add_table(cluster, analyst, f"per_{levels[0]}", [[f"{one} text"] for one in levels], sizes)
    page.open(table=f"per_{levels[0]}", rows=levels, show="change")
    page.expect(lambda: [row[-1] for row in page.rows()[1:]], [""] * 4 + ["+15", "+10", "+5"])


def test_the_days_of_a_week_across_are_not_the_periods(page, cluster, analyst):
    sizes = dict(zip(itertools.product([2021, 2022], [1, 2]), [50, 10, 60, 15], strict=True))
    add_table(cluster, analyst, "weekly", [["year integer"], ["day_of_week integer"]], sizes)
    for show, changes in (
        ("change", ["+15", "+10", "+5"]),
        ("yearly", ["+25.0%", "+20.0%", "+50.0%"]),
    ):
        page.open(table="weekly", rows=["year"], columns=["day_of_week"], show=show)
        page.expect(lambda: page.rows()[-1:], [["2022", *changes]])


def test_months_have_changes_beside_years_of_another_dimension(page, cluster, analyst):
    months = [(year, f"{year}-0{month}") for year in (2021, 2022) for month in (5, 6)]
    sizes = dict(zip(months, [50, 10, 60, 15], strict=True))
    add_table(cluster, analyst, "fiscal", [["fiscal_year integer"], ["month text"]], sizes)
    page.open(table="fiscal", rows=["fiscal_year", "month"], show="change")
    page.expect(lambda: [row[-1] for row in page.rows()[-2:]], ["", "-45"])


def test_a_month_has_no_change_under_another_fiscal_year(page, cluster, analyst):
    sizes = {(2021, "2021-06"): 10, (2022, "2022-06"): 15}
    add_table(cluster, analyst, "nested", [["fiscal_year integer"], ["month text"]], sizes)
    page.open(table="nested", rows=["fiscal_year"], columns=["month"], show="yearly")
    page.shows("+50.0%")
    assert "-100.0%" not in page.text()


def test_a_count_falls_to_zero_beside_a_second_calendar(page, cluster, analyst):
    sizes = {(2021, 2006): 50, (2021, 2007): 10, (2022, 2007): 15, (2022, 2008): 30}
    levels = [["visit_year integer"], ["recruitment_year integer"]]
    add_table(cluster, analyst, "recruits", levels, sizes)
    page.open(table="recruits", rows=["recruitment_year"], columns=["visit_year"], show="change")
    page.expect(lambda: [row[-1] for row in page.rows()[-3:]], ["-50", "+5", "+30"])


def test_no_spelling_hides_an_absent_period(page, cluster, analyst):
    periods = {
        "fiscal_year text": ["2018/19", "2020/21", "2021/22"],
        "quarter text": ["2018Q4", "2020Q4", "2021Q1"],
        "year_month integer": [201812, 202012, 202101],
        "week text": ["2018-W49", "2020-W53", "2021-W01"],
        "day date": ["2018-12-05", "2021-01-03", "2021-01-04"],
    }
    sizes = dict(zip(zip(*periods.values(), strict=True), [1, 3, 7], strict=True))
    add_table(cluster, analyst, "gaps", [list(periods)], sizes)
    earlier = {"kind": "range", "column": "day", "from": "", "to": "2021-01-03"}
    for level in periods:
        for filters, changes in ([], ["", "", "+4"]), ([earlier], ["", ""]):
            page.open(table="gaps", rows=[level.split()[0]], filters=filters, show="change")
            page.expect(lambda: [row[-1] for row in page.rows()[2:]], changes)


def test_a_month_has_no_change_under_another_year(page, cluster, analyst):
    sizes = {(2021, "2021-03"): 4, (2022, "2022-03"): 6}
    add_table(cluster, analyst, "crossed", [["year integer", "month text"]], sizes)
    page.open(table="crossed", rows=["month"], columns=["year"], show="change")
    page.expect(lambda: [row[-1] for row in page.rows()[1:]], ["+2", "", ""])


@pytest.mark.parametrize(
    ("name", "days", "changes"),
    [
        ("seen", ["03-01", "03-08", "03-18"], ["", "", ""]),
        ("came", ["03-05", "04-04", "05-19"], ["", "", ""]),
        ("day", ["03-01", "03-08", "03-22"], ["", "", ""]),
        ("began", ["03-01", "03-08", "03-22"], ["", "+2", ""]),
        ("opened", ["02-01", "03-01", "05-01"], ["", "+2", ""]),
        ("closed", ["02-28", "03-31", "04-30"], ["", "+2", "+4"]),
    ],
)
def test_dates_stand_for_periods_only_if_all_fit(page, cluster, analyst, name, days, changes):
    sizes = {(f"2021-{day}",): size for day, size in zip(days, [1, 3, 7], strict=True)}
    add_table(cluster, analyst, f"on_{name}", [[f"{name} date"]], sizes)
    page.open(table=f"on_{name}", rows=[name], show="change")
    page.expect(lambda: [row[-1] for row in page.rows()[2:]], changes)


def test_a_top_of_many_long_parents_fits_in_a_request(page_of, cluster):
    guest = new_analyst(cluster)
    cluster.run("policy add", "some", "--user", guest["user"], "--min-participants", 2)
    kinds = [f"{n:04}" + "k" * 900 for n in range(5000)]
    sizes = {("all", kind, drug, 2021): 2 for kind in kinds for drug in "ab"}
    sizes |= {("all", kind, "b", 2020): 1 for kind in kinds}
    levels = [["root text", "kind text", "drug text"], ["year integer"]]
    add_table(cluster, guest, "long_tops", levels, sizes)
    page = page_of(guest)
    page.open(table="long_tops", rows=["root", "kind", "drug"], columns=["year"], top=1)
    page.expect(lambda: [row[0] for row in page.rows()[3:]], [kinds[0], "b"])
