"""Known bugs that no other file has a place for."""

import os
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors
from test_lost_rights import wire

from drawn_tables import declare, draw
from harness import wait_until


def asserting(message):
    return pytest.RaisesExc(AssertionError, match=message)


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    cluster = make_module_cluster(nodes=3, disks=1)
    declare(cluster, "visits", "id bigint", levels=["clinic text", "dx text"])
    clinic = "CASE i WHEN 0 THEN 'isle a' WHEN 1 THEN 'isle b' ELSE 'city' END"
    draw(cluster, "visits", 30, f"i id, {clinic} clinic, if(i = 1, 'rare flu', 'hiv') dx", "first")
    return cluster


def load(cluster, table, batch, text, *options):
    (path := cluster.folder / f"{table}.csv").write_text(text)
    return cluster.run("load", "--table", table, "--batch", batch, *options, path, check=False)


@pytest.mark.xfail(strict=True, raises=errors.ProgramLimitExceeded, reason="it is tabulated")
def test_a_capped_length_of_stay_runs_on_the_nodes(cluster):
    declare(cluster, "stays", "id bigint", ["came timestamp", "went timestamp"], ["ward integer"])
    times = "make_timestamp(97_000_000 * i) came, make_timestamp(98_000_000 * i) went"
    draw(cluster, "stays", 2_200_000, f"i % 1000 id, 1 ward, {times}", "first")
    sql = "SELECT max(least(went - came, interval '14 days')) = '14 days' FROM stays"
    assert cluster.query(sql) == [(True,)]


@pytest.mark.xfail(strict=True, raises=asserting("40001"), reason="it has no second plan")
def test_a_fetch_size_outlasts_a_look_up_that_gains_repeated_keys(cluster):
    cluster.create("""table = "clinics"
        measures = ["weight integer"]
        [dimensions]
        place = ["region text", "clinic text"]""")
    others = "".join(f"east,c{n},{n}\n" for n in range(20))
    load(cluster, "clinics", "first", f"region,clinic,weight\nnorth,city,1\n{others}")
    join = "SELECT region, sum(id * weight) n FROM visits JOIN clinics USING (clinic) GROUP BY 1"
    prepare = f"BEGIN; PREPARE q AS SELECT (SELECT sum(n) FROM ({join}) j) + (SELECT gated())"
    with cluster.connect() as gate, ThreadPoolExecutor() as pool:
        gate.execute("""SELECT pg_advisory_lock(1);
            CREATE FUNCTION gated() RETURNS int IMMUTABLE LANGUAGE plpgsql
              AS 'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN 0; END'""")
        with wire(cluster.connect, prepare) as execute:
            answer = pool.submit(execute, b"", 100, b"q")
            wait_until(lambda: cluster.query("SELECT FROM pg_locks WHERE NOT granted"))
            load(cluster, "clinics", "second", "region,clinic,weight\nsouth,city,0\n")
            gate.execute("SELECT pg_advisory_unlock(1)")
            assert answer.result() == [str(sum(range(2, 30)))]


@pytest.mark.xfail(strict=True, raises=asserting("is held"), reason="it locks before it lists")
def test_a_load_whose_store_is_silent_holds_up_no_withdrawal(cluster, monkeypatch):
    declare(cluster, "held", "who bigint", levels=["site text"])
    with socket.create_server(("127.0.0.1", 0)) as store:
        store.settimeout(60)
        for name, value in {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{store.getsockname()[1]}",
            "AWS_ACCESS_KEY_ID": "nobody",
            "AWS_SECRET_ACCESS_KEY": "none",
            "AWS_REGION": "us-east-1",
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_CONFIG_FILE": os.devnull,
            "no_proxy": "127.0.0.1",
        }.items():
            monkeypatch.setenv(name, value)
        with cluster.spawn("load", "--table", "held", "--batch", "b", "s3://lake/d/") as loader:
            try:
                with store.accept()[0]:
                    done = cluster.run(
                        "withdraw", "--table", "held", "--timeout", 10, 1, check=False
                    )
            finally:
                loader.kill()
    assert done.returncode == 0, "the table is held"
