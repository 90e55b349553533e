"""One wrong bit in a witness's record is mended, wherever it lies."""

import pytest

from small_table import TOTALS, fill, totals


@pytest.mark.parametrize("byte", [3, 7, 40], ids=["kind", "format", "body"])
def test_a_record_with_a_wrong_bit_is_written_again(make_cluster, byte):
    cluster = fill(make_cluster(disks=1))
    cluster.wait_until_healthy()
    record = cluster.paths("node-0")[0] / "witness"
    cluster.down()
    damaged = bytearray(record.read_bytes())
    damaged[byte] ^= 4
    record.write_bytes(damaged)
    cluster.run("start", "--wait", 0)
    cluster.wait_until_healthy(timeout=90)
    assert cluster.query(TOTALS) == totals(1)
