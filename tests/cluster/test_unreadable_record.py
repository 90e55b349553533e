"""A bad sector in a witness's record is mended, as one in any other file is."""

import pytest

from harness import wait_until
from small_table import TOTALS, fill, totals


def spoil(path):
    """Reading it gives EIO, and replacing it works, as with a bad sector."""
    link = path.with_name("spoilt")
    link.symlink_to("/proc/self/mem")
    link.rename(path)


@pytest.mark.parametrize("when", ["running", "node stopped"])
def test_a_record_that_gives_a_read_error_is_written_again(make_cluster, when):
    cluster = fill(make_cluster(disks=1))
    cluster.wait_until_healthy()
    record = cluster.paths("node-0")[0] / "witness"
    if when == "node stopped":
        cluster.kill("node-0")
    spoil(record)
    cluster.run("start", "--wait", 0)
    wait_until(lambda: not record.is_symlink(), timeout=30, what="a new record")
    cluster.wait_until_healthy()
    cluster.down()
    cluster.up()
    assert cluster.query(TOTALS) == totals(1)
