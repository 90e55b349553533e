"""Compares a cluster's answers and files with the model."""

import contextlib
import re
from collections import Counter, defaultdict

from table_life.model import ENTITY

LABEL = re.compile(rb"<(?:label|person)\d[\w.]*>")


def expect(session, sql, rows):
    found, wanted = Counter(session.execute(sql, prepare=False)), Counter(rows)
    assert found == wanted, (
        f"{sql} has {list((found - wanted).items())[:3]} and lacks "
        f"{list((wanted - found).items())[:3]}, in {found.total()} rows for {wanted.total()}"
    )


def check_rows(session, columns, rows):
    sql = f"SELECT {', '.join(column.name for column in columns)} FROM life"
    expect(session, sql, (tuple(row.get(column.key) for column in columns) for row in rows))


def check_groups(session, model, rows, chance):
    """Cubes answer some of these, and scans the others."""
    levels = chance.choices(model.levels(), k=chance.randint(1, 2))
    measure = chance.choice([column for column in model.columns[1:] if not column.dimension])
    where = "true"
    if chance.random() < 0.4:
        tested = chance.choice(model.levels())
        where = f"{tested.name} IS NULL"
        rows = [row for row in rows if row.get(tested.key) is None]
    groups = defaultdict(list)
    for row in rows:
        groups[tuple(row.get(level.key) for level in levels)].append(row)

    def of_values(aggregate):
        def over(its):
            values = [row[measure.key] for row in its if row.get(measure.key) is not None]
            return aggregate(values) if values else None

        return over

    aggregates = {f"{one.__name__}({measure.name})": of_values(one) for one in (sum, max)}
    aggregates["count(*)"] = len
    if chance.random() < 0.3:
        aggregates = {"count(DISTINCT person)": lambda its: len({row[ENTITY] for row in its})}
    names = ", ".join(level.name for level in levels)
    expect(
        session,
        f"SELECT {names}, {', '.join(aggregates)} FROM life WHERE {where} GROUP BY {names}",
        ((*key, *(one(its) for one in aggregates.values())) for key, its in groups.items()),
    )


def spellings(column):
    """What all its values share, as a plain integer and as protobuf's two kinds of varint."""
    least = column.least()
    yield least.to_bytes(8, "little")[1:]
    for number in least, 2 * least:
        yield bytes(number >> shift & 0x7F | 0x80 for shift in range(7, 56, 7))


def check_files(folder, model, quoted, traced):
    """Finding all that should be there shows that the search works."""
    labels, measures = {}, {}
    for path in folder.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            content = path.read_bytes() if path.is_file() else b""
            labels |= {label.decode(): path for label in LABEL.findall(content)}
            for column in traced:
                if any(spelling in content for spelling in spellings(column)):
                    measures[column.key] = path
    wanted = model.labels()
    left = {label: path for label, path in labels.items() if label not in wanted | quoted}
    left |= {key: path for key, path in measures.items() if not model.column(key)}
    assert not left, f"purged, but for {list(left.items())[:5]}"
    assert wanted <= labels.keys()
    for column in model.columns:
        if column.is_traced and any(column.key in row for row in model.rows):
            assert column.key in measures
