"""A member that misses one probe is not down."""

import json
import time

import pytest

pytestmark = pytest.mark.quiet


def test_status_outlasts_a_short_silence(make_cluster):
    cluster = make_cluster(nodes=3, disks=1)
    cluster.pause("catalog-0")
    with cluster.spawn("status", "--json") as status:
        time.sleep(2.6)  # A probe lasts two seconds.
        cluster.resume("catalog-0")
        assert json.load(status.stdout)["catalog"][0]["state"] != "down"
