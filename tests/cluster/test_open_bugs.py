"""Known bugs that no other file has a place for."""

import os
import socket

import pytest

from drawn_tables import declare, draw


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
