"""`status --check` goes by what it finds at the members themselves."""

import os
import shutil
import signal
import subprocess

import psycopg
import pytest
from test_moved_etcd import site_etcd

from analysts import add_analyst
from harness import Cluster, free_port, site_certificate, wait_until
from needs import needs
from small_table import fill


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


def test_what_stops_analysts_fails_the_check(make_cluster):
    cluster = fill(make_cluster(nodes=3, disks=1))
    ana = add_analyst(cluster, "ana", "visits")
    cluster.wait_until_healthy()
    cluster.run("status", "--check")
    with cluster.connect() as session:
        for fault, mend, cause in [
            (
                "ALTER DATABASE shellcube CONNECTION LIMIT 0",
                "ALTER DATABASE shellcube CONNECTION LIMIT -1",
                "analysts can't query gateway-0, since all its connections are taken",
            ),
            (
                "REVOKE CONNECT ON DATABASE shellcube FROM PUBLIC",
                "GRANT CONNECT ON DATABASE shellcube TO PUBLIC",
                "nobody has the right to connect",
            ),
        ]:
            session.execute(fault)
            with pytest.raises(psycopg.OperationalError):
                ana()
            assert cause in cluster.refusal("status", "--check")
            session.execute(mend)
    cluster.run("status", "--check")

    (cluster.paths("gateway-0")[0] / "coordinator.sock").unlink()
    with ana() as session, pytest.raises(psycopg.OperationalError):
        session.execute("SELECT count(*) FROM visits")
    assert "analysts can't query gateway-0" in cluster.refusal("status", "--check")


def test_a_sites_own_etcd_that_is_full_is_named(make_cluster, tmp_path, monkeypatch):
    cluster, port = make_cluster(start=False), free_port()
    address = f"127.{os.getpid() // 256 % 250 + 1}.{os.getpid() % 256}.13"
    (tmp_path / "hosts").write_text(f"{address} listen={address}\n" * 3)
    authority, _ = site_certificate(tmp_path)
    etcd = ["--etcd", f"https://127.0.0.1:{port}", "--etcd-authority", authority]
    cluster.run("init", tmp_path / "hosts", *etcd)
    trusted = cluster.folder / "credentials/control-authority.crt"
    monkeypatch.setenv("ETCD_QUOTA_BACKEND_BYTES", str(4 << 20))
    with site_etcd(tmp_path, "small", port, trusted) as etcdctl:
        cluster.run("start", "--host", address)
        cluster.wait_until_healthy()
        cluster.run("status", "--check")
        with pytest.raises(subprocess.CalledProcessError):
            for _ in range(100):
                etcdctl("put", "other/key", value=b"x" * 1_000_000)
        wait_until(lambda: b"NOSPACE" in etcdctl("alarm", "list"))
        assert "the catalog is out of space" in cluster.refusal("status", "--check")
        printed = cluster.run("status").stdout
        assert "out of space" in printed and "quorum" not in printed


def test_settings_for_another_database_fail_no_check(make_cluster, tmp_path):
    cluster = make_cluster(nodes=3, disks=1)
    cluster.wait_until_healthy()
    authority, _ = site_certificate(tmp_path)
    settings = {"PGSSLROOTCERT": str(authority), "PGSERVICE": "other", "PGREQUIREAUTH": "gss"}
    cluster.run("status", "--check", env=os.environ | settings)
