"""Figures that must say no more and no less than the facts do."""

import pyarrow
import pytest
from pyarrow import parquet
from selenium.webdriver import Keys

from explorer.figures import expect_body, lines, shown
from explorer.site import new_analyst

SCHEMA = """
table = "doses"
entity = "who bigint"
measures = ["rare integer", "usual integer", "huge bigint", "p double precision"]
[dimensions]
time = ["dose_year integer", "month text", "day date"]
drug = ["compound text"]
note = ["remark text"]
[dictionary.columns]
compound = { order = ["ab7", "ab3"] }
"""
FACTS = 10_000


@pytest.fixture(scope="module")
def analyst(cluster):
    def fact(n):
        year = 2016 if n % 5 < 2 else 2017
        compound = f"ab{n}" if n < 163 else "the commonest of all tablets"
        remark = ["", "(missing)", "(empty)"][n % 3]
        huge = {0: 2**60, 2: 2**60 + 1}.get(n, "")
        p = 1e-120 if year == 2016 else 1
        rare, usual = ("1", "") if n < 4 else ("", "1")
        return f"{n},{year},{year}-01,{year}-01-15,{compound},{remark},{rare},{usual},{huge},{p}\n"

    cluster.create(SCHEMA)
    path = cluster.folder / "doses.csv"
    header = "who,dose_year,month,day,compound,remark,rare,usual,huge,p\n"
    path.write_text(header + "".join(map(fact, range(FACTS))))
    cluster.load("doses", "all", path)
    account = new_analyst(cluster)
    cluster.run("grant", "--user", account["user"], "--table", "doses")
    return account


def statin_again(first, last):
    condition = {"kind": "keep", "column": "drug", "members": ["statin"]}
    event = {"table": "visits", "conditions": [condition]}
    near = {"event": event, "from": first, "to": last, "side": "after"}
    return {"name": "", "steps": [{"kind": "event", "never": False, "event": event, "near": near}]}


@pytest.mark.parametrize("is_guest", [False, True])
def test_a_fact_is_not_its_own_second(page_of, cluster, is_guest):
    account = new_analyst(cluster)
    if is_guest:
        cluster.run("policy add", "few", "--user", account["user"], "--min-participants", 10)
    page = page_of(account)
    doses = cluster.query(
        "SELECT participant_id, visit_date FROM visits WHERE drug = 'statin' ORDER BY 1, 2"
    )
    again = {
        a[0]
        for a, b in zip(doses, doses[1:], strict=False)
        if a[0] == b[0] and (b[1] - a[1]).days <= 90
    }
    page.open(page="cohorts", draft=statin_again(0, 90))
    page.expect(lambda: page.texts("li strong")[1:], [shown(len(again))])
    plan = cluster.query("EXPLAIN " + page.sql().split(";")[1])
    assert "streamed rows" not in str(plan) and "Not Pushed" not in str(plan)


@pytest.mark.parametrize(
    ("days", "message"),
    [((100, 30), "Put the smaller number first"), ((0, 2**40), "too many days")],
)
def test_impossible_days_are_refused(page, days, message):
    page.open(page="cohorts", draft=statin_again(*days))
    page.shows(message)


def test_a_search_gives_the_largest_and_says_if_there_are_more(page):
    page.press("/", "c0")
    page.expect(
        lambda: [text.lower() for text in page.texts(".list header")], ["some members: type more"]
    )
    page.open(table="doses")
    page.shows("Epoch")
    page.press("/", "ab")
    wanted = f"the commonest of all tablets\ncompound · {FACTS - 163:,} people"
    page.expect(lambda: page.texts("[role=option]")[:1], [wanted])
    page.press(Keys.ESCAPE, "AB1")
    page.expect(lambda: page.texts("[role=option]")[:1], ["ab1\ncompound · 1 person"])


def test_some_is_not_shown_as_none_nor_most_as_all(page):
    page.open(table="doses", page="dictionary", column="rare")
    page.expect(lambda: [row[-1] for row in page.rows("Columns")[1:3]], ["99.96%", "0.04%"])
    assert page.download()[1] == ["rare", 4, pytest.approx(0.9996)]


def test_a_label_is_not_taken_for_a_missing_one(page):
    page.open(table="doses", rows=["remark"])
    page.shows("Epoch")
    assert page.download()[2:] == [['"(empty)"', 3333], ['"(missing)"', 3333], ["(missing)", 3334]]


def test_both_axes_go_back_a_year(page):
    page.open(table="doses", rows=["month"], columns=["dose_year"], show="yearly")
    wanted = [
        ["Total", "", "", "+50.0%"],
        ["2016-01", "", "", ""],
        ["2017-01", "+50.0%", "", "+50.0%"],
    ]
    expect_body(page, wanted)
    assert page.download()[0][-1] == "2017: People, % change on the year"
    assert "no earlier period" not in page.text()


@pytest.mark.parametrize("level", ["dose_year", "remark"])
def test_a_change_from_nothing_is_explained(page, level):
    one_year = {"kind": "keep", "column": "dose_year", "members": ["2017"]}
    page.open(table="doses", rows=[level], filters=[one_year], show="yearly")
    page.shows("no earlier period")


def test_a_change_is_exact_and_is_called_one(page):
    page.open(table="doses", rows=["dose_year"], measures=["Total huge"], show="change")
    expect_body(page, [["Total", ""], ["2016", ""], ["2017", "+1"]])
    assert page.download()[::3] == [["dose_year", "Total huge, change from previous"], ["2017", 1]]


def test_a_minute_share_is_drawn(page):
    page.open(table="doses", rows=["dose_year"], measures=["Total p"], show="total")
    expect_body(page, [["Total", "100.0%"], ["2016", "0.0%"], ["2017", "100.0%"]])


def test_a_group_that_is_left_out_is_not_taken_for_none(page_of, cluster):
    account = new_analyst(cluster)
    cluster.run("policy add", "few", "--user", account["user"], "--min-participants", 10)
    cluster.create(SCHEMA.replace("doses", "sparse"))
    cells = [("a", 2016, 50), ("a", 2017, 9), ("b", 2016, 50), ("b", 2017, 20)]
    facts = [f"{who},{remark},{year},1\n" for remark, year, size in cells for who in range(size)]
    (path := cluster.folder / "sparse.csv").write_text(
        "who,remark,dose_year,usual\n" + "".join(facts)
    )
    cluster.load("sparse", "all", "--missing-null", path)
    cluster.run("grant", "--user", account["user"], "--table", "sparse")
    page = page_of(account)
    usual = {"kind": "range", "column": "usual", "from": "1", "to": ""}
    page.open(
        table="sparse", rows=["remark"], columns=["dose_year"], filters=[usual], show="change"
    )
    page.expect(lambda: [row[-1] for row in page.rows()[2:]], ["masked", "-30"])


@pytest.mark.parametrize(
    ("first", "last", "people"), [("ab3", "", FACTS - 1), ("", "ab0", 3), ("ab99", "", FACTS - 162)]
)
def test_members_that_the_order_leaves_out_come_last(page, first, last, people):
    page.open(
        table="doses", filters=[{"kind": "range", "column": "compound", "from": first, "to": last}]
    )
    expect_body(page, [["Total", shown(people)]])


def test_a_range_of_bands_follows_their_order(page, cluster):
    bands = {"kind": "range", "column": "urgency", "from": "soon", "to": ""}
    page.open(rows=["sex"], filters=[bands])
    expect_body(page, lines(cluster, "sex", where="urgency IN ('soon', 'immediate')"))


@pytest.fixture(scope="module")
def bills(cluster, analyst):
    cluster.create(
        'table = "bills"\nentity = "who bigint"\nmeasures = ["due numeric(18,6)"]\n'
        '[dimensions]\ntime = ["bill_year integer"]'
    )
    facts = "who,bill_year,due\n1,2016,1.5\n2,2017,123456789012.345678\n3,2019,2\n"
    (path := cluster.folder / "bills.csv").write_text(facts)
    cluster.load("bills", "all", path)
    cluster.run("grant", "--user", analyst["user"], "--table", "bills")
    return {"table": "bills", "rows": ["bill_year"], "measures": ["Total due"]}


def test_a_download_rounds_no_exact_figure(page, bills):
    page.open(**bills)
    page.shows("Epoch")
    assert page.download()[2:4] == [["2016", 1.5], ["2017", "123456789012.345678"]]
    page.click("2017", "Show the facts")
    page.shows("1 of 1 facts")
    assert page.download()[1] == [2, 2017, "123456789012.345678"]


def test_a_change_does_not_skip_a_period(page, bills):
    page.open(**bills, show="change")
    expect_body(page, [["Total", ""], ["2016", ""], ["2017", "+123,456,789,010.85"], ["2019", ""]])
    assert ["2017", "123456789010.845678"] in page.download()


def test_a_levels_download_has_its_missing_share(page):
    page.open(table="doses", page="dictionary", column="remark")
    page.shows("Members of remark")
    assert page.download()[-1] == ["remark", 6666, pytest.approx(0.3334)]


def test_a_reversed_range_is_refused(page):
    for column, first, last in (
        ("cost", "100", "30"),
        ("visit_date", "2022-01-01", "2021-12-31"),
        ("urgency", "immediate", "soon"),
    ):
        page.open(filters=[{"kind": "range", "column": column, "from": first, "to": last}])
        page.shows("Put the earlier or smaller one first")


@pytest.mark.parametrize("regions", [["south"], ["north", "south"]])
def test_a_roll_up_keeps_the_analysts_own_filter(page, cluster, regions):
    page.open(rows=["region"], filters=[{"kind": "keep", "column": "region", "members": regions}])
    page.click("south", "Drill down to clinic")
    expect_body(page, lines(cluster, "clinic", where="region = 'south'"))
    page.click("ash", "Roll up to region")
    expect_body(page, lines(cluster, "region", where=f"region = ANY (ARRAY{regions})"))


def test_a_download_drops_no_character(page, cluster, analyst):
    cluster.create('table = "odd"\n[dimensions]\nd = ["dose text"]')
    labels = ["1\x1f2", "1<U+001F>2", "5 \ufffdg", "6\x96\r\U0001fffe7"]
    parquet.write_table(pyarrow.table({"dose": labels}), path := cluster.folder / "odd.parquet")
    cluster.load("odd", "all", path)
    cluster.run("grant", "--user", analyst["user"], "--table", "odd")
    page.open(table="odd", rows=["dose"])
    page.shows("Epoch")
    wanted = ["1<U+001F>2", "1<U+003C>U+001F>2", "5 <U+FFFD>g", "6<U+0096><U+000D><U+1FFFE>7"]
    assert [row[0] for row in page.download()[2:]] == wanted
