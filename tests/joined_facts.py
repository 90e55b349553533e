"""Small tables about the same people, with DuckDB's copy, for tests of joins on the nodes."""

import random

import duckdb

from query_facts import metric

PEOPLE = 3000
SCHEMA = """
table = "{table}"
entity = "person {kind}"
measures = ["amount bigint"]
[dimensions]
code = ["code text"]
time = ["day integer"]
"""


class JoinedFacts:
    def __init__(self, cluster):
        self.cluster = cluster
        self.oracle = duckdb.connect(config={"threads": 1})

    def create(self, table, kind="bigint"):
        self.cluster.create(SCHEMA.format(table=table, kind=kind))
        self.oracle.execute(
            f"CREATE TABLE {table} (person {kind}, amount int8, code text, day int)"
        )

    def load(self, table, batch, count):
        draw = random.Random(f"{table} {batch}").randrange
        path = self.cluster.folder.parent / f"{table}-{batch}.csv"
        lines = [f"{draw(PEOPLE)},{draw(1000)},c{draw(5)},{draw(400)}" for _ in range(count)]
        path.write_text("\n".join(["person,amount,code,day", *lines]))
        self.cluster.load(table, batch, path)
        self.oracle.execute(f"COPY {table} FROM '{path}' (HEADER)")

    def connect(self):
        connection = self.cluster.connect()
        connection.execute("SET shellcube.result_cache = off")
        return connection

    def expected(self, statements):
        return {sql: self.oracle.execute(sql).fetchall() for sql in statements}

    def check(self, statements, connection=None):
        """Each must be right, and bring the gateway no more than its answer."""
        if connection is None:
            with self.connect() as own:
                return self.check(statements, own)
        for sql, rows in self.expected(statements).items():
            assert connection.execute(sql).fetchall() == rows, sql
            [[[explained]]] = connection.execute(f"EXPLAIN (ANALYZE, FORMAT JSON) {sql}").fetchall()
            assert 0 < rows_from_nodes(explained["Plan"]) <= len(rows), explained
        return None

    def on_nodes(self, name):
        """The sum of a metric over the nodes that are running."""
        running = [node["name"] for node in self.cluster.status()["nodes"] if node["pid"]]
        return sum(metric(self.cluster, node, name) for node in running)


def rows_from_nodes(plan):
    own = plan["Actual Rows"] * plan["Actual Loops"] if "Path" in plan else 0
    return own + sum(map(rows_from_nodes, plan.get("Plans", [])))
