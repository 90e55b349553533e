"""A filter's days, in zones whose clocks change at midnight."""

import datetime

import pytest

from explorer.figures import expect_body
from explorer.site import new_analyst

SCHEMA = """table = "calls"
entity = "who bigint"
measures = ["made timestamptz"]
[dimensions]
line = ["line text"]"""
CHANGES = {
    "Atlantic/Azores": datetime.date(2020, 10, 25),  # From 01:00 back to midnight.
    "America/Santiago": datetime.date(2020, 4, 5),  # From midnight back to 23:00.
    "America/Havana": datetime.date(2020, 3, 8),  # From midnight on to 01:00.
    "America/Nuuk": datetime.date(2024, 3, 31),  # From 23:00 on to midnight.
}


@pytest.fixture(scope="module")
def analyst(cluster):
    starts = (datetime.datetime.combine(day, datetime.time()) for day in CHANGES.values())
    times = (at + datetime.timedelta(minutes=30 * n) for at in starts for n in range(-99, 99))
    rows = (f"{who},a,{time.isoformat()}Z\n" for who, time in enumerate(times))
    (cluster.folder / "calls.csv").write_text("who,line,made\n" + "".join(rows))
    cluster.create(SCHEMA)
    cluster.load("calls", "all", cluster.folder / "calls.csv")
    account = new_analyst(cluster)
    cluster.run("grant", "--user", account["user"], "--table", "calls")
    return account


@pytest.fixture(params=CHANGES)
def zone(request, cluster, analyst):
    with cluster.connect(**analyst) as session:
        session.execute(f"ALTER ROLE current_user SET timezone = '{request.param}'")
    return request.param


def test_a_day_has_the_facts_of_its_date(zone, page, cluster, analyst):
    for day in str(CHANGES[zone] - datetime.timedelta(days=1)), str(CHANGES[zone]):
        with cluster.connect(**analyst) as session:
            session.execute("CREATE TEMPORARY TABLE plain AS TABLE calls")
            sql = f"SELECT count(*)::text FROM plain WHERE made::date = '{day}'"
            (facts,) = session.execute(sql).fetchone()
        days = {"kind": "range", "column": "made", "from": day, "to": day}
        page.open(table="calls", rows=["line"], measures=["Facts"], filters=[days])
        expect_body(page, [["Total", facts], ["a", facts]])
