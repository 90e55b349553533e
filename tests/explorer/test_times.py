"""Measures that are timestamps, for an analyst whose time zone isn't the browser's or UTC."""

import datetime
import random

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from selenium.webdriver import Keys

from explorer.figures import expect_body, shown
from explorer.page import eventually
from explorer.site import new_analyst
from explorer.test_server import Client
from harness import wait_until

SCHEMA = """table = "admissions"
entity = "who bigint"
measures = ["booked timestamp", "admitted timestamptz"]
[dimensions]
ward = ["ward text"]"""
EXTREMES = ["Earliest booked", "Latest admitted"]


@pytest.fixture(scope="module")
def analyst(cluster):
    draw = random.Random(1)

    def time(zone=None):
        start = datetime.datetime(2024, 3, 1, tzinfo=zone)
        return start + datetime.timedelta(milliseconds=draw.randrange(60 * 86_400_000))

    facts = [
        {
            "who": draw.randrange(200),
            "ward": draw.choice("abcd"),
            "booked": time(),
            "admitted": time(datetime.UTC) if number % 10 else None,
        }
        for number in range(1000)
    ]
    facts.append({"who": 0, "ward": "e", "booked": time(), "admitted": time(datetime.UTC)})
    cluster.create(SCHEMA)
    pq.write_table(pa.Table.from_pylist(facts), cluster.folder / "admissions.parquet")
    cluster.load("admissions", "all", cluster.folder / "admissions.parquet")
    account = new_analyst(cluster)
    cluster.run("grant", "--user", account["user"], "--table", "admissions")
    with cluster.connect(**account) as session:
        session.execute("ALTER ROLE current_user SET timezone = 'Pacific/Auckland'")
    return account


@pytest.fixture
def ask(cluster, analyst):
    """Asks of a plain copy of the facts, so that PostgreSQL alone answers."""
    with cluster.connect(**analyst) as session:
        session.execute("CREATE TEMPORARY TABLE plain AS TABLE admissions")
        yield lambda sql: [list(row) for row in session.execute(sql)]


def test_the_dictionary_describes_times(page, ask):
    page.open(table="admissions", page="dictionary", column="admitted")
    ((people,),) = ask("SELECT count(DISTINCT who) FROM plain WHERE admitted NOTNULL")
    wanted = ["admitted", "", "timestamp with time zone", shown(people), "10.0%"]
    page.expect(lambda: page.rows("Columns")[-1:], [wanted])


@pytest.mark.parametrize("column", ["booked", "admitted"])
def test_a_range_of_times_is_of_whole_days_in_the_analysts_zone(page, ask, column):
    page.open(table="admissions", rows=["ward"], measures=["Facts"])
    page.pick("Add a filter", column)
    page.shows("Up to and including")
    first, last = page.browser.find_elements("css selector", "input[type=date]")
    first.send_keys("03102024")
    last.send_keys("04072024", Keys.ENTER)
    wanted = ask(f"""SELECT coalesce(ward, 'Total'), count(*)::text FROM plain
        WHERE {column} >= '2024-03-10' AND {column} < '2024-04-08'
        GROUP BY ROLLUP (ward) ORDER BY ward NULLS FIRST""")
    expect_body(page, wanted)


def test_the_earliest_and_latest_times_are_sorted_and_downloaded(page, ask):
    def extremes(order):
        return ask(f"""SELECT coalesce(ward, 'Total'), min(booked)::text, max(admitted)::text
            FROM plain GROUP BY ROLLUP (ward) ORDER BY ward NOTNULL, {order}""")

    page.open(table="admissions", rows=["ward"], measures=EXTREMES)
    expect_body(page, extremes("ward"))
    page.click("Latest admitted", "Sort largest first", nth=-1)
    expect_body(page, extremes("max(admitted) DESC"))
    assert page.download() == [["ward", *EXTREMES], *extremes("max(admitted) DESC")]
    page.click("Bars")
    page.shows("Times aren't charted")


def test_the_facts_behind_a_cell_have_their_times(page, ask):
    page.open(table="admissions", rows=["ward"], measures=["Facts"])
    eventually(lambda: page.find("1", "[role=gridcell]").click())
    page.click("Show the facts")
    wanted = ask("SELECT who::text, ward, booked::text, admitted::text FROM plain WHERE ward = 'e'")
    page.expect(lambda: page.rows("Facts")[1:], wanted)
    assert page.download()[1:] == [[0, *wanted[0][1:]]]


def test_a_cohort_counts_days_between_times(page, ask):
    page.open(table="admissions", page="cohorts")
    page.click("Ever had…")
    page.pick("Add a condition", "a")
    page.click("within days")
    page.pick("Add a condition", "b", nth=1)
    page.find("To day", "input").send_keys(Keys.BACKSPACE * 2, "3", Keys.TAB)
    for place, column in enumerate(["booked", "admitted"]):
        if place:
            page.choose("Date of the fact", f"dated by {column}")
        (wanted,) = ask(f"""SELECT count(DISTINCT a.who)::text FROM plain a JOIN plain b USING (who)
            WHERE a.ward = 'a' AND b.ward = 'b'
              AND b.booked::date - a.{column}::date BETWEEN 0 AND 3""")
        page.expect(lambda: page.texts("li strong")[1:], wanted)


@pytest.mark.parametrize("column", ["booked", "admitted"])
def test_a_guest_filters_by_a_range_of_times(page_of, cluster, ask, column):
    account = new_analyst(cluster)
    with cluster.connect(**account) as session:
        session.execute("ALTER ROLE current_user SET timezone = 'Pacific/Auckland'")
    cluster.run("grant", "--user", account["user"], "--table", "admissions")
    cluster.run("policy add", "few", "--user", account["user"], "--min-participants", 10)
    page = page_of(account)
    days = {"kind": "range", "column": column, "from": "2024-03-02", "to": "2024-04-20"}
    page.open(table="admissions", rows=["ward"], measures=["Facts"], filters=[days])
    *wards, small = ask(f"""SELECT ward, count(*)::text FROM plain
        WHERE {column}::date BETWEEN '2024-03-02' AND '2024-04-20' GROUP BY 1 ORDER BY 1""")
    assert small == ["e", "1"]
    expect_body(page, [["Total", "masked"], *wards])


def test_a_lost_gateway_changes_no_time_zone(page, cluster):
    page.open(table="admissions", rows=["ward"], measures=EXTREMES)
    page.shows("+12")
    before = page.rows()
    cluster.kill("gateway-0")
    try:
        page.browser.refresh()
        page.expect(page.rows, before)
    finally:
        cluster.up()


def test_a_session_that_began_on_a_spare_gateway_keeps_its_time_zone(address, cluster, analyst):
    def zone():
        _, answer = client.post("run", {"statements": ["SHOW timezone"]})
        return answer.get("results")

    client = Client(address)
    cluster.kill("gateway-0")
    try:
        wait_until(lambda: client.post("sign-in", analyst)[0] == 200 and zone() == [[["UTC"]]])
    finally:
        cluster.up()
    cluster.kill("gateway-1")
    try:
        assert wait_until(zone) == [[["UTC"]]]
    finally:
        cluster.up()
