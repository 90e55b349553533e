"""A UNION ALL gives its branches in turn, and a subquery's order decides its reader's ties."""

import random

import pytest

SCHEMA = """
table = "visits"
entity = "pid bigint"
measures = ["days integer"]
[dimensions]
time = ["year integer", "serial integer"]
place = ["city text"]
"""
CITIES = ("athens", "Athens", "Berlin", "oslo", "Zurich", "Évora")
FIRST = "(SELECT serial FROM {t} WHERE year = 2020 ORDER BY serial)"
LAST = "(SELECT serial FROM {t} WHERE year = 2022 ORDER BY serial DESC)"
LATEST = "(SELECT * FROM {t} ORDER BY year, serial DESC) s"
EACH = "(SELECT * FROM {t} ORDER BY pid, year, serial DESC) s"
COUNTED = "SELECT serial, (SELECT count(*) FROM {t} v WHERE v.pid = w.pid) FROM"
STATEMENTS = {
    "a limit": f"SELECT serial FROM {LATEST} ORDER BY year LIMIT 5",
    "a limit of groups": """SELECT city FROM (SELECT year, city, count(*) FROM {t} GROUP BY 1, 2
        ORDER BY year, 3 DESC, city) s ORDER BY year LIMIT 3""",
    "a limit by row_number": f"""SELECT sum(serial) FROM (SELECT serial,
        row_number() OVER (ORDER BY year) n FROM {LATEST}) r WHERE n <= 3""",
    "beside a subquery": f"""SELECT serial FROM {LATEST}
        WHERE days NOT IN (SELECT generate_series(1, 3)) ORDER BY year""",
    "an element of a list": f"""SELECT sum(a[1])
        FROM (SELECT array_agg(serial ORDER BY year) a FROM {EACH} GROUP BY pid) p""",
    "any_value": f"""SELECT sum(a)
        FROM (SELECT any_value(serial ORDER BY year) a FROM {EACH} GROUP BY pid) p""",
    "any_value of the latest few": """SELECT sum((SELECT any_value(serial) FROM (SELECT serial
        FROM {t} v WHERE v.pid = p.pid ORDER BY serial DESC LIMIT 4) l)) FROM {t} p""",
    "a limit through a filter": f"""SELECT serial FROM (SELECT * FROM {LATEST} WHERE days > 0) f
        ORDER BY year LIMIT 5""",
    "row_number through a filter": f"""SELECT sum(serial) FROM (SELECT serial,
        row_number() OVER (ORDER BY year) n FROM (SELECT * FROM {LATEST} WHERE days > 0) f) r
        WHERE n <= 3""",
    **{
        f"a window in order of {key}": f"""SELECT sum(n * serial) FROM (SELECT serial,
            row_number() OVER (PARTITION BY pid, year ORDER BY {key}) n FROM {EACH}) r"""
        for key in ("(SELECT NULL)", "1", "year")
    },
    "a list in order of its group's key": """SELECT sum(a[1]) FROM (
        SELECT array_agg(serial ORDER BY pid) a
        FROM (SELECT * FROM {t} ORDER BY pid, serial DESC) s GROUP BY pid) p""",
    "a first key that a filter fixes": """SELECT serial
        FROM (SELECT * FROM {t} ORDER BY city, year, serial DESC) s
        WHERE city = 'oslo' ORDER BY year LIMIT 5""",
    "an own key that a filter fixes": """SELECT serial
        FROM (SELECT * FROM {t} ORDER BY serial DESC) s WHERE year = 2021 ORDER BY year LIMIT 5""",
    "two sorted branches": f"{FIRST} UNION ALL {LAST}",
    "with a limit": f"{FIRST} UNION ALL {LAST} LIMIT 5",
    "a list": f"SELECT array_agg(serial) FROM ({FIRST} UNION ALL {LAST}) s",
    "two rankings": """SELECT * FROM (
        (SELECT pid, count(*) FROM {t} GROUP BY 1 ORDER BY 2 DESC, 1) UNION ALL
        (SELECT pid, count(*) FROM {t} WHERE year = 2020 GROUP BY 1 ORDER BY 2 DESC, 1)) s
        LIMIT 5""",
    "the first of each": """SELECT sum(days) FROM (SELECT DISTINCT ON (pid) days FROM (
        (SELECT pid, days FROM {t} WHERE year = 2020 ORDER BY pid, serial DESC) UNION ALL
        (SELECT pid, days FROM {t} WHERE false ORDER BY pid, serial DESC)) s) f""",
    "the first branch that has a row": """SELECT serial FROM {t} WHERE serial = 5
        UNION ALL SELECT serial FROM {t} WHERE serial > 5 LIMIT 1""",
    "DISTINCT ON, by keys in another order": f"""SELECT DISTINCT ON (year, pid) serial
        FROM {EACH} LIMIT 9""",
    "look-ups for a DISTINCT ON": f"""{COUNTED} (SELECT DISTINCT ON (days) *
        FROM (SELECT * FROM plain ORDER BY days, serial) s) w LIMIT 5""",
    "look-ups for sorted branches": f"""{COUNTED} ((TABLE plain ORDER BY serial DESC)
        UNION ALL (TABLE plain ORDER BY serial)) w LIMIT 5""",
    **{
        f"behind {key} of {rows}": f"""SELECT serial FROM (SELECT * FROM ({rows}) c
            ORDER BY {key}, year, serial DESC) s ORDER BY year LIMIT 5"""
        for key, rows in (
            ("k", "SELECT (r).* FROM (SELECT r FROM (SELECT 1 k, * FROM {t}) r) x"),
            ("k", "SELECT * FROM {t}, LATERAL (SELECT current_date k) l"),
            ("k + 1", "SELECT 1 k, * FROM {t}"),
            ("city", "SELECT * FROM {t} WHERE city = 'oslo'"),
        )
    },
    "by a lateral column": """SELECT sum(days) FROM (SELECT DISTINCT ON (pid) days FROM (
        SELECT * FROM {t} v, LATERAL (SELECT -v.serial k) l ORDER BY pid, k) s) f""",
    "only by a lateral column": """SELECT serial FROM (
        SELECT * FROM {t} v, LATERAL (SELECT -v.serial k) l ORDER BY k) s LIMIT 5""",
    "behind a constant column": """SELECT serial FROM (SELECT * FROM (SELECT 1 k, * FROM {t}) c
        ORDER BY k, year, serial DESC) s ORDER BY year LIMIT 5""",
    **{
        f"a look-up's first of {rows}": f"""SELECT sum((SELECT n FROM {{t}} v, LATERAL {rows} r (n)
            WHERE v.serial = a.days AND n % 3 > 0 LIMIT 1)) FROM {{t}} a WHERE serial < 200"""
        for rows in (
            "(VALUES (v.days), (v.year), (-v.days))",
            "unnest(ARRAY[v.days, v.year, -v.days])",
            "generate_series(v.days, v.days + 4)",
        )
    },
    "a look-up in sorted rows that are joined": f"""SELECT sum((SELECT twice FROM {LATEST},
        LATERAL (SELECT s.serial * 2 AS twice) g WHERE s.city = a.city ORDER BY year LIMIT 1))
        FROM {{t}} a WHERE serial < 50""",
    "first_value, by a key that a filter fixes": """SELECT sum(top) FROM (
        SELECT first_value(days) OVER (PARTITION BY pid, year ORDER BY n DESC) top
        FROM (SELECT pid, year, days, count(*) n FROM {t} GROUP BY 1, 2, 3
              ORDER BY pid, n DESC, days DESC) s WHERE year = 2021) f""",
    "control: one branch": FIRST,
    "control: an outer ORDER BY": f"{FIRST} UNION ALL {LAST} ORDER BY 1",
    "control: two columns": """(SELECT serial, days FROM {t} WHERE year = 2020 ORDER BY serial)
        UNION ALL (SELECT serial, days FROM {t} WHERE year = 2022 ORDER BY serial DESC)""",
}


@pytest.fixture(scope="module")
def session(make_module_cluster):
    cluster = make_module_cluster(nodes=3, disks=1)
    draw = random.Random(1).randrange
    lines = [f"{draw(200)},{2020 + draw(3)},{i},{CITIES[draw(6)]},{draw(90)}" for i in range(2000)]
    (cluster.folder / "facts.csv").write_text("\n".join(["pid,year,serial,city,days", *lines]))
    cluster.create(SCHEMA)
    cluster.load("visits", "first", cluster.folder / "facts.csv")
    with cluster.connect() as connection:
        connection.execute("CREATE TEMPORARY TABLE plain AS SELECT * FROM visits")
        yield connection


@pytest.mark.parametrize("name", STATEMENTS)
def test_the_answer_is_postgresqls(session, name):
    got, wanted = (
        session.execute(STATEMENTS[name].format(t=table)).fetchall()
        for table in ("visits", "plain")
    )
    assert got == wanted


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT * FROM (TABLE visits UNION ALL TABLE visits) u LIMIT 5",
        "SELECT serial FROM visits UNION ALL SELECT days FROM visits LIMIT 5 OFFSET 5",
        "SELECT serial FROM (TABLE visits ORDER BY days, serial DESC) s ORDER BY days LIMIT 5",
    ],
)
def test_a_limit_still_stops_the_nodes(session, sql):
    with session.transaction():
        session.execute("SET LOCAL shellcube.max_streamed_rows = 100")
        assert len(session.execute(sql).fetchall()) == 5


def test_distinct_on_passes_on_the_order_of_its_subquery(session):
    sql = f"SELECT DISTINCT ON (pid) pid, serial FROM {EACH} LIMIT 20"
    got, wanted = (session.execute(sql.format(t=table)).fetchall() for table in ("visits", "plain"))
    assert got == wanted, "other participants come first"
