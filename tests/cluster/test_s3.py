"""Objects in S3 load as the same files on a disk do."""

import gzip
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

from harness import BIN, ROOT, Cluster, free_port, wait_until
from object_store import BUCKET, SECRET, object_store

LAKE = f"s3://{BUCKET}"
HEADER = "id,site,cost\n"


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    with object_store(tmp_path_factory.mktemp("store")) as started:
        yield started


@pytest.fixture(scope="module")
def cluster(store, make_module_cluster):
    return make_module_cluster(nodes=3, disks=1)


@pytest.fixture
def table(cluster, request):
    name = f"t{request.session.items.index(request.node)}"
    cluster.create(
        f'table = "{name}"\nentity = "id bigint"\nmeasures = ["cost bigint"]\n'
        '[dimensions]\nsite = ["site text"]'
    )
    return name


def totals(cluster, table):
    return cluster.query(f"SELECT site, count(*), sum(cost) FROM {table} GROUP BY 1 ORDER BY 1")


def test_objects_of_many_blocks_are_the_same_batch_as_files(store, cluster, table, tmp_path):
    rows = (
        "SELECT n % 999 id, 's' || n % 7 site, (hash(n) >> 2)::bigint AS cost FROM range({}) t(n)"
    )
    for number, name in enumerate(["a.parquet", "b é+%20.csv", "c.csv.gz"]):
        own = rows.format(f"{number}, 900000, 3")
        duckdb.sql(f"COPY ({own}) TO '{tmp_path / name}'")
        assert (tmp_path / name).stat().st_size > 2 << 20
        store.put(f"large/{name}", (tmp_path / name).read_bytes())
    store.put("large/_SUCCESS", "")
    store.put("larger/other.csv", HEADER + "1,a,1\n")

    cluster.load(table, "one", f"{LAKE}/large")
    expected = f"SELECT site, count(*), sum(cost) FROM ({rows.format(900000)}) GROUP BY 1"
    assert totals(cluster, table) == sorted(duckdb.sql(expected).fetchall())
    for same in tmp_path, f"{LAKE}/large/":
        assert "already" in cluster.run("load", "--table", table, "--batch", "one", same).stdout
    schemas = [cluster.run("infer", f"{at}/a.parquet").stdout for at in (tmp_path, f"{LAKE}/large")]
    assert schemas[0] == schemas[1]


def test_a_listing_has_many_pages_and_partitions(store, cluster, table):
    def put(n):
        store.put(f"many/site={'ab'[n % 7 == 0]}/{n}.csv", f"id,cost\n{n},{n}\n")

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(put, range(1120)))
    store.put("many/site=a_$folder$", "")
    cluster.load(table, "one", f"{LAKE}/many")
    in_b = sum(range(0, 1120, 7))
    assert totals(cluster, table) == [("a", 960, sum(range(1120)) - in_b), ("b", 160, in_b)]


def test_parts_and_withdrawals_read_objects(store, cluster, table):
    urls = [
        store.put(f"parts/{n}.csv.gz", gzip.compress(f"{HEADER}{n},a,{n}\n".encode()))
        for n in (1, 2)
    ]
    words = "--table", table, "--batch", "one", "--listen", f"127.0.0.1:{free_port()}"
    parts = [cluster.spawn("load", *words, f"--part={n}/2", urls[n - 1]) for n in (1, 2)]
    assert [(part.communicate(timeout=120)[1], part.returncode) for part in parts] == [("", 0)] * 2
    cluster.run("withdraw", "--table", table, "--only", "--file", store.put("ids.csv", "id\n1\n"))
    assert totals(cluster, table) == [("a", 1, 2)]


@pytest.mark.parametrize("cause", ["changed while it was read", "does not exist"])
def test_an_object_that_changes_or_vanishes_refuses_the_batch(store, cluster, table, cause):
    urls = [store.put(f"{table}/{n}.csv", f"{HEADER}7,s{n},1\n") for n in range(3)]
    # A load that waits for its other part has the table, so the next stops once it has hashed.
    earlier = "--table", table, "--batch", "earlier", "--listen", f"127.0.0.1:{free_port()}"
    with cluster.spawn("load", *earlier, "--part=1/2", urls[1]) as holder:
        try:
            wait_until(lambda: "earlier" in str(cluster.status()["changes"]))
            load = cluster.spawn("load", "--table", table, "--batch", "one", urls[0])
            assert "busy" in load.stderr.readline()
            if "changed" in cause:
                store.put(f"{table}/0.csv", f"{HEADER}7,s0,9\n")
            else:
                store.files.delete_file(f"{BUCKET}/{table}/0.csv")
        finally:
            cluster.run("load", *earlier, "--part=2/2", urls[2])
            holder.communicate(timeout=120)
    assert cause in load.communicate(timeout=120)[1]
    assert (load.returncode, totals(cluster, table)) == (1, [("s1", 1, 1), ("s2", 1, 1)])


@pytest.mark.parametrize(
    ("url", "settings", "cause"),
    [
        (f"{LAKE}/nothing", {}, "No such file"),
        (f"{LAKE}/delta/site=a/1.csv", {}, "Delta Lake"),
        (f"{LAKE}/job", {}, "still writing"),
        ("s3://no-bucket/a.csv", {}, "cannot read s3://no-bucket/a.csv"),
        (f"{LAKE}/job/1.csv", {"AWS_SECRET_ACCESS_KEY": "wrong"}, "credentials"),
        (f"s3://owner:{SECRET}@{BUCKET}/job/1.csv", {}, "AWS_ variables"),
    ],
)
def test_a_refusal_names_its_cause(store, cluster, url, settings, cause):
    for key in "delta/site=a/1.csv", "delta/_delta_log/0.json", "job/1.csv", "job/_temporary/2.csv":
        store.put(key, HEADER + "1,a,1\n")
    message = cluster.refusal("infer", url, env=os.environ | settings)
    assert cause in message
    assert SECRET not in message


def test_an_installation_reads_by_https_with_few_rights(store, cluster, table, tmp_path):
    install = [sys.executable, ROOT / "packaging/bundle.py", "install", BIN.parent, tmp_path]
    subprocess.run(install, check=True)
    installed = Cluster(cluster.folder, tmp_path / "bin/shellcube")
    words = "--table", table, "--batch", "one", store.put("for-guest/1.csv", HEADER + "5,a,6\n")
    guest = os.environ | {"AWS_ACCESS_KEY_ID": "guest", "AWS_ENDPOINT_URL": store.secure_url}
    assert "certificate" in installed.refusal("load", *words, env=guest)
    installed.run("load", *words, env=guest | {"AWS_CA_BUNDLE": str(store.certificate)})
    assert totals(cluster, table) == [("a", 1, 6)]
