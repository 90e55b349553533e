"""Participant sets give what scans do, through batches, withdrawals and retractions."""

import datetime
import random

from harness import wait_until
from query_facts import metric

SCHEMA = """
table = "visits"
entity = "person bigint"
measures = ["cost integer"]
[dimensions]
time = ["year integer", "day date"]
sex = ["sex text"]
drug = ["class text", "drug text"]
"""
PEOPLE = "count(DISTINCT person)"
TAKING = "SELECT person FROM visits WHERE drug IN ('d{0}', 'd1{0}')"
QUESTIONS = [
    f"SELECT class, sex, {PEOPLE} FROM visits WHERE year >= 202{{0}} GROUP BY ROLLUP (class, sex)",
    f"SELECT drug, {PEOPLE}, count(*) FROM visits"
    " WHERE day BETWEEN '2020-0{0}-11' AND '2022-0{0}-03' GROUP BY drug",
    f"SELECT sex, {PEOPLE} FROM visits WHERE person IN ({TAKING} GROUP BY person"
    f" HAVING count(*) > 2) AND person NOT IN ({TAKING} AND year = 2021) GROUP BY sex",
]


def load(cluster, batch, rows, sex_of=lambda person: person % 2):
    draw = random.Random(batch).randrange
    lines = ["person,cost,year,day,sex,class,drug"]
    for _ in range(rows):
        person, drug = draw(3000), draw(1 + draw(20))
        day = datetime.date(2020, 1, 1) + datetime.timedelta(draw(1400))
        sex = "FM"[sex_of(person)]
        lines.append(f"{person},{draw(90)},{day.year},{day},{sex},k{drug % 4},d{drug}")
    path = cluster.folder / f"{batch}.csv"
    path.write_text("\n".join(lines))
    cluster.load("visits", batch, path)


def check(cluster):
    """Compares the two ways, until sets have answered each question without any fact."""
    with cluster.connect() as sets, cluster.connect() as scans:
        sets.execute("SET shellcube.result_cache = off")
        scans.execute("SET shellcube.result_cache = off; SET shellcube.use_cubes = off")

        def plan(connection, sql):
            return [line.strip() for (line,) in connection.execute("EXPLAIN ANALYZE " + sql)]

        def is_from_sets(question):
            for constant in (3, 2, 1):
                sql = question.format(constant)
                found, expected = (sorted(one.execute(sql), key=repr) for one in (sets, scans))
                assert found == expected, sql
            assert "Participant Sets" not in str(plan(scans, sql))
            lines = plan(sets, sql)
            return "Facts Scanned: 0" in lines and "Participant Sets Read" in str(lines)

        for question in QUESTIONS:
            wait_until(lambda question=question: is_from_sets(question), what=question)


def test_they_follow_the_table(make_cluster):
    cluster = make_cluster(nodes=3)
    cluster.create(SCHEMA)
    load(cluster, "first", 60_000)
    check(cluster)
    nodes = [f"node-{node}" for node in range(3)]
    assert sum(metric(cluster, node, "participant_set_hits_total") for node in nodes) > 0
    wait_until(lambda: sum(metric(cluster, node, "participant_set_bytes") for node in nodes) > 0)

    load(cluster, "second", 5000)
    check(cluster)
    load(cluster, "corrections", 2000, sex_of=lambda person: person % 2 if person % 7 else 0)
    check(cluster)
    cluster.run("withdraw", "--table", "visits", "--allow-unknown", *range(0, 3000, 9))
    check(cluster)
    cluster.run("retract", "--table", "visits", "--batch", "second")
    check(cluster)
