"""A text level with nearly as many values as it may have."""

from drawn_tables import declare, draw


def test_the_greatest_of_them(make_cluster):
    cluster = make_cluster(nodes=3, disks=1)
    declare(cluster, "samples", "id bigint", levels=["site text"])
    draw(cluster, "samples", 13_000_000, "1::bigint AS id, hex(i) AS site")
    assert cluster.query("SELECT max(site) FROM samples") == [("FFFFF",)]
