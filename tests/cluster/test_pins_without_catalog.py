"""A version that a gateway takes up while it can't reach the catalog is kept for it."""

import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

from harness import BIN, Cluster
from history.faults import _cut
from history.lab import Lab
from own_network import run_scenario, run_script
from query_facts import wait_for_clean_up
from small_table import TOTALS, fill, load_small, totals


def read_a_version_and_replace_it(cluster, session):
    load_small(cluster, "second")
    assert session.execute(TOTALS).fetchall() == totals(2)
    cluster.run("withdraw", "--table", "visits", "--allow-unknown", *range(500))


def begin_while_cut_off(folder):
    with Lab(BIN / "shellcube", folder / "cluster", isolated=True) as lab:
        (cluster := Cluster(lab.cluster)).status()
        fill(cluster).wait_until_healthy()
        with cluster.connect() as session:
            session.execute("SET shellcube.result_cache = off; SET shellcube.use_cubes = off")
            session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            links = (["gateway-0"], lab.named("catalog"), "original")
            # The cut must end in time, however slow the commands are.
            with ThreadPoolExecutor(1) as pool, _cut(SimpleNamespace(lab=lab), links):
                work = pool.submit(read_a_version_and_replace_it, cluster, session)
                time.sleep(11)
            work.result()
            wait_for_clean_up(cluster, 1)
            assert session.execute(TOTALS).fetchall() == totals(2)


def test_a_transaction_outlasts_a_short_loss_of_the_catalog(tmp_path):
    assert run_script(__file__, tmp_path) == 0


if __name__ == "__main__":
    run_scenario(begin_while_cut_off)
