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
