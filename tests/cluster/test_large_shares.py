"""A shared table that is too large for the cluster's state lives in files on the nodes."""

import pytest
from psycopg import errors
from test_shared_tables import share

from analysts import add_analyst, add_table
from harness import wait_until

ROWS = 300_000
SCORES = rf"""SELECT n::bigint participant_id, date '2020-01-01' + n % 900 AS since,
    CASE n % 1000 WHEN 1 THEN E'a\\t\\\\N\\n"' WHEN 2 THEN NULL ELSE md5(n::text) END AS note
  FROM generate_series(1, {ROWS}) n"""
DIGEST = "SELECT count(*), count(note), sum(hashtext(t::text)) FROM {} t"
TEMPORARY = "SET search_path = pg_temp, public"  # Or her own tables would have such files too.


def parts(cluster):
    disks = [path for node in cluster.status()["nodes"] for path in cluster.paths(node["name"])]
    return {file.name.split("-")[3] for disk in disks for file in disk.rglob("0-6-*")}


def test_it_outlives_a_gateway_a_node_and_the_cluster_but_loses_the_withdrawn(
    make_cluster, tmp_path
):
    cluster = make_cluster(nodes=4, disks=1)
    add_table(cluster, "visits")
    connect = add_analyst(cluster, "ana", "visits")
    cluster.run("group add", "team", "ana")
    cluster.run("withdraw", "--table", "visits", "--allow-unknown", 5)
    with connect() as ana:
        ana.execute(TEMPORARY)
        share(ana, "scores", SCORES, ids={"participant_id": "visits"})

        def expect(*gone):
            ana.execute("DELETE FROM scores WHERE participant_id = ANY (%s)", [list(gone)])
            right = ana.execute(DIGEST.format("scores")).fetchall()
            assert ana.execute(DIGEST.format("team.scores")).fetchall() == right
            return right

        expect(5)
        joined = "SELECT count(*) FROM visits JOIN team.scores USING (participant_id)"
        assert ana.execute(joined).fetchall() == [(2,)]
        before = parts(cluster)
        assert len(before) > 2
        cluster.run("backup", "--to", tmp_path)
        last = f"SELECT ctid, xmin FROM team.scores WHERE participant_id = {ROWS}"
        untouched = cluster.query(last)
        cluster.run("withdraw", "--table", "visits", 2, 7)
        right = expect(2, 7)
        assert cluster.query(last) == untouched
    wait_until(lambda: cluster.status()["purged"], timeout=120)
    assert len(parts(cluster) - before) == len(before - parts(cluster)) == 1
    cluster.run("backup", "--to", tmp_path)

    cluster.kill(*(lost := ["gateway-0", "node-0"]))
    cluster.wipe(*lost)
    cluster.up()
    cluster.wait_until_healthy()
    assert cluster.query(DIGEST.format("team.scores")) == right

    other = make_cluster(nodes=3, disks=1)
    other.run("restore", "--from", tmp_path)
    assert other.query(DIGEST.format("team.scores")) == right
    other.query("SELECT shellcube.unshare('scores', 'team')")
    wait_until(lambda: not parts(other), timeout=120)

    with connect() as ana, pytest.raises(errors.ProgramLimitExceeded, match="over 256 MiB"):
        ana.execute(TEMPORARY)
        share(ana, "huge", "SELECT repeat('x', 1 << 22) FROM generate_series(1, 70)", ids={})
