"""A table of a few facts, for tests that are about the cluster and not about answers."""

import contextlib
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

SCHEMA = """
table = "visits"
entity = "participant_id bigint"
measures = ["cost numeric(12,2)"]

[dimensions]
geography = ["region text", "clinic text"]
sex = ["sex text"]
"""
ROWS = 3000
TOTALS = "SELECT count(*), count(DISTINCT participant_id), sum(cost) FROM visits"


def load_small(cluster, batch="first", *options):
    path = cluster.folder / f"{batch}.csv"
    lines = [f"{i // 3},r{i % 4},c{i % 12},{'FM'[i // 3 % 2]},1.25" for i in range(ROWS)]
    random.Random(batch).shuffle(lines)  # The same bytes would be refused as a repeat.
    path.write_text("\n".join(["participant_id,region,clinic,sex,cost", *lines]))
    return cluster.load("visits", batch, path, *options)


def fill(cluster):
    cluster.create(SCHEMA)
    load_small(cluster)
    return cluster


def totals(batches=1):
    """What TOTALS gives."""
    return [(ROWS * batches, ROWS // 3, Decimal("1.25") * ROWS * batches)]


@contextlib.contextmanager
def querying(cluster):
    """Fails unless every query on gateway 0 meanwhile gets the right answer."""
    expected = cluster.query(TOTALS)
    stop = threading.Event()

    def ask():
        with cluster.connect() as connection:
            connection.execute("SET shellcube.result_cache = off")
            while not stop.wait(0.002):
                assert connection.execute(TOTALS).fetchall() == expected

    with ThreadPoolExecutor() as pool:
        clients = [pool.submit(ask) for _ in range(3)]
        try:
            yield
        finally:
            stop.set()
        for client in clients:
            client.result()
