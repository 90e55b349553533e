"""What two lost nodes, and three, do to answers."""

import itertools
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
import pytest
from test_controller import assert_right, wait_until_settled, witnesses
from test_query_path import BY_REGION, loaded


def test_an_acknowledged_batch_survives_the_loss_of_any_two_of_five_nodes(cluster):
    facts = loaded(cluster, 3000)
    for pair in itertools.combinations([f"node-{i}" for i in range(5)], 2):
        facts.load("-".join(pair), 1000)
        cluster.kill(*pair)
        cluster.wipe(*pair)
        assert_right(facts)
        cluster.start(*pair)
        wait_until_settled(cluster)
    assert_right(facts)


def holders_of_slices(cluster):
    holders = defaultdict(set)
    for node in cluster.status()["nodes"]:
        for disk in cluster.paths(node["name"]):
            for path in disk.glob("files-v1/*-1-*-*-*-*"):
                holders[path.name.split("-")[2]].add(node["name"])
    return [sorted(names) for names in holders.values()]


def test_with_three_replicas_unreachable_queries_wait_fail_and_succeed_when_one_returns(
    make_cluster,
):
    facts = loaded(cluster := make_cluster(nodes=8, disks=1))
    wait_until_settled(cluster)
    assert_right(facts)
    # A majority of the witnesses must remain, or statements would fail for want of an epoch.
    needed = set(witnesses(cluster))
    replicas = min(holders_of_slices(cluster), key=lambda names: len(needed.intersection(names)))
    assert len(replicas) == 3

    cluster.pause(*replicas)
    start = time.monotonic()
    with pytest.raises(psycopg.OperationalError, match=r"slice \d+ of table facts"):
        cluster.query(BY_REGION)
    assert time.monotonic() - start > 5

    with ThreadPoolExecutor(1) as pool:
        waiting = pool.submit(cluster.query, BY_REGION)
        assert not wait([waiting], timeout=1).done
        cluster.resume(replicas[1])
        assert waiting.result() == facts.by_region()
