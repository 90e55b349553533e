"""What a table and its releases should hold. It knows nothing of runs, marks or cubes."""

import copy
import json
from dataclasses import dataclass, field
from decimal import Decimal

ENTITY, SERIAL, KIND = 0, 1, 2  # The keys of the columns that are never dropped.
WIDER = {"integer": "bigint", "numeric(6,2)": "numeric(15,2)"}


@dataclass
class Column:
    key: int  # Rows go by this, and no two columns ever share one.
    name: str
    type: str
    dimension: str = ""  # A measure has none.
    is_traced: bool = False  # A measure whose least value can be searched for in files.

    def least(self):
        return 0x1D3C5A7E9B000000 + (self.key << 32)

    def draw(self, chance, person):
        if self.is_traced:
            return self.least() + chance.randrange(9)
        if chance.random() < 0.15:
            return None
        number = chance.randrange(4)
        if self.type == "text":
            return f"<label{self.key}.{number if chance.random() < 0.8 else person.strip('<>')}>"
        if self.type not in WIDER and chance.random() < 0.3:
            number += 2**40
        return Decimal(number) / 4 if self.type.startswith("numeric") else number


@dataclass
class Model:
    """A row is a dict from columns' keys to values, with its "batch". Rows are never edited."""

    columns: list
    rows: list = field(default_factory=list)
    releases: dict = field(default_factory=dict)
    batches: list = field(default_factory=list)  # Those that can still be retracted.

    def copy(self):
        columns = copy.deepcopy(self.columns)
        return Model(columns, list(self.rows), dict(self.releases), list(self.batches))

    def column(self, key):
        return next((column for column in self.columns if column.key == key), None)

    def levels(self):
        return [column for column in self.columns if column.dimension]

    def schema(self):
        lists = {}
        for column in self.columns[1:]:
            lists.setdefault(column.dimension, []).append(f"{column.name} {column.type}")
        lines = ['table = "life"', 'entity = "person text"']
        lines += [f"measures = {json.dumps(lists.pop(''))}", "[dimensions]"]
        return "\n".join(lines + [f"{name} = {json.dumps(its)}" for name, its in lists.items()])

    def retract(self, goes):
        self.rows = [row for row in self.rows if not goes(row)]

    def retract_batch(self, name):
        self.retract(lambda row: row["batch"] == name)
        self.batches = [batch for batch in self.batches if batch != name]

    def withdraw(self, people):
        self.retract(lambda row: row[ENTITY] in people)
        for name, rows in self.releases.items():
            self.releases[name] = [row for row in rows if row[ENTITY] not in people]

    def rename(self, key, name):
        if column := self.column(key):
            column.name = name

    def drop(self, key):
        self.columns = [column for column in self.columns if column.key != key]

    def labels(self):
        """With the entity's ids."""
        texts = [column.key for column in self.columns if column.type == "text"]
        versions = self.rows, *self.releases.values()
        return {row.get(key) for rows in versions for row in rows for key in texts} - {None}
