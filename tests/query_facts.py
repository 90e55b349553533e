"""A small table whose answers are known, for tests of the path that a query takes."""

import random
import tomllib
import urllib.request
from collections import Counter, defaultdict

SCHEMA = """
table = "facts"
entity = "person bigint"
measures = ["cost bigint"]
[dimensions]
place = ["region text", "site text"]
time = ["year integer"]
"""
BY_REGION = "SELECT region, count(DISTINCT person), sum(cost) FROM facts GROUP BY 1 ORDER BY 1"


class Facts:
    """A table, and the answers that it should give."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.rows = []
        cluster.create(SCHEMA)

    def load(self, batch, count):
        draw = random.Random(batch).randrange
        rows = [
            (draw(count // 3), draw(10**9), f"r{site % 5}", f"s{site}", 2020 + draw(4))
            for site in (draw(40) for _ in range(count))
        ]
        path = self.cluster.folder.parent / f"{batch}.csv"
        lines = [",".join(map(str, row)) for row in rows]
        path.write_text("\n".join(["person,cost,region,site,year", *lines]))
        self.cluster.load("facts", batch, path)
        self.rows += rows

    def by_region(self):
        people, costs = defaultdict(set), Counter()
        for person, cost, region, *_ in self.rows:
            people[region].add(person)
            costs[region] += cost
        return [(region, len(people[region]), costs[region]) for region in sorted(people)]

    def connect(self):
        connection = self.cluster.connect()
        connection.execute("SET shellcube.result_cache = off")
        return connection


def loaded(cluster, count=20_000):
    facts = Facts(cluster)
    facts.load("first", count)
    return facts


def metric(cluster, member, name):
    """The sum over the series that start with `name`."""
    role, _, number = member.partition("-")
    members = tomllib.loads((cluster.folder / "cluster.toml").read_text())["member"]
    [port] = [m["metrics_port"] for m in members if (m["role"], m["id"]) == (role, int(number))]
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics") as page:
        lines = page.read().decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith(f"shellcube_{name}"))
