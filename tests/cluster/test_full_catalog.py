"""A catalog that has passed its quota takes no write until its alarm is disarmed."""

from test_lost_disks import CONTROLLERS
from test_old_catalog import ask_etcd

from harness import wait_until
from small_table import TOTALS, fill, load_small, totals


def test_the_alarm_is_reported_and_then_cleared(make_cluster):
    cluster = fill(make_cluster(nodes=3, disks=1))
    cluster.kill(*CONTROLLERS)

    def ask(path, **request):
        return wait_until(lambda: ask_etcd(cluster, "catalog-0", path, **request))

    member = ask("maintenance/status")["header"]["member_id"]
    ask("maintenance/alarm", action="ACTIVATE", alarm="NOSPACE", memberID=member)
    assert "out of space" in cluster.refusal("wait", "--name", "catalog-0", "--wait", 1)

    cluster.start(*CONTROLLERS)
    load_small(cluster, "second")
    assert cluster.query(TOTALS) == totals(2)
    cluster.wait_until_healthy()
