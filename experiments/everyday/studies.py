"""Times studies that group twice, match people or follow them, beside DuckDB.

    PYTHONPATH=tests python experiments/everyday/studies.py FOLDER FACTS [PATTERN]

As beside_duckdb.py. See journal/sorted-joins.md.
"""

import sys

import beside_duckdb

from comparison import everyday

PEOPLE = """people AS (SELECT person, min(sex) sex, extract(year FROM min(born))::int born,
    min(region) region, bool_or(code = 'D7') is_case, min(seen) entered, max(seen) exited,
    sum(minutes) score, count(*) n FROM visits GROUP BY person)"""
FILLS = """fills AS (SELECT person, seen, minutes % 90 + 1 AS supply, row_number() OVER (PARTITION
    BY person ORDER BY seen, minutes) i FROM visits WHERE site BETWEEN 20 AND 150 AND person >
    100)"""
DAYS = """(SELECT site, seen, count(*) n, sum(cost) AS cost FROM visits GROUP BY 1, 2)"""
PATHS = """(SELECT string_agg(code, '>' ORDER BY seen, code) path FROM visits WHERE seen_year =
    2020 AND person > 1000 GROUP BY person) p"""
QUESTIONS = {
    "sizes of groups": """SELECT n, count(*) FROM (SELECT count(*) n FROM visits GROUP BY site,
        seen, code) t GROUP BY 1""",
    "daily means": f"SELECT site % 12, avg(n) FROM {DAYS} d GROUP BY 1",
    "except": """SELECT count(*) FROM (SELECT site, code, seen FROM visits WHERE sex = 'F' EXCEPT
        SELECT site, code, seen FROM visits WHERE sex = 'M') e""",
    "small cells": """SELECT count(*) FROM (SELECT code, clinic, seen_year FROM visits GROUP BY 1,
        2, 3 HAVING count(DISTINCT person) < 5) c""",
    "duplicates": """SELECT count(*) FROM (SELECT 1 FROM visits GROUP BY person, seen, code HAVING
        count(*) > 1) d""",
    "wide distinct": "SELECT count(*) FROM (SELECT DISTINCT site, code, seen, lab FROM visits) d",
    "distinct tuples": "SELECT count(DISTINCT (site, code, lab)) FROM visits",
    "tuples by region": """SELECT region, count(DISTINCT (code, concept, seen, born, cost,
        minutes)) FROM visits GROUP BY 1""",
    "distinct rates": "SELECT count(DISTINCT cost::float8 / minutes) FROM visits",
    "median of groups": f"""SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY cost::float8) FROM
        {DAYS} d""",
    "busiest days": f"""SELECT sum(n) FROM (SELECT n, row_number() OVER (PARTITION BY site ORDER
        BY n DESC, seen) r FROM {DAYS} d) r WHERE r <= 3""",
    "against the day": f"""SELECT region, avg(v.cost / d.cost) FROM visits v JOIN {DAYS} d USING
        (site, seen) GROUP BY 1""",
    "above the mean": """SELECT count(*) FROM visits v WHERE cost > (SELECT avg(cost) FROM visits
        w WHERE w.code = v.code)""",
    "moving mean": f"""SELECT count(*) FROM (SELECT n, avg(n) OVER (PARTITION BY site ORDER BY
        seen ROWS 6 PRECEDING) m FROM {DAYS} d) w WHERE n > 2 * m""",
    "cube of groups": """SELECT max(n) FROM (SELECT count(*) n FROM visits GROUP BY ROLLUP (site,
        seen, code)) c""",
    "new codes": """SELECT count(*) FROM (SELECT DISTINCT site, code FROM visits WHERE seen_year =
        2021) a WHERE NOT EXISTS (SELECT 1 FROM visits b WHERE b.site = a.site AND b.code = a.code
        AND b.seen_year < 2021)""",
    "matched": f"""WITH {PEOPLE}, ranked AS (SELECT *, row_number() OVER (PARTITION BY sex, born,
        is_case ORDER BY score, person) r FROM people) SELECT region, count(*) FROM visits WHERE
        person IN (SELECT b.person FROM ranked a JOIN ranked b ON a.sex = b.sex AND a.born =
        b.born AND a.r = b.r AND a.is_case AND NOT b.is_case) GROUP BY 1""",
    "stratified": f"""WITH {PEOPLE} SELECT v.region, count(*) FROM visits v JOIN (SELECT person,
        row_number() OVER (PARTITION BY sex, born ORDER BY md5(person::text)) r FROM people) s
        USING (person) WHERE r <= 500 GROUP BY 1""",
    "risk sets": f"""WITH {PEOPLE} SELECT count(*), sum(c) FROM (SELECT b.person c, row_number()
        OVER (PARTITION BY a.person ORDER BY (a.person * 31 + b.person * 17) % 1009, b.person) r
        FROM people a JOIN people b ON a.sex = b.sex AND a.born = b.born AND a.is_case AND a.n <
        20 AND NOT b.is_case AND a.entered BETWEEN b.entered AND b.exited) s WHERE r <= 4""",
    "nearest": f"""WITH {PEOPLE} SELECT count(*), sum(m.person) FROM people a, LATERAL (SELECT
        person FROM people b WHERE b.sex = a.sex AND b.born = a.born AND NOT b.is_case ORDER BY
        abs(b.score - a.score), person LIMIT 1) m WHERE a.is_case""",
    "nearest by sex": f"""WITH {PEOPLE} SELECT count(*), sum(m.person) FROM people a, LATERAL
        (SELECT person FROM people b WHERE b.sex = a.sex AND NOT b.is_case ORDER BY abs(b.score -
        a.score), person LIMIT 1) m WHERE a.is_case AND a.n < 14""",
    "nearest of all": f"""WITH {PEOPLE} SELECT sum((SELECT b.person FROM people b WHERE NOT
        b.is_case ORDER BY abs(b.score - a.score), b.person LIMIT 1)) FROM people a WHERE
        a.is_case AND a.n < 13""",
    "caliper": f"""WITH {PEOPLE} SELECT count(*) FROM people a JOIN people b ON a.sex = b.sex AND
        b.score BETWEEN a.score - 2 AND a.score + 2 WHERE a.is_case AND NOT b.is_case""",
    "at risk": f"""WITH {PEOPLE} SELECT sum((SELECT count(*) FROM people b WHERE b.sex = a.sex AND
        b.exited >= a.exited)) FROM people a WHERE a.is_case AND a.n < 16""",
    "at risk of all": f"""WITH {PEOPLE} SELECT sum((SELECT count(*) FROM people b WHERE b.score >
        a.score)) FROM people a WHERE a.is_case AND a.n < 16""",
    "as of, by site": """SELECT sum((SELECT minutes FROM visits b WHERE b.site = a.site AND b.seen
        < a.seen ORDER BY b.seen DESC, minutes LIMIT 1)) FROM visits a WHERE a.code = 'D70'""",
    "last before": """SELECT sum(seen - (SELECT max(seen) FROM visits b WHERE b.code = a.code AND
        b.seen < a.seen)) FROM visits a WHERE a.site = 70""",
    "contacts": """SELECT count(DISTINCT b.person) FROM visits a JOIN visits b ON a.site = b.site
        AND b.seen BETWEEN a.seen AND a.seen + 2 WHERE a.code = 'D70'""",
    "exists later": """SELECT count(*) FROM visits a WHERE a.site < 20 AND EXISTS (SELECT 1 FROM
        visits b WHERE b.code = a.code AND b.site = 500 AND b.seen > a.seen AND b.seen <= a.seen +
        30)""",
    "own as of": """SELECT sum((SELECT minutes FROM visits b WHERE b.person = a.person AND b.seen
        < a.seen ORDER BY b.seen DESC, minutes LIMIT 1)) FROM visits a WHERE a.site < 5""",
    "readmitted": """SELECT count(*) FROM visits a WHERE a.site < 50 AND EXISTS (SELECT 1 FROM
        visits b WHERE b.person = a.person AND b.site < 50 AND b.seen > a.seen AND b.seen <=
        a.seen + 30)""",
    "two ranks": """SELECT count(*) FROM (SELECT rank() OVER (PARTITION BY clinic ORDER BY cost)
        a, rank() OVER (PARTITION BY code ORDER BY cost) b FROM visits) r WHERE a < b""",
    "survival": """SELECT sum(1.0::float8 / n) FROM (SELECT count(*) OVER (PARTITION BY sex ORDER
        BY cost DESC) n FROM visits) r""",
    "lag": """SELECT sum(abs(minutes - p)) FROM (SELECT minutes, lag(minutes) OVER (PARTITION BY
        sex ORDER BY cost, minutes) p FROM visits) r""",
    "gaps": """SELECT max(p - cost) FROM (SELECT cost, lead(cost) OVER (ORDER BY cost) p FROM
        visits) r""",
    "dense rank": """SELECT sum(r) FROM (SELECT dense_rank() OVER (ORDER BY cost, minutes) r FROM
        visits) r""",
    "running most": """SELECT sum(m) FROM (SELECT max(minutes) OVER (PARTITION BY sex ORDER BY
        cost) m FROM visits) r""",
    "running doubles": "SELECT avg(m) FROM (SELECT sum(lab) OVER (ORDER BY cost) m FROM visits) r",
    "deciles": f"""WITH {PEOPLE} SELECT d, count(*) FROM (SELECT ntile(10) OVER (ORDER BY score,
        person) d FROM people) t GROUP BY 1""",
    "paths": f"SELECT count(*), path FROM {PATHS} GROUP BY 2 ORDER BY 1 DESC, 2 LIMIT 20",
    "pattern": f"SELECT count(*) FROM {PATHS} WHERE path LIKE '%D1>%D2%'",
    "regular": f"SELECT count(*) FROM {PATHS} WHERE path ~ '^.*D1>(D2|D3).*$'",
    "long paths": """SELECT count(*) FROM (SELECT string_agg(code, '>' ORDER BY seen, code) path
        FROM visits GROUP BY person) p WHERE path LIKE '%D1>D2>%'""",
    "distinct paths": f"SELECT count(DISTINCT path) FROM {PATHS}",
    "sets of codes": """SELECT count(*), s FROM (SELECT array_agg(DISTINCT region ORDER BY region)
        s FROM visits GROUP BY person) p GROUP BY 2 ORDER BY 1 DESC, 2 LIMIT 5""",
    "stockpile": f"""WITH RECURSIVE {FILLS}, r AS (SELECT person, i, seen + supply AS ends FROM
        fills WHERE i = 1 UNION ALL SELECT f.person, f.i, greatest(r.ends, f.seen) + f.supply FROM
        r JOIN fills f ON f.person = r.person AND f.i = r.i + 1) SELECT count(*), sum(ends - date
        '2016-01-01') FROM r""",
    "washout": """WITH RECURSIVE r AS (SELECT person, min(seen) seen FROM visits WHERE site < 50
        GROUP BY 1 UNION ALL SELECT person, (SELECT min(v.seen) FROM visits v WHERE v.person =
        r.person AND site < 50 AND v.seen > r.seen + 180) FROM r WHERE seen IS NOT NULL) SELECT
        count(seen) FROM r""",
    "episodes": """WITH RECURSIVE r AS (SELECT person, min(seen) seen, 1 AS n FROM visits WHERE
        site < 50 GROUP BY 1 UNION ALL SELECT r.person, x.seen, n + 1 FROM r, LATERAL (SELECT seen
        FROM visits v WHERE v.person = r.person AND site < 50 AND v.seen > r.seen + 180 ORDER BY 1
        LIMIT 1) x) SELECT n, count(*) FROM r GROUP BY 1""",
    "transitions": """SELECT p, region, count(*) FROM (SELECT region, lag(region) OVER (PARTITION
        BY person ORDER BY seen, region) p FROM visits) t GROUP BY 1, 2""",
}

if __name__ == "__main__":
    everyday.TABLES = {"visits": everyday.TABLES["visits"]}
    everyday.QUESTIONS = QUESTIONS
    beside_duckdb.star_schema.QUESTIONS = {}
    beside_duckdb.STAR = {}
    beside_duckdb.main(*sys.argv[1:])
