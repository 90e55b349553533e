"""The site's settings reach the gateways that have no file of their own."""

import shutil

import psycopg
import pytest

from analysts import add_analyst, add_table
from harness import Cluster, wait_until

CAP = "SHOW shellcube.max_extract_rows"


def test_a_gateway_without_site_files_follows_the_one_that_has_them(make_cluster):
    cluster = make_cluster(nodes=3, disks=1, gateways=2)
    add_table(cluster, "study")
    ana, bo = (add_analyst(cluster, name, "study") for name in ("ana", "bo"))
    uncapped = cluster.query(CAP)
    cluster.run("down", "--name", "gateway-1")
    cluster.wipe("gateway-1")
    site = cluster.folder / "site"
    site.mkdir()
    (site / "postgresql.conf").write_text("shellcube.max_extract_rows = 1\n")
    (site / "pg_hba.conf").write_text("host all bo all reject\n")
    record = cluster.paths("gateway-0")[0] / "site"
    wait_until(lambda: all(is_shared(record / file.name) for file in site.iterdir()))

    # Another host's folder, which has no site/.
    other = Cluster(cluster.folder / "other")
    other.folder.mkdir()
    shutil.copy(cluster.folder / "cluster.toml", other.folder)
    shutil.copytree(cluster.folder / "credentials", other.folder / "credentials")
    try:
        other.run("start", "--name", "gateway-1")
        with (
            ana(1) as session,
            pytest.raises(psycopg.errors.ProgramLimitExceeded),
            session.cursor().copy("COPY (TABLE study) TO STDOUT") as copy,
        ):
            list(copy.rows())
        with pytest.raises(psycopg.OperationalError, match="pg_hba.conf rejects"):
            bo(1)

        (site / "postgresql.conf").write_text("wrok = 1\n")
        wait_until(lambda: cluster.run("status", "--check", check=False).returncode != 0)
        assert cluster.query(CAP, gateway=1) == [("1",)]
        (site / "postgresql.conf").write_text("shellcube.max_extract_rows = 5\n")
        wait_until(lambda: cluster.query(CAP, gateway=1) == [("5",)])

        # A rebuilt gateway has seen no removal.
        cluster.run("down", "--name", "gateway-0")
        cluster.wipe("gateway-0")
        shutil.rmtree(site)
        cluster.start("gateway-0")
        assert cluster.query(CAP) == [("5",)]

        site.mkdir()
        (site / "postgresql.conf").write_text("shellcube.max_extract_rows = 7\n")
        wait_until(lambda: cluster.query(CAP, gateway=1) == [("7",)])
        (site / "postgresql.conf").unlink()
        for gateway in 0, 1:
            wait_until(lambda gateway=gateway: cluster.query(CAP, gateway=gateway) == uncapped)
    finally:
        other.run("down", "--name", "gateway-1")


def is_shared(copy):
    record = copy.with_name(copy.name + ".shared")
    return record.exists() and record.read_text() != ""
