"""Small tables full of the values that engines get wrong."""

import datetime
import math
import random
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq

LABELS = [
    "a",
    "A",
    "a ",
    "",
    "NULL",
    "10 mg",
    "O'Neil",
    'say "x", y',
    "é",
    "Z",
    "東京",
    "50%",
    "a_b",
    "x\\y",
    "😀",
]
INTEGERS = [0, 1, -1, 7, 100]
DAY = datetime.date
DATES = [
    DAY(1, 1, 1),
    DAY(1969, 12, 31),
    DAY(1970, 1, 1),
    DAY(2024, 2, 29),
    DAY(9999, 12, 27),
]

SCHEMA = """
table = "{table}"
{entity}
measures = ["price numeric(18,4)", "amount integer", "reading double precision", "total bigint",
            "wild double precision", "blank integer"]
[dimensions]
place = ["country text", "town text", "street text"]
product = ["kind text", "size text"]
period = ["era integer", "day date"]
serial = ["serial bigint"]
active = ["active boolean"]
never = ["never text"]
"""

ARROW_TYPES = {
    "price": pa.decimal128(18, 4),
    "amount": pa.int32(),
    "blank": pa.int32(),
    "era": pa.int32(),
    "never": pa.string(),
    "reading": pa.float64(),
}

ENTITIES = {
    "bigint": [0, -1, 2**63 - 1, -(2**63), *range(1, 60 * 10**15, 10**15)],
    "text": [*LABELS[:3], *LABELS[4:], *(f"P-{number}" for number in range(50))],
    None: [],
}


def _column_choices(extreme, batch):
    """The second batch brings members that sort before and between the first one's."""
    labels = [*LABELS, *(["0 new", "b new"] if batch else [])]
    choices = {
        "country": labels[:4] + labels[-1:],
        "town": labels,  # Any town lies under any country, NULL included.
        "street": labels,
        "kind": labels[4:8],
        "size": ["10 mg", "20 mg"],
        "era": [*INTEGERS, *([-50] if batch else [])],
        "day": DATES[1:4] + [DAY(2020 - batch, month, 13) for month in range(1, 13)],
        "serial": list(range(-3, 300 * (batch + 1))),
        "active": [True, False],
        "never": [None],
        "price": [Decimal(number * 37) / 10_000 for number in range(-500, 90_000, 971)],
        "amount": [*INTEGERS, *range(-20, 300, 7)],
        "reading": [
            0.0,
            -0.0,
            0.1,
            1.5,
            -2.25,
            1e-7,
            *(number * 1.37 for number in range(1, 99)),
        ],
        "total": [*INTEGERS, 10**9, 10**6],
        "wild": [0.5, 2.0, -7.25, 1000.125] * 20,
        "blank": [None],
    }
    if extreme:
        choices["era"] += [2**31 - 1, -(2**31)]
        choices["day"] += DATES
        choices["serial"] += [2**63 - 1, -(2**63)] * 20
        choices["price"] += [
            Decimal("99999999999999.9999"),
            Decimal("-99999999999999.9999"),
        ] * 5
        choices["amount"] += [2**31 - 1, -(2**31)]
        choices["total"] += [2**63 - 1, 2**63 - 1, -(2**63)]
        choices["reading"] += [1e100, 3e-100, 2.0**53 + 2]
        choices["wild"] += [math.nan, math.inf, -math.inf]
    return choices


def write(folder, table, entity_type, extreme):
    """Gives the schema file, and the files of two batches."""
    entity = f'entity = "who {entity_type}"' if entity_type else ""
    schema = folder / f"{table}.toml"
    schema.write_text(SCHEMA.format(table=table, entity=entity))
    chooser = random.Random(table)
    files = []
    for batch, rows in enumerate((900, 300)):
        columns = {
            name: pa.array(
                [chooser.choice(values) if chooser.random() > 0.2 else None for _ in range(rows)],
                ARROW_TYPES.get(name),
            )
            for name, values in _column_choices(extreme, batch).items()
        }
        if entity_type:
            columns["who"] = pa.array(chooser.choices(ENTITIES[entity_type], k=rows))
        files.append(folder / f"{table}-{batch}.parquet")
        pq.write_table(pa.table(columns), files[-1])
    return schema, files
