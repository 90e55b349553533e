"""An extract that meets an overflow part way is compiled again, and goes on where it was."""

import re

import pytest

from drawn_tables import declare, draw

# Each slice has several blocks, and one late fact overflows the first form of each expression.
# Only results can overflow late, since a count has tried the filter on every fact.
FACTS = 300_000
COLUMNS = f"""i % 97 pid, i serial, 'c' || (i * 7 % 11) code, i % 5 ward,
    if(i = {FACTS - 777}, 9000000000000000, i % 50)::decimal(18,2) AS amount,
    if(i = {FACTS - 777}, timestamp '2300-01-01', make_timestamp(i * 1000000000)) came,
    if(i = {FACTS - 777}, timestamp 'infinity', '2020-01-01') went"""
COHORT = "pid IN (SELECT pid FROM visits WHERE ward = 1)"
FAR = "(came AT TIME ZONE 'Europe/Berlin')"


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    cluster = make_module_cluster(nodes=3, disks=1)
    measures = ["serial bigint", "amount numeric(18,2)", "came timestamp", "went timestamp"]
    declare(cluster, "visits", "pid bigint", measures, ["code text", "ward integer"])
    draw(cluster, "visits", FACTS, COLUMNS)
    with cluster.connect() as session:
        session.execute("CREATE TABLE plain AS TABLE visits; ANALYZE plain")
    return cluster


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT * FROM (SELECT serial, amount * amount FROM visits WHERE {COHORT}) s",
        f"SELECT * FROM (SELECT serial, {FAR} FROM visits WHERE code <> 'c3' AND {COHORT}) s",
        f"""SELECT * FROM (SELECT serial, {FAR} FROM visits
            WHERE (code = 'c3' OR serial / (ward + 1) % 3 = 0) AND {COHORT}) s""",
        f"SELECT pid, serial % 300, max({FAR}) FROM visits GROUP BY 1, 2",
        *(
            f"""SELECT * FROM (SELECT serial, {FAR},
                rank() OVER (PARTITION BY {keys} ORDER BY serial) FROM visits) s"""
            for keys in ("pid", "pid, serial % 7, lower(code)")
        ),
        f"""SELECT * FROM (SELECT a.serial, {FAR} FROM visits a
            JOIN (SELECT pid, serial FROM visits) b
            ON a.pid = b.pid AND b.serial = a.serial + 97) s""",
        # Rows are exchanged by fewer keys once all arithmetic is left to PostgreSQL.
        """SELECT * FROM (SELECT serial, extract(epoch FROM went),
           lag(serial) OVER (PARTITION BY ward, serial % 7 ORDER BY serial) FROM visits) s""",
    ],
)
def test_no_row_repeats_or_goes_missing(cluster, sql):
    notices = []
    with cluster.connect() as session:
        session.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        session.execute(f"""
            SET shellcube.piece_values = {5000 if "pid" in sql else 200_000};
            SET client_min_messages = debug1;
            CREATE TEMP TABLE got (a) AS {sql}""")
        digest = "SELECT count(*), sum(hashtextextended(s::text, 0)) FROM ({}) s"
        got, right = (
            session.execute(digest.format(rows)).fetchone()
            for rows in ("TABLE got", sql.replace("visits", "plain"))
        )
    assert got == right
    has_steps = "OVER" in sql or "JOIN" in sql
    assert has_steps or re.search(r"compiling again after [1-9]", str(notices)), notices
