"""A load meets a fault at each named step of its commit."""

import shutil

import pytest

from harness import BIN, Cluster
from points import Held, point
from small_table import TOTALS, fill, totals


def prepare(cluster):
    fill(cluster)
    night = cluster.folder / "night.csv"
    night.write_text((cluster.folder / "first.csv").read_text().replace("r0", "r9"))
    return "load", "--table", "visits", "--batch", "night", night


@pytest.mark.parametrize(
    ("step", "may_hold"),
    [("commit.before_catalog", [1]), ("commit.publish", [1, 2]), ("commit.published", [2])],
)
def test_a_killed_load_is_whole_or_absent_and_its_repeat_counts_once(cluster, step, may_hold):
    command = prepare(cluster)
    with point(step) as watched, cluster.spawn(*command) as load:
        watched.reached(load.pid).kill()
    assert load.returncode < 0
    assert cluster.query(TOTALS) in map(totals, may_hold)
    cluster.run(*command)
    assert cluster.query(TOTALS) == totals(2)


def test_a_load_that_fails_to_publish_is_seen_once_it_is_acknowledged(cluster):
    command = prepare(cluster)
    with point("commit.publish", then=Held.fail) as watched:
        cluster.run(*command)
    assert watched.all
    assert cluster.query(TOTALS) == totals(2)


def test_points_are_inert_outside_a_build_folder(cluster, tmp_path):
    command = prepare(cluster)
    (tmp_path / "bin").mkdir()
    installed = Cluster(cluster.folder, shutil.copy(BIN / "shellcube", tmp_path / "bin"))
    with (
        point("commit.before_catalog", then=Held.go) as watched,
        installed.spawn(*command) as load,
    ):
        assert load.wait(60) == 0, load.stderr.read()
    assert load.pid not in [held.pid for held in watched.all]
