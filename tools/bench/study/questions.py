"""Study questions, read from one file of SQL for each style of writing.

A question starts at a line `-- name: what it asks`. Its text is for PostgreSQL, and for DuckDB too
unless a line `-- duckdb` starts another. Words in braces are parameters.
"""

import random
import re
from dataclasses import dataclass
from pathlib import Path

STYLES = ("handwritten", "dbplyr", "ohdsi")
_CHOICES: dict[str, list[object]] = {
    "year": [*range(2016, 2023)],
    "days": [90, 120, 180, 270, 365, 730],
    "gap": [14, 30, 45, 60, 90],
    "few": [2, 3],
    "age": [40, 45, 50, 55, 60, 65],
    "sex": ["F", "M"],
    "setting": ["outpatient", "emergency", "inpatient"],
    "dx": ["I10", "E11", "J45", "F32", "M54"],
    "outcome": ["I25", "N18", "J44", "I48", "I50", "I21"],
    "test": ["hba1c", "egfr", "ldl"],
    "hba1c": [42, 48, 53, 58],
    "drug_class": ["statin", "antidiabetic", "antihypertensive"],
    "codeset": [1, 2, 3, 4],
    "other_codeset": [5, 6, 7, 8],
    "target": [1, 2],
    "digit": [*range(10)],
}
_CLICKHOUSE_SPELLINGS = {
    "arg_min(": "argMin(",
    "starts_with(": "startsWith(",
    "make_date(": "makeDate(",
    "random()": "randCanonical()",
    "BOOL_OR(": "max(",
    "INTERSECT": "INTERSECT DISTINCT",
}


@dataclass(frozen=True)
class Question:
    name: str
    sql: str
    duckdb: str

    @property
    def ordered(self) -> bool:
        """An outermost ORDER BY starts its line, and leaves no ties."""
        return "\nORDER BY " in self.sql

    @property
    def clickhouse(self) -> str:
        """Only spellings are changed, so ClickHouse can't run every question."""
        sql = re.sub(r"(-?[\w.]+)\*INTERVAL'1 day'", r"toIntervalDay(\1)", self.duckdb)
        for ours, its in _CLICKHOUSE_SPELLINGS.items():
            sql = sql.replace(ours, its)
        return sql


def questions(seed: int | str) -> list[Question]:
    """Every question. Its parameters depend only on its name and the seed."""
    found = []
    for style in STYLES:
        text = Path(__file__).with_name(f"{style}.sql").read_text()
        _, *parts = re.split(r"^-- (\w+): .*\n", text, flags=re.MULTILINE)
        for title, body in zip(parts[::2], parts[1::2], strict=True):
            name = f"{style}.{title}"
            chooser = random.Random(f"{seed} {name}")
            drawn = {key: chooser.choice(values) for key, values in _CHOICES.items()}
            texts = [own.strip().rstrip(";") for own in body.format(**drawn).split("-- duckdb\n")]
            found.append(Question(name, texts[0], texts[-1]))
    return found
