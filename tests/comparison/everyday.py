"""An analyst's everyday questions, over visits and the look-up tables around them.

A few people, sites and codes have most of the visits. DuckDB draws the tables, and judges.
"""

from decimal import Decimal
from typing import NamedTuple

import pytest


class Table(NamedTuple):
    rows: str  # A query.
    entity: str = ""
    measures: str = ""
    hierarchies: tuple[str, ...] = ()  # Each other column is a dimension of its own.


TYPES = {"VARCHAR": "text", "DOUBLE": "double precision"}

TABLES = {
    "visits": Table(
        """SELECT skewed(i, 1, {facts} // 30)::bigint AS person, skewed(i, 2, 2000) AS site,
               'clinic ' || site // 10 AS clinic, 'region ' || site // 200 AS region,
               'D' || skewed(i, 3, 13581) AS code, skewed(i, 4, 9000) * 37 AS concept,
               date '2016-01-01' + draw(i, 5, 3650) AS seen, year(seen)::integer AS seen_year,
               date '1930-01-01' + draw(person, 6, 30000) AS born,
               ['F', 'M'][draw(person, 7, 2) + 1] AS sex,
               ((skewed(i, 8, 500000) + 1) / 100)::decimal(12, 2) AS cost,
               draw(i, 9, 240) + 1 AS minutes, nullif(draw(i, 10, 4000), 7) / 16 AS lab
           FROM range({facts}) AS r(i)""",
        "person",
        "cost minutes lab",
        ("region clinic site", "seen_year seen"),
    ),
    "code_map": Table(
        """SELECT 'D' || i AS code, 'category ' || draw(i, 11, 280) AS category,
               (draw(i, 12, 400) / 100)::decimal(6, 2) AS weight FROM range(13000) AS r(i)""",
        measures="weight",
    ),
    "categories": Table(
        """SELECT 'category ' || i AS category, 'chapter ' || i % 21 AS chapter
           FROM range(275) AS r(i)"""
    ),
    "code_sets": Table(
        """SELECT 'set ' || i % 17 AS code_set, 'D' || draw(i, 13, 13581) AS code
           FROM range(6000) AS r(i)"""
    ),
    "sites": Table(
        """SELECT i::integer AS site, 'trust ' || draw(i, 14, 60) AS trust,
               draw(i, 15, 900) AS beds FROM range(2100) AS r(i)"""
    ),
    "concepts": Table(
        """SELECT i::integer AS concept, 'concept ' || md5(i::text) AS title,
               'domain ' || draw(i, 16, 30) AS area
           FROM range(least({facts} // 5, 8e6)::integer) AS r(i)""",
        "concept",
    ),
    "people": Table(
        """SELECT i AS person, 'group ' || draw(i, 17, 12) AS ethnicity,
               draw(i, 18, 2000) AS home FROM range({facts} // 30) AS r(i)""",
        "person",
    ),
}

LOOK_UPS = {
    "people by a level": "SELECT clinic, count(DISTINCT person) FROM visits GROUP BY 1",
    "people by a map": """SELECT category, count(DISTINCT person)
        FROM visits JOIN code_map USING (code) GROUP BY 1""",
    "weights": """SELECT region, sum(cost * weight)
        FROM code_map JOIN visits USING (code) GROUP BY 1""",
    "rollup": """SELECT category, sex, count(*), sum(cost)
        FROM visits JOIN code_map USING (code) GROUP BY ROLLUP (1, 2)""",
    "outer": """SELECT coalesce(category, 'none'), count(DISTINCT person), sum(cost)
        FROM visits LEFT JOIN code_map USING (code) GROUP BY 1""",
    "outer from the map": """SELECT trust, count(DISTINCT person), count(*) FROM sites s
        LEFT JOIN visits v ON v.site = s.site AND seen_year = 2020 GROUP BY 1""",
    "star": """SELECT trust, category, sum(cost) FROM visits v, sites s, code_map m
        WHERE v.site = s.site AND v.code = m.code AND beds > 800 AND weight < 1 GROUP BY 1, 2""",
    "snowflake": """SELECT chapter, count(DISTINCT person) FROM visits JOIN code_map USING (code)
        JOIN categories USING (category) GROUP BY 1""",
    "filtered snowflake": """SELECT trust, count(DISTINCT person) FROM visits
        JOIN code_map USING (code) JOIN categories USING (category) JOIN sites USING (site)
        WHERE chapter = 'chapter 3' GROUP BY 1""",
    "overlapping sets": """SELECT code_set, count(DISTINCT person)
        FROM visits JOIN code_sets USING (code) GROUP BY 1""",
    "vocabulary": """SELECT title, count(DISTINCT person) FROM visits JOIN concepts USING (concept)
        GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20""",
    "vocabulary in a view": """SELECT title, count(DISTINCT person) FROM visits
        JOIN (SELECT * FROM concepts WHERE area <> 'domain 1') c USING (concept)
        GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20""",
    "titles of a top": """SELECT title, n FROM (SELECT concept, count(*) AS n FROM visits
        GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10) t LEFT JOIN concepts USING (concept)""",
    "full": """SELECT trust, count(DISTINCT person), count(*)
        FROM visits v FULL JOIN sites s ON s.site = v.site + 150 GROUP BY 1""",
    "with": """WITH chosen AS (SELECT code, category FROM code_map WHERE weight > 3)
        SELECT category, count(DISTINCT person) FROM visits LEFT JOIN chosen USING (code)
        GROUP BY 1""",
    "in": """SELECT sex, count(DISTINCT person) FROM visits WHERE code IN (
        SELECT code FROM code_map JOIN categories USING (category) WHERE chapter = 'chapter 5')
        GROUP BY 1""",
    "cohort": """SELECT region, count(*) FROM visits WHERE person IN (SELECT person
        FROM visits JOIN code_map USING (code) WHERE category = 'category 9') GROUP BY 1""",
    "scalar": """SELECT (SELECT category FROM code_map m WHERE m.code = v.code),
        count(DISTINCT person) FROM visits v GROUP BY 1""",
    "people and a map": """SELECT ethnicity, category, count(*) FROM visits
        JOIN people USING (person) JOIN code_map USING (code) GROUP BY 1, 2""",
    "score": """SELECT score, count(*) FROM (SELECT person, max(weight) AS score
        FROM visits JOIN code_map USING (code) GROUP BY 1) s GROUP BY 1""",
    "drill": """SELECT person, seen, trust, category FROM visits JOIN sites USING (site)
        JOIN code_map USING (code) WHERE trust = 'trust 7' AND category = 'category 9'""",
}

ACROSS = {
    "above the clinic's mean": """SELECT region, count(*) FROM visits a
        WHERE cost > (SELECT avg(cost) FROM visits b WHERE b.clinic = a.clinic) GROUP BY 1""",
    "the site's last day": """SELECT count(DISTINCT person) FROM visits a WHERE seen =
        (SELECT max(seen) FROM visits b WHERE b.site = a.site AND b.sex = a.sex)""",
    "five of each clinic": """SELECT * FROM (SELECT clinic, person, cost, row_number() OVER (
        PARTITION BY clinic ORDER BY cost DESC, person) AS n FROM visits) r WHERE n <= 5""",
    "ranks with ties": """SELECT region, n, count(*) FROM (SELECT region, dense_rank() OVER (
        PARTITION BY region ORDER BY seen) AS n FROM visits) r WHERE n <= 3 GROUP BY 1, 2""",
    "first of each site": """SELECT DISTINCT ON (site) site, person, seen FROM visits
        ORDER BY site, seen, person""",
    "top people of each year": """SELECT * FROM (SELECT seen_year, person, dense_rank() OVER (
        PARTITION BY seen_year ORDER BY sum(cost) DESC) AS n FROM visits GROUP BY 1, 2) r
        WHERE n <= 10""",
    "lateral": """SELECT count(*) FROM visits a, LATERAL (
        SELECT avg(cost) AS mean, stddev(cost) AS sd FROM visits b WHERE b.clinic = a.clinic) t
        WHERE cost > mean + sd""",
    "dearest of each site": """SELECT trust, cost FROM sites s LEFT JOIN (SELECT * FROM (
        SELECT site, cost, row_number() OVER (PARTITION BY site ORDER BY cost DESC) AS n
        FROM visits) r) w ON w.site = s.site AND n IN (1, 2)""",
    "top codes of each clinic": """SELECT * FROM (SELECT clinic, count(*), row_number() OVER (
        PARTITION BY clinic ORDER BY count(*) DESC) AS n FROM visits GROUP BY clinic, code) r
        WHERE n <= 3""",
    "contacts": """SELECT count(DISTINCT b.person) FROM visits a JOIN visits b
        ON a.site = b.site AND a.seen = b.seen AND a.person <> b.person WHERE a.code = 'D7'""",
    "all contacts": """SELECT count(DISTINCT b.person) FROM visits a JOIN visits b
        ON a.site = b.site AND a.seen = b.seen AND a.person <> b.person""",
    "matched controls": """SELECT a.sex, count(*) FROM visits a WHERE a.minutes > 120 AND EXISTS (
        SELECT 1 FROM visits b WHERE b.born = a.born AND b.site = a.site AND b.sex = a.sex
          AND b.person <> a.person AND b.minutes <= 120) GROUP BY 1""",
    "gaps at each site": """SELECT max(gap), count(*) FILTER (WHERE gap > 0) FROM (SELECT seen -
        lag(seen) OVER (PARTITION BY site ORDER BY seen) AS gap FROM visits) g""",
    "ranks of all people": """SELECT sex, avg(n) FROM (SELECT sex, row_number() OVER (
        ORDER BY sum(cost), person) AS n FROM visits GROUP BY person, sex) r GROUP BY 1""",
}

_PERSON_YEARS = """(SELECT sex, sum(cost) / ((max(seen) - min(seen) + 1) / 365.25) AS rate
    FROM visits GROUP BY person, sex) p"""
_BESIDE_CLINIC = """visits JOIN (
    SELECT clinic, avg(cost) AS mean, stddev(cost) AS sd FROM visits GROUP BY 1) c USING (clinic)"""
ARITHMETIC = {
    "less the expected": """SELECT region, avg(cost - expected) FROM visits
        JOIN (SELECT code, avg(cost) AS expected FROM visits GROUP BY 1) e USING (code)
        GROUP BY 1""",
    "after less before": """SELECT avg(later - earlier) FROM (
        SELECT avg(cost) FILTER (WHERE seen_year > 2020) AS later,
               avg(cost) FILTER (WHERE seen_year <= 2020) AS earlier
        FROM visits GROUP BY person) p""",
    "more after than before": """SELECT count(*) FROM (SELECT person FROM visits GROUP BY 1 HAVING
        avg(cost) FILTER (WHERE seen_year > 2020) > avg(cost) FILTER (WHERE seen_year <= 2020))""",
    "outliers": f"SELECT count(*) FROM {_BESIDE_CLINIC} WHERE abs(cost - mean) > 1.5 * sd",
    "z-scores": f"SELECT count(*) FROM {_BESIDE_CLINIC} WHERE abs((cost - mean) / sd) > 1.5",
    "mean deviation": f"SELECT sex, avg(abs(cost - mean)) FROM {_BESIDE_CLINIC} GROUP BY 1",
    "regressions": """SELECT sex, regr_sxx(cost, minutes), regr_sxy(cost, minutes),
        regr_syy(lab, minutes), regr_avgx(lab, minutes), regr_avgy(lab, minutes)
        FROM visits GROUP BY 1""",
    "joined texts": "SELECT sex, count(DISTINCT person || '-' || seen) FROM visits GROUP BY 1",
    "for a person-year": f"SELECT sex, avg(rate), stddev(rate) FROM {_PERSON_YEARS} GROUP BY 1",
    "skewness": """SELECT avg(power(cost - mean, 3)) / power(stddev_pop(cost), 3)
        FROM visits, (SELECT avg(cost) AS mean FROM visits) m""",
    "raw moments": "SELECT sex, avg(power(cost, 2)), avg(cost ^ 3) FROM visits GROUP BY 1",
    "geometric mean": "SELECT region, exp(avg(ln(cost))) FROM visits GROUP BY 1",
    "median ratio": """SELECT region, percentile_cont(0.5) WITHIN GROUP (ORDER BY cost / minutes)
        FROM visits GROUP BY 1""",
    "spread of a ratio": "SELECT region, stddev(cost / minutes) FROM visits GROUP BY 1",
    "age": "SELECT sex, avg((seen - born) / 365.25) FROM visits GROUP BY 1",
}
QUESTIONS = LOOK_UPS | ACROSS | ARITHMETIC


def are_alike(got, right):
    """DuckDB computes in doubles much that PostgreSQL does in numerics."""

    def cells(rows):
        plain = ([float(c) if isinstance(c, Decimal) else c for c in row] for row in rows)
        return [cell for row in sorted(plain, key=repr) for cell in row]

    return cells(got) == pytest.approx(cells(right), rel=1e-9, abs=1e-7)


def create(database, tables, facts, seed):
    database.execute(
        f"""CREATE OR REPLACE MACRO draw(number, purpose, choices) AS
                (hash(hash(number * 64 + purpose) // 2 + {seed}) % choices::ubigint)::integer;
            CREATE OR REPLACE MACRO skewed(number, purpose, choices) AS
                floor(power(draw(number, purpose, 1e9) / 1e9, 1.5) * choices)::integer"""
    )
    for name, table in tables.items():
        database.execute(f"CREATE TABLE {name} AS {table.rows.format(facts=facts)}")


def schema(database, name, table):
    declared = {
        column: f"{column} {TYPES.get(kind, kind.lower().replace('decimal', 'numeric'))}"
        for column, kind, *_ in database.execute(f"DESCRIBE {name}").fetchall()
    }

    def take(columns):
        return [declared.pop(column) for column in columns.split()]

    lines = [f"table = {name!r}", *(f"entity = {each!r}" for each in take(table.entity))]
    lines += [f"measures = {take(table.measures)}", "[dimensions]"]
    lines += [f"{levels.split()[0]} = {take(levels)}" for levels in table.hierarchies]
    return "\n".join(lines + [f"{column} = {[text]}" for column, text in declared.items()])


def load(cluster, database, tables):
    for name, table in tables.items():
        path = cluster.folder / f"{name}.parquet"
        database.table(name).write_parquet(str(path))
        cluster.create(schema(database, name, table))
        cluster.load(name, "all", path)
        path.unlink()
