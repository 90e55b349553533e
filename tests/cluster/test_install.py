"""An installation runs from anywhere, as root or not, on one host or several."""

import os
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import BIN, ROOT, Cluster
from small_table import TOTALS, fill, totals

NOBODY = 65534
ELSEWHERE = "SELECT (timestamptz '2026-07-01 12:00Z' AT TIME ZONE 'Asia/Tokyo')::text"


@pytest.fixture(scope="module")
def prefix():
    """Installed, and then moved into a folder that only its owner can enter."""
    with tempfile.TemporaryDirectory(prefix="shellcube-test-") as top:
        first, moved = Path(top) / "first", Path(top) / "moved here"
        command = [sys.executable, ROOT / "packaging/bundle.py", "install", BIN.parent, first]
        subprocess.run(command, check=True)
        yield first.rename(moved)


def files_mapped_by(pid):
    return set(re.findall(r" (/.*)", Path(f"/proc/{pid}/maps").read_text()))


def test_it_needs_nothing_from_the_checkout(prefix, make_cluster):
    cluster = make_cluster(start=False)
    # Longer than the path of a Unix socket may be.
    cluster.folder = cluster.folder.with_name("long 'name' " * 12)
    cluster.program = prefix / "bin/shellcube"
    cluster.up("--nodes", 3)
    assert fill(cluster).query(TOTALS) == totals()
    assert cluster.run("sql", "-Atc", ELSEWHERE).stdout == "2026-07-01 21:00:00\n"

    with cluster.connect() as connection:
        connection.execute("DO $$ BEGIN END $$; SET client_encoding = LATIN2; RESET ALL")
        backend = connection.info.backend_pid
        assert "Uid:\t0" not in Path(f"/proc/{backend}/status").read_text()
        pids = [backend, *map(cluster.pid, ("node-0", "gateway-0", "controller-0", "catalog-0"))]
        mapped = set().union(*map(files_mapped_by, pids))
    outside = (str(ROOT), str(BIN.parent), str(Path(sys.prefix).resolve()))
    assert [path for path in mapped if path.startswith(outside)] == []
    folders = cluster.query("SELECT setting FROM pg_config WHERE name IN ('SHAREDIR', 'PKGLIBDIR')")
    assert sorted(folders) == [(f"{prefix}/lib/shellcube/{name}",) for name in ("lib", "share")]
    # So that nothing can fall back on the environment, which still exists here.
    left = re.compile(re.escape(os.fsencode(Path(sys.prefix).resolve())) + rb"/[/\w.-]*\0")
    for name in ("bin/postgres", "bin/initdb", "bin/psql", "lib/libcrypto.so.3"):
        assert left.findall((prefix / "lib/shellcube" / name).read_bytes()) == [], name


@pytest.mark.skipif(os.geteuid() != 0, reason="every other test already runs as an ordinary user")
def test_an_ordinary_user_can_run_it(prefix, make_cluster):
    class Unprivileged(Cluster):
        def run(self, *arguments, **options):
            account = {"user": NOBODY, "group": NOBODY, "extra_groups": [], "cwd": "/"}
            return super().run(*arguments, env={}, **account, **options)

    home = make_cluster(start=False).folder.parent
    shutil.chown(home, NOBODY)
    prefix.parent.chmod(0o755)
    cluster = Unprivileged(home / "cluster", prefix / "bin/shellcube")
    cluster.up("--nodes", 3)
    assert fill(cluster).query(TOTALS) == totals()


def test_hosts_start_from_their_own_copies_of_one_folder(prefix, make_cluster):
    # Each loopback address stands for a machine.
    network = f"127.{os.getpid() // 256 % 250 + 1}.{os.getpid() % 256}"
    addresses = [f"{network}.{number}" for number in range(1, 6)]
    hosts = [make_cluster(start=False) for _ in addresses]
    listing = hosts[0].folder.with_name("hosts")
    listing.write_text("".join(f"{address} listen={address}\n" for address in addresses[:4]))
    hosts[0].run("init", listing, "--first-port", 7700, "--sql-port", 7699)
    for host in hosts[1:4]:
        shutil.copytree(hosts[0].folder, host.folder)
    assert "shellcube start" in hosts[0].refusal("up")

    def start(host, address):
        host.program = prefix / "bin/shellcube"
        host.run("start", "--host", address, "--data", host.folder.with_name("disk"))

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(start, hosts[:4], addresses))
    assert [node["pid"] is not None for node in hosts[1].status()["nodes"]] == [0, 1, 0, 0]
    assert fill(hosts[1]).query(TOTALS) == totals()
    assert any(hosts[2].folder.with_name("disk").glob("node-2/disk-1/*"))

    listing.write_text(f"{addresses[4]} listen={addresses[4]}\n")
    hosts[0].run("node add", "--hosts", listing, "--first-port", 7700)
    assert "older than node-4" in hosts[1].refusal("node add", "--hosts", listing)
    local = shutil.ignore_patterns("data", "run", "logs")
    shutil.copytree(hosts[0].folder, hosts[4].folder, ignore=local)
    start(hosts[4], addresses[4])
    hosts[0].wait_until_healthy()
    assert hosts[0].query(TOTALS) == totals()
