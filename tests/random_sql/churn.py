"""Keeps changing how the facts are stored, and never which facts there are."""

import contextlib
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

GROWING_ROUNDS = (2, 4, 6)  # From three nodes to six, which splits the slices.


def _churn(cluster, ended):
    last = "second"
    for number in itertools.count(1):
        batch = f"second-{number}"
        words = "--table", "facts", "--batch", batch, "--replace", last
        cluster.run("load", *words, cluster.folder / "second.csv")
        last = batch
        if number in GROWING_ROUNDS:
            cluster.run("node add", "--threads", 2)
        if number % 5 == 0:
            cluster.run("optimize", "--table", "facts")
        if ended.wait(1) and number >= max(GROWING_ROUNDS):
            return


@contextlib.contextmanager
def churning(cluster):
    """Meanwhile a batch is replaced by itself, runs are merged, slices split and cuboids built.

    Requires: `tables.fill` has filled the cluster, and it has not been churned.
    """
    ended = threading.Event()
    with ThreadPoolExecutor(1) as pool:
        job = pool.submit(_churn, cluster, ended)
        try:
            yield
        finally:
            ended.set()
        job.result()
