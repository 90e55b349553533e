"""A small table whose answers are known, for tests of the path that a query takes."""

import operator
import random
import threading
import time
import tomllib
import urllib.request
from collections import Counter, defaultdict

import psycopg

from harness import wait_until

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
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics", timeout=60) as page:
        lines = page.read().decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith(f"shellcube_{name}"))


def check_under_faults(facts, faults, expected=None, clients=8, each=10):
    """Every answer must be right, and every client must get more after every fault.

    `expected` maps statements, which the clients share out, to their answers.
    """
    statements = list((expected or {BY_REGION: facts.by_region()}).items())
    answers = [0] * clients
    failures = []
    stop = threading.Event()

    def client(index):
        sql, rows = statements[index % len(statements)]
        try:
            with facts.connect() as connection:
                while not stop.is_set():
                    assert connection.execute(sql).fetchall() == rows
                    answers[index] += 1
                    time.sleep(0.002)
        except (AssertionError, psycopg.Error) as failure:
            failures.append(failure)

    def await_answers():
        # One of them may have been on its way before the fault.
        wanted = [count + each + 1 for count in answers]
        wait_until(lambda: failures or all(map(operator.ge, answers, wanted)))
        assert not failures

    threads = [threading.Thread(target=client, args=[i], daemon=True) for i in range(clients)]
    for thread in threads:
        thread.start()
    try:
        await_answers()
        for fault in faults:
            fault()
            await_answers()
    finally:
        stop.set()
    for thread in threads:
        thread.join()
    assert not failures


def pause_each(cluster, names):
    for name in names:
        yield lambda name=name: cluster.pause(name)
        yield lambda name=name: cluster.resume(name)


def wait_for_clean_up(cluster, rounds):
    """Waits for that many whole rounds of clean-up, besides the one that may be under way."""
    names = [member["name"] for member in cluster.status()["controllers"] if member["pid"]]

    def finished():
        return sum(metric(cluster, name, "clean_up_rounds_total") for name in names)

    before = finished()
    wait_until(lambda: finished() > before + rounds, timeout=120, what="rounds of clean-up")
