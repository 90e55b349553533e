"""Random pieces of SQL about any table, drawn from its real values."""

import datetime
import random
import tomllib
from decimal import Decimal

from bench.dataset import declared_columns

NUMBERS = ("integer", "bigint", "numeric", "double")


class UnsuitableError(Exception):
    """The table has no column of the kind that a form needs."""


class Profile:
    """A table's columns and a sample of its rows, read from a DuckDB table of the same name."""

    def __init__(self, schema, database):
        declared = tomllib.loads(schema.read_text())
        self.name = declared["table"]
        self.types = declared_columns(schema)
        self.entity = declared["entity"].split()[0] if "entity" in declared else None
        self.measures = [text.split()[0] for text in declared["measures"]]
        self.dimensions = [
            [text.split()[0] for text in levels] for levels in declared["dimensions"].values()
        ]
        self.levels = [level for levels in self.dimensions for level in levels]
        columns = ", ".join(self.types)
        order = ", ".join(list(self.types)[:12] + self.measures)
        rows = database.execute(
            f"SELECT {columns} FROM {self.name} ORDER BY hash({order}), {order} LIMIT 400"
        ).fetchall()
        self.rows = [dict(zip(self.types, row, strict=True)) for row in rows]
        self.values = {
            column: [row[column] for row in self.rows if row[column] is not None]
            for column in self.types
        }


def literal(value):
    if value is None:
        return "NULL"
    if isinstance(value, str):
        return "'" + value.replace("'", "''") + "'"
    if isinstance(value, datetime.date):
        return f"DATE '{value.isoformat()}'"
    if isinstance(value, float):
        return f"'{value!r}'::double precision"
    if isinstance(value, Decimal):
        return f"({value:f})" if value < 0 else f"{value:f}"
    return str(value).lower()


class Fields(dict):
    """For str.format_map: {filter} calls filter() once, and {filter2} calls it again."""

    def __init__(self, profile: Profile, chooser: random.Random):
        super().__init__(table=profile.name)
        self.profile = profile
        self.random = chooser
        self.row = chooser.choice(profile.rows)  # Most conditions admit this row.
        self.used = set()

    def __missing__(self, name):
        self[name] = getattr(self, name.rstrip("0123456789"))()
        return self[name]

    def _pick(self, columns, *types):
        """Favours early columns. Gives each only once, while others are left."""
        fitting = [c for c in columns if not types or self.profile.types[c].startswith(types)]
        fitting = [column for column in fitting if self.profile.values[column]] or fitting
        if not fitting:
            raise UnsuitableError
        fresh = [column for column in fitting if column not in self.used] or fitting
        column = fresh[int(len(fresh) * self.random.random() ** 2)]
        self.used.add(column)
        return column

    def _value(self, column, own=0.6):
        if self.row[column] is not None and self.random.random() < own:
            return self.row[column]
        return self.random.choice(self.profile.values[column] or [None])

    def entity(self):
        if not self.profile.entity:
            raise UnsuitableError
        return self.profile.entity

    def key(self):
        return self._pick(self.profile.levels)

    def coarse(self):
        return self._pick([levels[0] for levels in self.profile.dimensions])

    def text(self):
        return self._pick(self.profile.levels, "text")

    def date(self):
        return self._pick(self.profile.levels, "date")

    def flag(self):
        return self._pick(self.profile.levels, "boolean")

    def integer(self):
        return self._pick(self.profile.levels, "integer")

    def measure(self):
        return self._pick(self.profile.measures)

    def exact(self):
        return self._pick(self.profile.measures, "integer", "bigint", "numeric")

    def whole(self):
        return self._pick(self.profile.measures, "integer")

    def real(self):
        return self._pick(self.profile.measures, "double")

    def integer_value(self):
        return literal(self._value(self["integer"]))

    def text_value(self):
        return literal(self._value(self["text"]))

    def measure_value(self):
        return literal(self._value(self["measure"]))

    def date_value(self):
        return literal(self._value(self["date"]))

    def n(self):
        return self.random.randint(2, 9)

    def share(self):
        return self.random.choice([0, 0.1, 0.25, 0.5, 0.5, 0.75, 0.99, 1])

    def letter(self):
        return self.random.choice("aeilorsé")

    def direction(self):
        return self.random.choice(["", "DESC", "NULLS FIRST", "DESC NULLS LAST"])

    def unit(self):
        return self.random.choice(["year", "quarter", "month", "week"])

    def maybe_not(self):
        return self.random.choice(["", "NOT "])

    def set_operator(self):
        return self.random.choice(["INTERSECT", "EXCEPT", "UNION"])

    def _like(self, column):
        text = self._value(column) or ""
        cut = self.random.randint(0, len(text))
        shapes = [
            text[:cut] + "%",
            "%" + text[cut:],
            f"%{text[cut : cut + 2]}%",
            "_" + text[1:],
        ]
        pattern = self.random.choice(shapes).replace("\\", "_")  # Only PostgreSQL escapes with it.
        return f"{column} {self.maybe_not()}LIKE {literal(pattern)}"

    def _list(self, column):
        size = self.random.choice([1, 2, 3, 5, 8, 60])
        values = [
            self._value(column),
            *(self._value(column, 0) for _ in range(size - 1)),
        ]
        if self.random.random() < 0.06:
            values.append(None)
        if self.profile.types[column] == "text" and self.random.random() < 0.2:
            values.append("no such label")
        negation = "NOT " if self.random.random() < 0.25 else ""
        return f"{column} {negation}IN ({', '.join(map(literal, dict.fromkeys(values)))})"

    def _test(self, column):
        kind, sql_type = self.random.random(), self.profile.types[column]
        value = self._value(column)
        if kind < 0.12 or value is None:
            return f"{column} IS {self.maybe_not()}NULL"
        if sql_type == "boolean" and kind < 0.6:
            return self.random.choice([column, f"NOT {column}", f"{column} IS NOT TRUE"])
        if kind < 0.3:
            return self._list(column)
        if kind < 0.42 and sql_type == "text":
            return self._like(column)
        if kind < 0.52:
            low, high = sorted([value, self._value(column, 0)])
            return f"{column} {self.maybe_not()}BETWEEN {literal(low)} AND {literal(high)}"
        if sql_type.startswith(NUMBERS[:3]) and abs(value) < 10**9 and self.random.random() < 0.2:
            value += Decimal("0.005")  # Between the values that the column can hold.
        operators = ["=", "=", "<>", "<", "<=", ">", ">=", "IS DISTINCT FROM"]
        return f"{column} {self.random.choice(operators)} {literal(value)}"

    def condition(self):
        kind = self.random.random()
        if kind < 0.06 and self.profile.entity:
            return self._test(self.profile.entity)
        columns = self.profile.measures if kind < 0.25 else self.profile.levels
        return self._test(columns[int(len(columns) * self.random.random() ** 2.5)])

    def filter(self, depth=0):
        kind = self.random.random()
        if depth == 3 or kind < 0.35 + 0.2 * depth:
            return self.condition()
        if kind > 0.9:
            return f"NOT ({self.filter(depth + 1)})"
        parts = [self.filter(depth + 1) for _ in range(self.random.randint(2, 3))]
        return "(" + self.random.choice([" AND ", " OR "]).join(parts) + ")"

    def where(self):
        return f"WHERE {self.filter()}" if self.random.random() < 0.9 else ""

    def aggregate(self):
        kind = self.random.random()
        if kind < 0.18:
            call = "count(*)"
        elif kind < 0.36 and self.profile.entity:
            call = f"count(DISTINCT {self.profile.entity})"
        elif kind < 0.52:
            column = self.random.choice([self.key, self.measure])()
            call = f"count({self.random.choice(['', 'DISTINCT '])}{column})"
        elif kind < 0.6:
            column = self._pick(self.profile.levels, "text", "date", *NUMBERS)
            call = f"{self.random.choice(['min', 'max'])}({column})"
        else:
            call = f"{self.random.choice(['sum', 'sum', 'avg', 'min', 'max'])}({self.measure()})"
        return f"{call} FILTER (WHERE {self.filter(1)})" if self.random.random() < 0.2 else call

    def aggregates(self):
        return ", ".join(self.aggregate() for _ in range(self.random.randint(1, 4)))

    def additive(self):
        """Aggregates that a mini-cube's cells hold."""
        calls = [f"{name}({self.measure()})" for name in ("count", "sum", "avg", "min", "max")]
        return ", ".join(self.random.sample(["count(*)", *calls], self.random.randint(1, 4)))

    def _own_levels(self):
        if "levels" not in self:
            self["levels"] = self.random.choice(self.profile.dimensions)
        return self["levels"]

    def own_key(self):
        """This and own_condition stay within one dimension."""
        return self.random.choice(self._own_levels())

    def own_condition(self):
        return self._test(self.own_key())

    def people(self):
        where = f"{self.filter(1)} AND {self.condition()}"
        return f"SELECT {self.entity()} FROM {self.profile.name} WHERE {where}"

    def _listed(self, column, count):
        """Values for a temporary table, with a repeat and sometimes a NULL."""
        values = [self._value(column, 0) for _ in range(count)]
        values += [values[0], *([None] if self.random.random() < 0.15 else [])]
        return ", ".join(f"({literal(value)}, {self.random.randint(1, 3)})" for value in values)

    def code_rows(self):
        return self._listed(self["text"], self.random.choice([2, 10, 100]))

    def people_rows(self):
        return self._listed(self.entity(), self.random.choice([2, 30, 300]))

    def entity_type(self):
        return self.profile.types[self.entity()]
