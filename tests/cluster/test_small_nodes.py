"""The smallest nodes, while they build and answer at once."""

import itertools
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from psycopg import errors

from drawn_tables import declare, draw

pytestmark = pytest.mark.quiet

# Caches alone may fill three quarters of it. With the program's 16 MiB that is over the limit, so
# the outcome rests on no race.
MEMORY_MIB = 48
STARVED = errors.QueryCanceled, errors.OutOfMemory
LEVELS = [f"d{k}" for k in range(8)]
QUESTIONS = [
    "SELECT {0}, count(DISTINCT id) FROM t GROUP BY 1 ORDER BY 2 LIMIT 3",
    "SELECT {0}, {1}, sum(m) FROM t GROUP BY 1, 2 ORDER BY 3 LIMIT 5",
]


def anonymous_mib(pid):
    return int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) >> 10


def load(cluster, batch):
    levels = [f"(hash(i, {batch}, {k}) % {3 ** (k + 1)})::int AS d{k}" for k in range(len(LEVELS))]
    columns = f"(hash(i, {batch}) % 1000000)::bigint AS id, i AS m, {', '.join(levels)}"
    draw(cluster, "t", 1_000_000, columns, f"b{batch}")


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="too much memory"),
    reason="builds and tiny works are never refused",
)
def test_nodes_stay_within_their_memory_while_they_load_and_answer(make_cluster):
    cluster = make_cluster(nodes=3, disks=1, options=["--memory-mib", MEMORY_MIB, "--threads", 3])
    declare(cluster, "t", "id bigint", ["m bigint"], [f"{level} integer" for level in LEVELS])
    load(cluster, 0)
    pids, stop = [cluster.pid(f"node-{n}") for n in range(3)], threading.Event()

    def watch():
        peak = 0
        while not stop.is_set() and peak <= MEMORY_MIB:
            peak = max(peak, *map(anonymous_mib, pids))
            time.sleep(0.005)
        return peak

    def ask(question):
        with cluster.connect(options="-c statement_timeout=20s") as session:
            session.execute("SET shellcube.result_cache = off")
            for pair in itertools.cycle(itertools.permutations(LEVELS, 2)):
                if stop.is_set():
                    return
                session.execute(question.format(*pair))

    with ThreadPoolExecutor(5) as pool:
        peak, askers = pool.submit(watch), [pool.submit(ask, sql) for sql in QUESTIONS * 2]
        try:
            for batch in (1, 2):
                load(cluster, batch)
            cluster.run("withdraw", "--table", "t", "--allow-unknown", *range(2000))
            for batch in itertools.takewhile(lambda _: not peak.done(), range(3, 12)):
                load(cluster, batch)
        finally:
            stop.set()
    for asker in askers:
        if not isinstance(asker.exception(), STARVED):
            asker.result()
    assert peak.result() <= MEMORY_MIB, f"too much memory: {peak.result()} MiB"
    assert not any(asker.exception() for asker in askers), "builds took too much memory"
