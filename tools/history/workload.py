"""Three narrow tables, their batches, and questions that take each path through the engine."""

import gzip
import random
from pathlib import Path

# All have the same columns, and differ in their entity's type. The nodes can join the integers.
TABLES = {"history_visits": "bigint", "history_samples": "text", "history_labs": "integer"}
PEOPLE = 4000
MEASURES = {"cost": "numeric(12,2)", "n": "integer", "reading": "double precision"}
DIMENSIONS = {
    "place": {"region": "text", "site": "text"},
    "drug": {"drug_class": "text", "compound": "text"},
    "time": {"visit_year": "integer"},
    "sex": {"sex": "text"},
}
LEVELS = {name: kind for levels in DIMENSIONS.values() for name, kind in levels.items()}

# None has an empty answer, which would have no row to show its epoch.
_FORMS = [
    "SELECT count(*) AS a, sum(n) AS b, sum(cost) AS c FROM {}",
    "SELECT region, count(*) AS a, sum(cost) AS b, min(n) AS c, max(n) AS d FROM {} GROUP BY 1",
    "SELECT region, count(DISTINCT person) AS a, sum(n) AS b FROM {} GROUP BY 1",
    "SELECT region, sex, count(*) AS a, sum(reading) AS b FROM {} "
    "WHERE region IN ('r0', 'r3') AND visit_year > 2022 GROUP BY ROLLUP (region, sex)",
    "SELECT drug_class, count(DISTINCT person) AS a, sum(cost) AS b FROM {} "
    "WHERE region = 'r0' AND sex = 'F' AND visit_year = 2024 GROUP BY 1",
    "SELECT count(*) AS a FROM (SELECT person FROM {} GROUP BY person "
    "HAVING bool_or(compound = 'c1') AND NOT bool_or(compound = 'c7' AND n < 100000)) AS cohort",
    "SELECT count(DISTINCT site) AS a, min(site) AS b, max(site) AS c FROM {}",
    "SELECT site, count(*) AS a FROM {} GROUP BY 1 ORDER BY 1 DESC LIMIT 4",
    "SELECT person, n FROM {} WHERE n < 10000 ORDER BY n DESC, person LIMIT 3",
    "SELECT region, percentile_disc(0.5) WITHIN GROUP (ORDER BY cost) AS a, "
    "percentile_cont(0.25) WITHIN GROUP (ORDER BY reading) AS b FROM {} GROUP BY 1",
    "SELECT sex, mode() WITHIN GROUP (ORDER BY reading) AS a, count(DISTINCT cost) AS b, "
    "sum(DISTINCT n) AS c FROM {} GROUP BY 1",
    "SELECT person, sum(n) AS a FROM {} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 4",
    "SELECT site, compound, sum(n) AS a FROM {} GROUP BY 1, 2 "
    "HAVING count(*) > 1 ORDER BY 3, 1, 2 LIMIT 4",
]
_COHORT = "(SELECT g AS person, 2020 + g % 7 AS since FROM generate_series(-9, 4100, 3) AS s(g))"
_JOINS = [
    "SELECT v.region, count(*) AS a, sum(l.n) AS b, count(DISTINCT v.person) AS c "
    "FROM history_visits v JOIN history_labs l "
    "ON l.person = v.person AND l.visit_year >= v.visit_year GROUP BY 1",
    "SELECT count(*) AS a, sum(n) AS b FROM history_labs l WHERE NOT EXISTS "
    "(SELECT 1 FROM history_visits v WHERE v.person = l.person AND v.n < l.n)",
    "SELECT count(*) AS a, count(v.n) AS b, count(l.n) AS c, max(l.site) AS d "
    "FROM history_visits v FULL JOIN history_labs l ON l.person = v.person",
    f"SELECT since, count(*) AS a, sum(v.n) AS b FROM {_COHORT} c LEFT JOIN history_visits v "
    "ON v.person = c.person AND v.visit_year > c.since GROUP BY 1",
    "SELECT count(*) AS a, sum(s.n) AS b FROM history_samples s JOIN "
    "(SELECT person::text AS person, n FROM history_labs) l ON l.person = s.person AND l.n < s.n",
]
QUESTIONS = [
    *(form.format(table) for table in ("history_visits", "history_samples") for form in _FORMS),
    "SELECT (SELECT sum(n) FROM history_visits) AS a, "
    "(SELECT count(DISTINCT person) FROM history_samples) AS b",
    *_JOINS,
]


def columns(table: str) -> dict[str, str]:
    return {"person": TABLES[table], **MEASURES, **LEVELS}


def schema(table: str) -> str:
    def listed(typed: dict[str, str]) -> str:
        return str([f"{name} {kind}" for name, kind in typed.items()])

    lines = [f"table = '{table}'", f"entity = 'person {TABLES[table]}'"]
    lines += [f"measures = {listed(MEASURES)}", "[dimensions]"]
    return "\n".join(lines + [f"{name} = {listed(levels)}" for name, levels in DIMENSIONS.items()])


def write_facts(path: Path, batch: int, count: int, chance: random.Random) -> None:
    """Each batch brings new sites, so its labels must commit with it, and leave with it."""
    draw = chance.randrange
    lines = [",".join(["person", *MEASURES, *LEVELS])]
    for _ in range(count):
        person, compound = draw(PEOPLE), draw(12)
        region = 0 if draw(100) < 35 else draw(1, 5)
        site = f"s{batch if draw(4) == 0 else 0:05}-{region}"
        drug = f"d{compound % 3},c{compound}" if draw(3) else ","
        cost = f"{draw(500)}.{draw(100):02}" if draw(10) else ""
        lines.append(
            f"{person},{cost},{draw(10**6)},{draw(800) / 8},"
            f"r{region},{site},{drug},{2021 + draw(5)},{'FM'[person % 2]}"
        )
    path.write_bytes(gzip.compress("\n".join(lines).encode()))
