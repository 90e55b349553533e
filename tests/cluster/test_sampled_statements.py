"""A site that logs a sample of statements logs none of the gateway's own."""

import pytest
from test_purged_shares import holders
from test_site_settings import set_for_site

from analysts import add_analyst, add_table
from harness import wait_until


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("log_min_duration_statement", "0"),
        ("log_min_duration_sample", "0"),
        ("log_transaction_sample_rate", "1"),
    ],
)
def test_no_log_has_a_verifier_or_a_withdrawn_row(make_cluster, name, value):
    cluster = make_cluster(nodes=3, disks=1)
    add_table(cluster, "visits")
    set_for_site(cluster, **{name: value})
    connect = add_analyst(cluster, "ana")
    cluster.run("group add", "team", "ana")
    with connect() as ana:
        ana.execute("CREATE TEMP TABLE one AS SELECT 1 AS participant_id, reverse('ERARQZ')")
        ana.execute("SELECT shellcube.share('one', 'team'); DROP TABLE one")
    cluster.run("withdraw", "--table", "visits", "--allow-unknown", 1)
    wait_until(lambda: cluster.status()["purged"], timeout=120)
    logged = [file for file in holders(cluster, "SCRAM-SHA-256$") if "logs" in file.parts]
    assert {"row": holders(cluster, "ZQRARE"), "verifier": logged} == {"row": [], "verifier": []}
