"""What a node keeps open gives way, so that tables, loads and statements still fit."""

import resource

from drawn_tables import declare, draw


def test_more_files_than_a_node_has_descriptors(make_cluster):
    descriptors = 512
    cluster = make_cluster(start=False)
    cluster.run(
        *("up", "--nodes", 3, "--disks", 12, "--threads", 2, "--memory-mib", 512),
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (descriptors, descriptors)),
    )
    cluster.status()
    tables = [f"t{n}" for n in range(9)]
    for n, table in enumerate(tables):
        declare(cluster, table, "id bigint", ["m bigint"], ["a bigint"])
        draw(cluster, table, 1000, f"i AS id, i % 9 AS a, i + {n} AS m")
    for n, table in enumerate(tables):
        assert cluster.query(f"SELECT count(DISTINCT id) FROM {table} WHERE m > 9") == [(990 + n,)]
    files = [path for disk in cluster.paths("node-0") for path in disk.rglob("*") if path.is_file()]
    assert len(files) > descriptors
    cluster.wait_until_healthy()
