"""Random statements stay right while the few facts' slices are split, merged and moved."""

from harness import wait_until
from random_sql.churn import churning
from random_sql.judge import SAME_ANSWER
from random_sql.search import Options, Tally, prepare, search

SEEDS = range(50_000, 51_200)
SHARDS = "SELECT sum(shards) FROM shellcube.nodes"
OPTIONS = Options(connections=2, timeout_s=300)


def test_random_statements_equal_an_ordinary_tables_while_the_layout_changes(make_cluster):
    cluster = make_cluster(nodes=3, disks=1, options=["--threads", 2])
    prepare(cluster, SEEDS[0], OPTIONS)
    shards = cluster.query(SHARDS)[0][0]
    tally = Tally()
    with churning(cluster):
        for trial in search(cluster, SEEDS, OPTIONS):
            tally.add(trial)
    assert not tally.differences, "\n".join(map(str, tally.differences))
    assert tally.verdicts[SAME_ANSWER.kind] > 0.8 * len(SEEDS)
    wait_until(lambda: cluster.query(SHARDS)[0][0] > 1.5 * shards)
