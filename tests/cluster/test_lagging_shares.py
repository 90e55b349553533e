"""A statement that waits for its gateway to take up a withdrawal must then read what is left."""

from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
import pytest

from analysts import add_analyst
from small_table import fill

COHORT = "SELECT count(*) FROM team.cohort WHERE participant_id = 2"
BOTH = f"SELECT ({COHORT}), count(*) FROM visits WHERE participant_id = 2"


def ask(session, sql):
    """A refusal gives nothing away."""
    try:
        return session.execute(sql).fetchone()
    except psycopg.Error:
        return None


@pytest.mark.xfail(strict=False, reason="the statement's snapshot is from before its wait")
def test_no_statement_after_a_withdrawal_reads_the_shared_rows(make_cluster):
    cluster = fill(make_cluster(nodes=3, disks=1))
    connect = add_analyst(cluster, "ana", "visits")
    cluster.run("group add", "team", "ana")
    with connect() as one, connect() as other, ThreadPoolExecutor() as pool:
        one.execute("CREATE TABLE cohort AS SELECT generate_series(1, 5) participant_id")
        one.execute("SELECT shellcube.share('cohort', 'team')")
        cluster.pause("gateway-0")
        try:
            cluster.run("withdraw", "--table", "visits", 2)
            asked = [pool.submit(ask, one, COHORT), pool.submit(ask, other, BOTH)]
            wait(asked, timeout=1)  # They begin while the gateway is behind.
        finally:
            cluster.resume("gateway-0")
        assert asked[0].result() in [(0,), None]
        assert asked[1].result() in [(0, 0), None]
        assert ask(one, COHORT) == (0,)
