"""A mistake in a site's file lies in wait for the gateway's next start."""

import psycopg
import pytest

from analysts import add_analyst
from harness import wait_until


def test_a_gateway_starts_with_what_postgres_last_accepted(make_cluster):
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
    write("postgresql.conf", "wrok = 1", "refused")
    cluster.kill("gateway-0")
    cluster.up()
    ana().close()
    with pytest.raises(psycopg.OperationalError, match="rejects"):
        bob()
    wait_until(lambda: str(cluster.status()["problems"]).count("file site/") == 2)
