"""A file that changes during its load is refused, even if its size and time stay the same."""

import os

import pytest

from points import point

SCHEMA = 'table = "p"\nmeasures = ["high integer", "low integer"]\n[dimensions]\nd = ["site text"]'


def write(path, text):
    path.write_text(text)
    os.utime(path, (1_700_000_000, 1_700_000_000))
    return path


@pytest.mark.parametrize("how", ["renamed", "overwritten"])
def test_no_header_is_put_over_another_versions_rows(make_cluster, how):
    cluster = make_cluster(nodes=3, disks=1)
    night = write(cluster.folder / "night.csv", "site,high,low\na,120,80\n")
    cluster.create(SCHEMA)
    with point("load.before_feed") as feeding:
        load = cluster.spawn("load", "--table", "p", "--batch", "night", night)
        feeding.reached(load.pid)
        written = night if how == "overwritten" else cluster.folder / "next"
        write(written, "site,low,high\na,80,120\n").rename(night)
    assert "changed while it was read" in load.communicate()[1]
    assert cluster.query("SELECT high, low FROM p") == []
    cluster.load("p", "night", night)
    assert cluster.query("SELECT high, low FROM p") == [(120, 80)]


def test_a_link_that_moves_is_a_change(make_cluster):
    cluster = make_cluster(nodes=3, disks=1)
    cluster.create(SCHEMA)
    old = write(cluster.folder / "old.csv", "site,high,low\na,120,80\n")
    new = write(cluster.folder / "new.csv", "site,low,high\na,80,120\n")
    for path in old, new:  # Within one tick of the kernel's clock, all their times are the same.
        os.utime(path, (1_700_000_000, 1_700_000_000))
    (night := cluster.folder / "night.csv").symlink_to(old)
    with point("load.before_feed") as feeding:
        load = cluster.spawn("load", "--table", "p", "--batch", "night", night)
        feeding.reached(load.pid)
        night.unlink()
        night.symlink_to(new)
    assert "changed while it was read" in load.communicate()[1]
