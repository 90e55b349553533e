"""`status --check` goes by what it finds at the members themselves."""

import os
import shutil
import signal
import subprocess

from harness import Cluster
from needs import needs


def test_a_gateway_whose_postgres_takes_no_connections_is_not_serving(make_cluster):
    cluster = make_cluster(nodes=3, disks=1)
    cluster.wait_until_healthy()
    record = cluster.paths("gateway-0")[0] / "postgres/postmaster.pid"
    postmaster = int(record.read_text().split()[0])
    os.kill(postmaster, signal.SIGSTOP)
    try:
        assert "no gateway is serving" in cluster.refusal("status", "--check")
    finally:
        os.kill(postmaster, signal.SIGCONT)
    cluster.wait_until_healthy()


@needs(shutil.which("faketime"), "faketime")
def test_certificates_that_were_renewed_only_on_the_master_copy_are_named(make_cluster, tmp_path):
    cluster = make_cluster(nodes=3, disks=1)
    cluster.wait_until_healthy()
    subprocess.run(["faketime", "-f", "-700d", *cluster.command("renew")], check=True)
    master = Cluster(tmp_path)
    shutil.copy(cluster.folder / "cluster.toml", tmp_path)
    shutil.copytree(cluster.folder / "credentials", tmp_path / "credentials")
    master.run("renew")
    assert any("about to expire" in str(problem) for problem in master.status()["problems"])
