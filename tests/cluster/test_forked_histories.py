"""Random histories of a cluster and its standby, which restores make fork, follow a plain model."""

import os

import pytest

from forked_histories import History

FIRST, LAST = map(int, os.environ.get("SHELLCUBE_HISTORY_SEEDS", "1-4").split("-"))


@pytest.fixture(scope="module")
def clusters(make_module_cluster):
    return [make_module_cluster(nodes=3, disks=1) for _ in range(2)]


@pytest.mark.parametrize("seed", range(FIRST, LAST + 1))
def test_facts_columns_and_releases_follow_the_model(clusters, tmp_path, seed):
    History(clusters, tmp_path, seed).play(steps=50)
