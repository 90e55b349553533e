"""A mistake in a site's file lies in wait for the gateway's next start."""

import psycopg
import pytest

from analysts import add_analyst
from harness import wait_until
from small_table import TOTALS, fill, totals


@pytest.mark.parametrize("mistake", ["wrok = 1", "shared_buffers = 256mb"])
def test_a_gateway_starts_with_what_postgres_last_accepted(make_cluster, mistake):
    def write(name, text, verdict):
        (staged := cluster.folder / name).write_text(text)
        staged.rename(site / name)
        copy = cluster.paths("gateway-0")[0] / f"site/{name}.{verdict}"
        wait_until(lambda: copy.exists() and copy.read_text() == text)

    cluster = make_cluster(nodes=3, disks=1)
    ana, bob = add_analyst(cluster, "ana"), add_analyst(cluster, "bob")
    (site := cluster.folder / "site").mkdir()
    write("pg_hba.conf", "host all bob all reject", "accepted")
    write("pg_hba.conf", "host all bob all rejectt", "refused")
    write("postgresql.conf", "shared_buffers = 130MB", "accepted")
    write("postgresql.conf", mistake, "refused")
    cluster.kill("gateway-0")
    cluster.up()
    ana().close()
    with pytest.raises(psycopg.OperationalError, match="rejects"):
        bob()
    wait_until(lambda: str(cluster.status()["problems"]).count("file site/") == 2)


@pytest.mark.parametrize(
    "mistake", ["ssl_ciphers = 'HIHG'", "shared_preload_libraries = 'pg_stat_statements,'"]
)
def test_a_gateway_goes_back_from_settings_that_fail_only_at_a_start(make_cluster, mistake):
    cluster = make_cluster(nodes=3, disks=1)
    (site := cluster.folder / "site").mkdir()
    (site / "postgresql.conf").write_text(mistake)
    accepted = cluster.paths("gateway-0")[0] / "site/postgresql.conf.accepted"
    wait_until(lambda: accepted.exists() and mistake in accepted.read_text())
    for _ in range(2):
        cluster.kill("gateway-0")
        cluster.up()
        assert cluster.query("SELECT shellcube.epoch()") == [(0,)]
        wait_until(lambda: "file site/postgresql.conf" in str(cluster.status()["problems"]))


def test_a_sites_libraries_are_loaded_beside_the_extension(make_cluster):
    cluster = fill(make_cluster(nodes=3, disks=1))
    (site := cluster.folder / "site").mkdir()
    for listed in "pg_stat_statements", "shellcube,pg_stat_statements", "":
        (site / "postgresql.conf").write_text(f"shared_preload_libraries = '{listed}'")
        cluster.restart("gateway-0")
        assert cluster.query(TOTALS) == totals()
        own = cluster.query("SELECT FROM pg_settings WHERE name = 'pg_stat_statements.max'")
        assert bool(own) == bool(listed)
        cluster.wait_until_healthy()
