"""Statements that ask far too much of the table that shellcube-generate makes."""

import itertools
import random
from collections.abc import Callable, Iterator

COARSE = [
    *["sex", "region", "visit_year", "age_band", "care_setting", "urgency", "is_first_visit"],
    *["is_fasting", "shift", "bmi_band", "payer_type", "smoking_status"],
]
FINE = [
    *["site", "dose", "visit_date", "diagnosis_code", "age_years", "procedure_code", "lab_test"],
    *["provider", "home_postcode", "ward"],
]
PEOPLE = "count(DISTINCT participant_id)"
MEDIAN = "percentile_cont(0.5) WITHIN GROUP (ORDER BY lab_value)"
AGGREGATES = [
    *[PEOPLE, MEDIAN, "count(*)", "sum(cost)", "stddev(cost)", "avg(lab_value)"],
    *["count(DISTINCT lab_value)", "corr(cost, lab_value)", "sum(DISTINCT lab_value)"],
    "mode() WITHIN GROUP (ORDER BY cost)",
]


def grouped(aggregates: list[str], keys: list[str], how: str = "", tail: str = "") -> str:
    listed = ", ".join(keys)
    group_by = f"GROUP BY {how}({listed})" if keys else ""
    return f"SELECT {', '.join(keys + aggregates)} FROM visits {group_by} {tail}"


def grouping_sets(aggregates: list[str], keys: list[str], width: int, count: int) -> str:
    sets = list(itertools.islice(itertools.combinations(keys, width), count))
    used = [key for key in keys if any(key in chosen for chosen in sets)]
    listed = ", ".join(f"({', '.join(chosen)})" for chosen in sets)
    return f"SELECT {', '.join(used + aggregates)} FROM visits GROUP BY GROUPING SETS ({listed})"


def filtered(aggregate: str, count: int) -> list[str]:
    return [f"{aggregate} FILTER (WHERE cost > {i})" for i in range(count)]


def ored_pairs(count: int) -> str:
    pairs = " OR ".join(f"(age_years = {i % 90} AND cost = {i})" for i in range(count))
    return f"SELECT count(*) FROM visits WHERE {pairs}"


KNOWN = {
    "distinct_cube": grouped([PEOPLE], COARSE, "CUBE"),
    "grouping_sets": grouping_sets([PEOPLE], COARSE, 4, 300),
    "filtered_counts": grouped(filtered(PEOPLE, 1500), ["region"]),
    "sum_cube": grouped(["count(*)", "sum(cost)"], COARSE[:10], "CUBE"),
    "ten_keys": grouped(["count(*)"], FINE),
    "ten_keys_top": grouped(["stddev(cost)"], FINE, tail="ORDER BY stddev(cost) DESC LIMIT 10"),
    "median_cube": grouped([MEDIAN], COARSE, "CUBE"),
    "ored_pairs": ored_pairs(20_000),
    "listing": "SELECT * FROM visits LIMIT 130000",
}


def generated(seed: int) -> Iterator[str]:
    """Endless statements, which take each kind of excess in turn."""
    draw = random.Random(seed)

    def some(items: list[str], least: int, most: int) -> list[str]:
        return draw.sample(items, draw.randint(least, most))

    def top() -> str:
        return draw.choice(["", f"ORDER BY {draw.choice(AGGREGATES)} DESC LIMIT 10"])

    kinds: list[Callable[[], str]] = [
        lambda: grouped(some(AGGREGATES, 1, 2), some(COARSE, 9, 12), "CUBE"),
        lambda: grouped(some(AGGREGATES, 2, 6), some(FINE, 3, 10), tail=top()),
        lambda: grouped(
            filtered(draw.choice(AGGREGATES), draw.randint(200, 800)), some(COARSE + FINE, 0, 2)
        ),
        lambda: grouping_sets(
            some(AGGREGATES, 1, 3), some(COARSE + FINE, 12, 16), 3, draw.randint(70, 220)
        ),
        lambda: grouped(some(AGGREGATES, 1, 4), some([*FINE, "participant_id"], 3, 8), "ROLLUP"),
        lambda: f"SELECT * FROM visits LIMIT {draw.randint(50_000, 130_000)}",
        lambda: ored_pairs(draw.randint(2_000, 10_000)),
    ]
    return (kind() for kind in itertools.cycle(kinds))
