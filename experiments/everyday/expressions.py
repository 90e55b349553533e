"""Times the expressions that analysts' tools write beside DuckDB, and compares the answers.

    PYTHONPATH=tests python experiments/everyday/expressions.py FOLDER FACTS [PATTERN]

As beside_duckdb.py. See journal/compound-values.md.
"""

import sys

import beside_duckdb

from comparison import everyday

MEANS = """(SELECT avg(cost) - avg(minutes) AS gap, sum(cost / minutes) AS rates,
    max(cost / minutes) AS most FROM visits GROUP BY person) p"""
PATHS = """(SELECT string_agg(region, '>' ORDER BY seen, region) AS path FROM visits
    WHERE seen_year = 2020 AND minutes < 30 GROUP BY person) p"""
LAB = "(lab + cost::float8 / 7)"  # It has millions of values.
QUESTIONS = {
    "gap": f"SELECT count(gap), count(*) FILTER (WHERE gap > 900.3141593), avg(gap) FROM {MEANS}",
    "gap in bands": f"SELECT round(gap, -2), count(*) FROM {MEANS} GROUP BY 1",
    "sums of rates": f"SELECT avg(rates) FROM {MEANS}",
    "highest rates": f"SELECT avg(most) FROM {MEANS}",
    "round": f"SELECT round({LAB}::numeric, 1), count(*) FROM visits GROUP BY 1",
    "mean of a cast": f"SELECT avg({LAB}::numeric) FROM visits",
    "idle cast": "SELECT region, sum(cost::decimal(38,10)) FROM visits GROUP BY 1",
    "sign": f"SELECT sign({LAB} - 200.001), count(*) FROM visits GROUP BY 1",
    "sine": f"SELECT avg(sin({LAB})) FROM visits",
    "pairs": "SELECT count(DISTINCT (site, seen)) FROM visits",
    "joined pairs": "SELECT region, count(DISTINCT code || '/' || seen) FROM visits GROUP BY 1",
    "joined key": """SELECT count(*), code || '/' || site || '/' || seen_year FROM visits
        GROUP BY 2 ORDER BY 1 DESC LIMIT 1""",
    "any": "SELECT count(*) FROM visits WHERE 37 = ANY (ARRAY[site, concept, minutes])",
    "md5": "SELECT count(*) FROM visits WHERE md5(person || clinic) < '1'",
    "bits": "SELECT region, bit_or(1 << minutes % 12) FROM visits GROUP BY 1",
    "each one's bits": """SELECT flags = 255, count(*) FROM (SELECT bit_or(1 << site % 8) AS flags
        FROM visits GROUP BY person) p GROUP BY 1""",
    "arg-max": """SELECT clinic, (array_agg(site ORDER BY cost DESC, site))[1]
        FROM visits GROUP BY 1""",
    "arg-max of doubles": f"""SELECT clinic,
        (array_agg(site ORDER BY {LAB} DESC NULLS LAST, site))[1] FROM visits GROUP BY 1""",
    "paths": f"SELECT count(*), path FROM {PATHS} GROUP BY 2 ORDER BY 1 DESC LIMIT 1",
    "pattern": f"SELECT count(*) FROM {PATHS} WHERE path LIKE '%0>%3%'",
}

if __name__ == "__main__":
    everyday.TABLES = {"visits": everyday.TABLES["visits"]}
    everyday.QUESTIONS = QUESTIONS
    beside_duckdb.star_schema.QUESTIONS = {}
    beside_duckdb.STAR = {}
    beside_duckdb.main(*sys.argv[1:])
