"""Totals and sentinels look like any other numbers, until all of a file's rows are seen."""

import itertools
import random

import pandas as pd
import pytest
from test_misread_files import infer, infer_refusal

_numbers = itertools.count()


class Table:
    def __init__(self, cluster, folder, measures, levels=("region text",), entity=None):
        self.cluster, self.folder, self.name = cluster, folder, f"t{next(_numbers)}"
        lines = [f"table = '{self.name}'", f"measures = {list(measures)}"]
        lines += [f"entity = '{entity}'"] if entity else []
        lines += ["[dimensions]", *(f"d{i} = ['{level}']" for i, level in enumerate(levels))]
        cluster.create("\n".join(lines))

    def write(self, contents):
        """Text is CSV, and a frame is Parquet."""
        path = self.folder / f"{self.name}-{next(_numbers)}"
        path.write_text(contents) if isinstance(contents, str) else contents.to_parquet(path)
        return path

    def said(self, path, *options):
        """Of a load that must succeed, and that leaves nothing."""
        words = "--table", self.name, "--batch", "a", "--dry-run", path, *options
        return self.cluster.run("load", *words).stderr

    def refusal(self, path, *options):
        return self.cluster.refusal("load", "--table", self.name, "--batch", "a", path, *options)

    def ask(self, aggregates, path, *options):
        self.cluster.load(self.name, "a", path, *options)
        return self.cluster.query(f"SELECT {aggregates} FROM {self.name}")[0]


@pytest.fixture
def table(shared_cluster, tmp_path):
    return lambda *measures, **others: Table(shared_cluster, tmp_path, measures, **others)


@pytest.mark.parametrize(
    ("rows", "place"),
    [
        ("a,10\nb,25\n,35\n", "row 3 (line 4)"),
        (",41\na,10\nb,25\nc,6\n", "row 1 (line 2)"),
        ("a,10.50\nb,25.25\nc,-3\nRazem,32.75\n\n", "row 4 (line 5)"),
        ("".join(f"r{i},{i % 3 + 1}\n" for i in range(12)) + "Celkem,24\n", "row 13"),
    ],
)
def test_a_total_with_no_known_word_needs_an_option(table, rows, place):
    t = table("cost numeric(12,2)")
    path = t.write(f"region,cost\n{rows}")
    for refusal in t.refusal(path), infer_refusal(path):
        assert place in refusal
        assert "--no-totals" in refusal
    assert t.ask("count(*)", path, "--no-totals") == (len(rows.split()),)


def test_a_total_is_found_across_pieces(table):
    chance = random.Random(1)
    weights = [chance.uniform(40, 120) for _ in range(300_000)]
    facts = pd.DataFrame({"region": ["a", "b"] * 150_000, "weight": weights})
    t = table("weight double precision")
    assert t.said(t.write(facts)) == ""
    facts.loc[len(facts)] = ["Yhteensä", sum(weights)]
    for contents in facts, facts.to_csv(index=False):
        assert "row 300001" in t.refusal(t.write(contents))


def test_the_export_of_a_rollup_is_refused(table):
    t = table("cost numeric(12,2)", levels=("region text", "city text"))
    rows = "a,x,10.5\na,y,20.25\na,,30.75\n,,37.75\nb,z,7\nb,,7\n"
    assert "row 4" in t.refusal(t.write(f"region,city,cost\n{rows}"))


def test_totals_that_pandas_adds_are_refused_in_parquet(table):
    facts = pd.DataFrame({"id": [11, 12, 14], "region": list("abc"), "cost": [5, 20, 9]})
    t = table("cost integer", entity="id bigint")
    assert t.said(t.write(facts)) == ""
    summed = pd.concat([facts, facts.sum(numeric_only=True).to_frame().T], ignore_index=True)
    assert "--no-totals" in t.refusal(t.write(summed))
    labelled = facts.set_axis(["x", "y", "Total"])
    assert "--label" in t.refusal(t.write(labelled))

    t = table("cost integer")
    means = pd.DataFrame({"region": ["a", "b", "Grand Total"], "cost": [4, 8, 6]})
    for path in t.write(means), t.write(means.set_index("region")):
        for refusal in t.refusal(path), infer_refusal(path):
            assert "row 3" in refusal
            assert "--label" in refusal
    assert t.ask("sum(cost)", path, "--label", "Grand Total") == (18,)


@pytest.mark.parametrize(
    "rows", ["1,a,1\n2,b,2\n3,c,3\n", "1,a,10\n2,b,20\n3,c,30\n4,d,60\n", "7,,35\n8,a,10\n9,b,25\n"]
)
def test_a_sum_by_chance_is_a_fact(table, rows):
    t = table("cost integer", entity="id bigint")
    assert t.said(t.write(f"id,region,cost\n{rows}")) == ""


def test_a_sum_that_may_be_chance_is_noted(table):
    t = table("cost integer")
    assert "total of the other rows" in t.said(t.write("region,cost\na,1\nb,2\n,3\n"))


@pytest.mark.parametrize("sentinel", ["-999", "-9999", "-999.9", "-888", "-99", "999", "9999"])
def test_a_sentinel_needs_an_option(table, sentinel):
    weights = [*range(60, 80), float(sentinel), float(sentinel)]
    facts = pd.DataFrame({"region": "a", "weight": weights})
    for kind, contents in ("numeric(9,1)", facts.to_csv(index=False)), ("double precision", facts):
        t = table(f"weight {kind}")
        path = t.write(contents)
        for refusal in t.refusal(path), infer_refusal(path):
            assert "row 21" in refusal
            assert f"--null {sentinel} " in refusal
        assert t.said(path, "--label", sentinel) == ""
        assert infer(path, "--null", sentinel).returncode == 0
        assert t.ask("count(*), count(weight), min(weight)", path, "--null", sentinel) == (
            22,
            20,
            60,
        )


def test_a_sentinel_in_a_level_is_no_member(table):
    t = table(levels=("age integer",))
    path = t.write("age\n40\n-999\n")
    assert "--null -999" in t.refusal(path)
    assert t.ask("count(DISTINCT age)", path, "--null", "-999") == (1,)


def test_a_lone_sentinel_is_noted(table):
    t = table("weight integer")
    assert "999 is kept as a value" in t.said(t.write("region,weight\na,70\nb,999\n"))


@pytest.mark.parametrize(
    ("measure", "values"),
    [
        ("balance integer", [-999, -450, 20]),
        ("platelets integer", [999, 999, *range(200, 220)]),
        ("price numeric(9,2)", [999, 999, 9999, -999.99, *range(20)]),
        ("site_id integer", [-999, 1, 2]),
        ("reading numeric(5,2)", [-999.99, 999.99, 0]),
    ],
)
def test_real_nines_load_in_silence(table, measure, values):
    t = table(measure)
    rows = "".join(f"a,{value}\n" for value in values)
    assert t.said(t.write(f"region,{measure.split()[0]}\n{rows}")) == ""


def test_a_neighbour_in_another_file_makes_nines_real(table):
    t = table("balance integer")
    files = [t.write(f"region,balance\na,{value}\n") for value in (-999, -800)]
    assert t.ask("sum(balance)", *files) == (-1799,)
