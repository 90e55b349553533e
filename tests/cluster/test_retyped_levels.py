"""A policy outlives its table. If the next one's level has another type, it shows no other rows."""

import psycopg
import pytest

from analysts import add_analyst
from backed_up import drop
from harness import BIN, LAST
from needs import needs_last


def make(cluster, table, kind, *members):
    head = f'table = "{table}"\nentity = "id bigint"\nmeasures = ["n integer"]\n'
    cluster.create(f'{head}[dimensions]\nd = ["d {kind}"]\n')
    path = cluster.folder / "facts.csv"
    path.write_text("id,d,n\n" + "".join(f"{i},{one},1\n" for i, one in enumerate(members)))
    cluster.load(table, "one", path)


@pytest.mark.parametrize(
    ("table", "before", "shown", "after", "members"),
    [
        ("control", "integer", "1", "bigint", ["1", "2"]),
        ("days", "integer", "20260101", "date", ["2026-01-01", "2026-01-02"]),
        ("years", "integer", "2026", "date", ["2026-01-01", "1975-07-20"]),
        ("numbers", "date", "2020-01-01", "integer", ["20200101", "18262"]),
    ],
)
def test_it_shows_what_was_meant_or_refuses(shared_cluster, table, before, shown, after, members):
    cluster = shared_cluster
    make(cluster, table, before, shown)
    analyst = add_analyst(cluster, f"reads_{table}", table)
    whose = "--user", f"reads_{table}", "--table", table
    cluster.run("policy add", "some", *whose, "--where", f"d={shown}")
    drop(cluster, table)
    make(cluster, table, after, *members)
    cluster.run("grant", *whose)
    with analyst() as session:
        if table == "control":
            assert session.execute(f"SELECT d::text FROM {table}").fetchall() == [(members[0],)]
        else:
            with pytest.raises(psycopg.errors.InsufficientPrivilege, match="policy"):
                session.execute(f"SELECT d::text FROM {table}")


@needs_last
def test_a_policy_of_the_last_release_refuses_too(make_cluster):
    cluster = make_cluster(start=False)
    cluster.program = LAST / "bin/shellcube"
    cluster.up("--nodes", 3, "--disks", 1)
    make(cluster, "years", "integer", "2026", "2025")
    analyst = add_analyst(cluster, "ana", "years")
    whose = "--user", "ana", "--table", "years"
    cluster.run("policy add", "some", *whose, "--where", "d=2026")
    cluster.down()
    cluster.program = BIN / "shellcube"
    cluster.up()
    with analyst() as session:
        assert session.execute("SELECT d FROM years").fetchall() == [(2026,)]
    drop(cluster, "years")
    make(cluster, "years", "date", "1975-07-20")
    cluster.run("grant", *whose)
    with analyst() as session, pytest.raises(psycopg.errors.InsufficientPrivilege, match="policy"):
        session.execute("SELECT d FROM years")
