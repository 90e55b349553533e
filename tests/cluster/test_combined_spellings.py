"""However the same facts are written and split, they give the same table or a clear refusal."""

import csv
import datetime
import gzip
import io
import os
import random
import re
from decimal import Decimal
from zoneinfo import ZoneInfo

import pytest
import test_misread_files as misread

file = misread.file

SEEDS = range(int(os.environ.get("SHELLCUBE_SPELLING_SEEDS", "60")))
BERLIN = ZoneInfo("Europe/Berlin")
COLUMNS = "id", "dose", "cost", "born", "seen", "at"
DAYS = {"%Y-%m-%d": None, "%d %b %Y": None, "%d.%m.%Y": "dmy", "%d/%m/%Y": "dmy", "%m/%d/%Y": "mdy"}
SWAP = str.maketrans(",.", ".,")


def draw_facts(chance):
    """Most values have two readings, so that most files prove nothing."""

    def number():
        return Decimal(chance.choice([1250, 9999, 12125, 2500, 3250, 500, 1234500])).scaleb(-3)

    def day():
        return datetime.date(2026, chance.randint(1, 12), chance.randint(1, 14))

    def time():
        return datetime.datetime.combine(day(), datetime.time(chance.randint(4, 23), 30), BERLIN)

    return [
        (
            id,
            *(
                draw() if chance.random() < 0.8 else None
                for draw in (number, number, day, day, time)
            ),
        )
        for id in range(chance.randint(1, 6))
    ]


class Writer:
    """Each column has habits of its own, as when several programs have made one export."""

    def __init__(self, chance):
        self.chance = chance
        self.container = chance.choice(["csv", "csv", "gzip", "utf-16", "strings", "typed"])
        self.delimiter = chance.choice(",;\t|")
        marks = [chance.choice(["point", "comma"])] * 3 + ["point", "comma"]
        days = [chance.choice(list(DAYS))] * 6 + list(DAYS)
        self.patterns = {name: chance.choice(days) for name in ("born", "seen", "at")}
        self.formats = {name: chance.choice(marks) for name in ("dose", "cost")}
        self.formats |= {name: DAYS[p] for name, p in self.patterns.items() if DAYS[p]}
        self.zone = chance.choice([None, datetime.UTC, ZoneInfo("America/St_Johns")])
        self.has_codes = chance.random() < 0.7
        self.extra = chance.choice(["", "", "1,2", "2.1", "13/01/2026"])

    def text(self, name, value):
        if name == "id":
            return str(value)
        if value is None and not self.has_codes:
            return None
        if name in ("dose", "cost"):
            if value is None:
                return self.chance.choice(["-99.9", "-99.90", "-99,9"])
            return str(value).translate(SWAP) if self.formats[name] == "comma" else str(value)
        pattern = self.patterns[name] + (" %H:%M:%S%z" if name == "at" else "")
        if value is None:
            return datetime.datetime(9999, 12, 31, tzinfo=self.zone).strftime(pattern)
        if name == "at":
            value = value.astimezone(self.zone) if self.zone else value.replace(tzinfo=None)
        return value.strftime(pattern)

    def contents(self, facts):
        if self.container != "typed":
            facts = [list(map(self.text, COLUMNS, fact)) for fact in facts]
        if self.container in ("strings", "typed"):
            return dict(zip(COLUMNS, map(list, zip(*facts, strict=True)), strict=True))
        lines = [(*COLUMNS, "extra"), *((*fact, self.extra) for fact in facts)]
        csv.writer(text := io.StringIO(), delimiter=self.delimiter).writerows(lines)
        if self.container == "gzip":
            return gzip.compress(text.getvalue().encode())
        return text.getvalue().encode("utf-16" if self.container == "utf-16" else "utf-8")


@pytest.mark.parametrize("seed", SEEDS)
def test_the_same_facts_or_a_refusal_that_names_the_setting(shared_cluster, file, seed):
    chance, name = random.Random(seed), f"t{seed}"
    facts, writer = draw_facts(chance), Writer(chance)
    declares_formats, declares_nulls = chance.random() < 0.6, chance.random() < 0.5
    schema = f"""
        table = '{name}'
        entity = 'id bigint'
        measures = ['dose numeric(12,3)', 'cost numeric(12,3)', 'at timestamptz']
        skip = ['extra']
        dimensions = {{ born = ['born date'], seen = ['seen date'] }}
        zones.at = 'Europe/Berlin'
    """
    for column in COLUMNS[1:]:
        if declares_formats and column in writer.formats:
            schema += f"formats.{column} = '{writer.formats[column]}'\n"
        if declares_nulls:
            schema += (
                f"nulls.{column} = [{'9999-12-31' if column in writer.patterns else -99.9!r}]\n"
            )
    shared_cluster.create(schema)
    parts = chance.randint(1, min(3, len(facts)))
    files = [file(writer.contents(facts[n::parts]), str(n)) for n in range(parts)]
    options = [] if declares_nulls else ["--null=-99.9", "--null=9999-12-31"]

    done = shared_cluster.run("load", "--table", name, "--batch=a", *files, *options, check=False)
    rows = shared_cluster.query(f"SELECT {', '.join(COLUMNS)} FROM {name} ORDER BY id")
    assert rows == ([] if done.returncode else facts)
    if done.returncode:
        assert not declares_formats or writer.extra, done.stderr
        assert re.search(r"column \w+.*'[^']+'.*(--decimal|--date-order)", done.stderr), done.stderr
    shared_cluster.run("drop", "--table", name)
