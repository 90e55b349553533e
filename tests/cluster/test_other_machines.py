"""What another machine can read. It is a second address, in a network of the test's own."""

import json
import ssl
import subprocess
import tomllib
from http.client import HTTPConnection, HTTPException, HTTPSConnection

from harness import Cluster
from own_network import run_scenario, run_script

HOST, OTHER = "192.0.2.1", "192.0.2.2"


def get(connection, path):
    try:
        connection.request("GET", path)
        reply = connection.getresponse()
        return reply.status, reply.read().decode()
    except (OSError, HTTPException):
        return None, ""


def check_metrics(cluster, member):
    def securely(subject):
        keys = cluster.folder / "credentials"
        context = ssl.create_default_context(cafile=keys / "authority.crt")
        context.check_hostname = False
        if subject:
            context.load_cert_chain(keys / f"{subject}.crt", keys / f"{subject}.key")
        return get(HTTPSConnection(HOST, port, context=context), "/metrics")[1]

    port, is_catalog = member["metrics_port"], member["role"] == "catalog"
    assert "# TYPE" not in get(HTTPConnection(HOST, port), "/metrics")[1] + securely(None)
    assert ("# TYPE" in securely("monitor")) != is_catalog
    if not is_catalog:
        assert get(HTTPConnection(HOST, port), "/health") == (200, "ok\n")
        assert "# TYPE" in get(HTTPConnection("127.0.0.1", port), "/metrics")[1]


def ask_from_another_address(folder):
    for command in (
        f"address add {HOST} dev lo",
        f"address add {OTHER} dev lo",
        f"route replace local {HOST} dev lo src {OTHER} table local",
    ):
        subprocess.run(["ip", *command.split()], check=True)
    cluster = Cluster(folder / "cluster")
    try:
        cluster.up("--nodes", 3, "--disks", 1)
        cluster.down()
        # Only the catalog's and the nodes' addresses are stored, so the others can move.
        settings = cluster.folder / "cluster.toml"
        head, *members = settings.read_text().split("[[member]]")
        moved = [
            "\nlisten_host = '0.0.0.0'"
            + (one.replace("127.0.0.1", HOST) if "gateway" in one or "controller" in one else one)
            for one in members
        ]
        settings.write_text("[[member]]".join([head, *moved]))
        for host in "127.0.0.1", HOST:
            cluster.run("start", "--host", host, "--wait", 0)
        cluster.wait_until_healthy()
        assert "channel_binding=require" in cluster.url() and cluster.query("SELECT 1") == [(1,)]
        for member in tomllib.loads(settings.read_text())["member"]:
            check_metrics(cluster, member)
        labels = [target["labels"] for target in json.loads(cluster.run("targets").stdout)]
        schemes = {(each["role"], each.get("__scheme__")) for each in labels}
        assert schemes == {("node", None), ("gateway", "https"), ("controller", "https")}
    finally:
        cluster.down()


def test_metrics_need_a_certificate_from_another_machine(tmp_path):
    assert run_script(__file__, tmp_path) == 0


if __name__ == "__main__":
    run_scenario(ask_from_another_address)
