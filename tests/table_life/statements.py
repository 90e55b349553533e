"""Two tables, and statements that take each of the nodes' ways of reading them."""

TABLES = ["visits", "labs"]
SCHEMA = """
table = "{}"
entity = "person {}"
measures = ["cost bigint"]
fragment_by = {}
[dimensions]
time = ["yr integer", "dt date"]
site = ["site text"]
drug = ["drug text"]
sex = ["sex text"]
wave = ["wave integer"]
code = ["code integer"]
note = ["note text"]
"""
PEOPLE = "count(DISTINCT person)"
COHORT = "SELECT person FROM visits GROUP BY 1 HAVING"
FIRST = "min(dt) FILTER (WHERE drug = 'd1')"
STATEMENTS = [
    f"SELECT count(*) FROM ({COHORT} bool_or(site = 's1') AND NOT bool_or(cost < 99)) c",
    f"SELECT count(*) FROM ({COHORT} NOT bool_or(site = 's2')) c",
    f"SELECT count(*) FROM ({COHORT} count(*) FILTER (WHERE site = 's0') < 2 AND sum(cost) > 9) c",
    f"SELECT count(*) FROM ({COHORT} {FIRST} < max(dt) FILTER (WHERE site = 's1')) c",
    f"SELECT sex, {PEOPLE} FROM visits WHERE person IN ({COHORT} bool_or(site = 's1')) GROUP BY 1",
    f"SELECT yr, sum(cost) FROM visits WHERE person IN ({COHORT} min(yr) > 2020) GROUP BY 1",
    f"SELECT count(*) FROM ({COHORT} bool_or(site = 's3') AND 100 % count(*) = 0) c",
    f"{COHORT} bool_or(drug = 'd2') AND max(cost) > 990",
    f"SELECT {PEOPLE} FROM visits",
    f"SELECT sex, {PEOPLE} FROM visits GROUP BY 1",
    f"SELECT wave, site, {PEOPLE} FROM visits WHERE sex = 'F' GROUP BY 1, 2",
    f"SELECT sex, drug, {PEOPLE}, count(*) FROM visits GROUP BY ROLLUP (1, 2)",
    f"SELECT site, sex, {PEOPLE} FROM visits WHERE yr >= 2022 GROUP BY 1, 2",
    f"SELECT note, {PEOPLE}, sum(cost) FROM visits GROUP BY 1",
    f"SELECT site, {PEOPLE} FROM visits WHERE dt BETWEEN '2021-01-09' AND '2022-01-20' GROUP BY 1",
    f"SELECT yr, {PEOPLE} FROM visits WHERE cost > 500 GROUP BY 1",
    "SELECT count(*), min(dt), max(dt), min(cost), max(cost), min(note), max(wave) FROM visits",
    "SELECT min(person), max(person) FROM visits",
    "SELECT yr, site, count(*), count(cost), sum(cost) FROM visits GROUP BY CUBE (1, 2)",
    "SELECT note, wave, min(cost), max(cost) FROM visits GROUP BY 1, 2",
    "SELECT note, yr, drug, sum(cost) FROM visits WHERE sex = 'M' GROUP BY 1, 2, 3",
    "SELECT site, count(DISTINCT note), count(DISTINCT yr), max(yr) FROM visits GROUP BY 1",
    "SELECT DISTINCT note, yr FROM visits",
    "SELECT DISTINCT wave FROM visits",
    "SELECT yr, count(*), sum(cost) FROM visits WHERE code <> 7 GROUP BY 1",
    "SELECT count(*), sum(cost) FROM visits WHERE code = 7 AND cost > 5",
    "SELECT yr, count(*) FROM visits WHERE code IN (7, 9) AND sex = 'F' AND cost > 5 GROUP BY 1",
    "SELECT yr, count(DISTINCT cost) FROM visits GROUP BY 1",
    "SELECT wave, percentile_disc(0.5) WITHIN GROUP (ORDER BY cost) FROM visits GROUP BY 1",
    "SELECT a, b, count(*) FROM (SELECT min(yr) a, max(yr) b FROM visits GROUP BY person) p"
    " GROUP BY 1, 2",
    f"SELECT d, count(*) FROM (SELECT {FIRST} d FROM visits GROUP BY person) p GROUP BY 1",
    "SELECT n, count(*) FROM (SELECT count(*) n FROM visits GROUP BY person) p GROUP BY 1",
    "SELECT count(g), sum(g) FROM (SELECT dt - lag(dt) OVER (PARTITION BY person ORDER BY dt) g"
    " FROM visits) w",
    "SELECT yr, count(*) FROM (SELECT yr, rank() OVER (PARTITION BY person ORDER BY dt) r"
    " FROM visits) w WHERE r = 1 GROUP BY 1",
    "SELECT v.site, l.yr, count(*), sum(l.cost) FROM visits v JOIN labs l USING (person)"
    " WHERE v.code < 40 GROUP BY 1, 2",
    "SELECT a IS NULL, b IS NULL, count(*) FROM (SELECT person, count(*) a FROM visits GROUP BY 1)"
    " v FULL JOIN (SELECT person, count(*) b FROM labs GROUP BY 1) l USING (person) GROUP BY 1, 2",
    f"SELECT {PEOPLE} FROM labs l WHERE NOT EXISTS (SELECT 1 FROM visits WHERE person = l.person)",
    f"SELECT sex, {PEOPLE} FROM visits WHERE person IN (SELECT person FROM labs WHERE site = 's1')"
    " GROUP BY 1",
    f"SELECT yr, count(*) FROM labs WHERE person IN ({COHORT} NOT bool_or(site = 's1')) GROUP BY 1",
    f"SELECT site, {PEOPLE} FROM visits WHERE person IN (SELECT person FROM saved) GROUP BY 1",
    "SELECT yr, count(*) FROM saved LEFT JOIN visits USING (person) GROUP BY 1",
    "SELECT person, count(*) FROM visits GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 7",
    "SELECT person, yr, sum(cost) FROM visits GROUP BY 1, 2 ORDER BY 3 DESC NULLS LAST, 1, 2"
    " LIMIT 7",
    "SELECT code, dt, count(*) FROM visits GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 9",
    "SELECT dt, code, sum(cost) FROM visits GROUP BY 1, 2 ORDER BY 1, 2 LIMIT 9",
    "SELECT dt, person FROM visits ORDER BY 1 DESC, 2 LIMIT 5",
    "SELECT count(*) FROM (SELECT cost FROM visits LIMIT 700) some_rows",
    "SELECT person, dt, sex, note, cost FROM visits WHERE code < 9",
    "SELECT person, min(dt), count(*) FROM visits WHERE code < 9 GROUP BY 1",
]
