"""No command takes the word of a catalog that has gone back."""

import pytest
from test_controller import CATALOG, copy_disks
from test_lost_disks import CONTROLLERS

from backed_up import drop, facts, load, people


@pytest.fixture
def cluster(make_cluster):
    """With no controller to put the catalog right, or to clean up."""
    cluster = make_cluster(nodes=3, disks=1)
    load(cluster, "pilot", "one", 1, 2, 3)
    cluster.run("down", "--name", *CONTROLLERS)
    return cluster


@pytest.fixture
def go_back(cluster, tmp_path):
    cluster.pause(*CATALOG)
    restores = [copy_disks(cluster, name, tmp_path) for name in CATALOG]

    def restart_from_copies():
        cluster.kill(*CATALOG)
        for restore in restores:
            restore()
        cluster.start(*CATALOG)

    return restart_from_copies


def test_a_batch_that_only_an_earlier_table_had_is_loaded(cluster, go_back):
    drop(cluster, "pilot")
    load(cluster, "pilot", "other", 9)
    go_back()
    cluster.load("pilot", "one", facts(cluster, 1, 2, 3))
    assert people(cluster, "pilot") == [1, 2, 3, 9]


def test_a_batch_that_was_retracted_since_is_not_said_to_be_loaded(cluster, go_back):
    cluster.run("retract", "--table", "pilot", "--batch", "one")
    go_back()
    repeat = "--table", "pilot", "--batch", "one", facts(cluster, 1, 2, 3)
    assert "was retracted" in cluster.refusal("load", *repeat)


def test_a_table_that_was_made_again_is_dropped(cluster, go_back):
    drop(cluster, "pilot")
    load(cluster, "pilot", "other", 9)
    go_back()
    drop(cluster, "pilot")
    assert cluster.query("SELECT count(*) FROM shellcube.tables") == [(0,)]


def test_a_withdrawal_finds_a_table_that_was_made_since(cluster, go_back):
    load(cluster, "later", "one", 2, 9)
    go_back()
    cluster.run("withdraw", "--table", "later", 2)
    assert people(cluster, "later") == [9]
    assert people(cluster, "pilot") == [1, 3]
