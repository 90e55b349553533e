"""A row policy whose participants are millions, with a gap after each."""

import contextlib

import psycopg
import pytest
from test_crowded_hash_tables import node_ticks

from analysts import add_analyst
from drawn_tables import declare, draw

pytestmark = pytest.mark.quiet


def under_consent(make_cluster, memory_mib, step):
    cluster = make_cluster(nodes=3, disks=1, options=["--memory-mib", memory_mib, "--threads", 2])
    for table, rows, gap in ("consent", 4_000_000, step), ("visits", 1000, 1):
        declare(cluster, table, "id bigint", levels=["site integer"])
        draw(cluster, table, rows, f"{gap} * i AS id, 1 AS site")
    connect = add_analyst(cluster, "ana", "visits")
    cluster.run("policy add", "consented", "--user", "ana", "--participants-in", "consent")
    return cluster, connect


@pytest.fixture(scope="module")
def scattered(make_module_cluster):
    return under_consent(make_module_cluster, 256, step=2)


def test_small_nodes_answer_under_it(scattered):
    cluster, connect = scattered
    with connect() as session:
        assert session.execute("SELECT count(*) FROM visits").fetchall() == [(500,)]
        # These are all along the list, and at each place where it can be cut.
        ids = [n * 2**16 + near for n in range(1, 122) for near in (-2, -1, 0, 1, 2)]
        draw(cluster, "visits", 2 * len(ids), f"{ids}[1 + i // 2] AS id, 2 AS site", "spread")
        shown = [(one,) for one in ids if one % 2 == 0]
        for sql, expected in {
            "SELECT count(*), count(DISTINCT id) FROM v": [(2 * len(shown), len(shown))],
            "SELECT id FROM v": sorted(shown * 2),
            "SELECT id FROM v GROUP BY 1 ORDER BY count(*), 1 DESC LIMIT 2": shown[-2:],
            "SELECT count(*) FROM (SELECT FROM v GROUP BY id HAVING count(*) = 2) c": [
                (len(shown),)
            ],
            "SELECT count(*) FROM v a JOIN v b USING (id)": [(4 * len(shown),)],
        }.items():
            found = session.execute(
                f"WITH v AS NOT MATERIALIZED (SELECT * FROM visits WHERE site = 2) {sql}"
            )
            assert sorted(found) == expected, sql


def test_an_extract_under_it_is_whole_or_refused(scattered):
    cluster, connect = scattered
    declare(cluster, "labs", "id bigint", ["n bigint"], ["site integer"])
    draw(cluster, "labs", 6000, "i % 1500 * 5332 AS id, i AS n, 1 AS site")
    cluster.run("grant", "--user", "ana", "--table", "labs")
    with connect() as session, contextlib.suppress(psycopg.errors.OutOfMemory):
        session.execute("SET shellcube.piece_values = 100")  # So a slice takes several pieces.
        assert sorted(session.execute("SELECT n FROM labs")) == [(n,) for n in range(6000)]


@pytest.mark.xfail(
    strict=True, raises=psycopg.errors.OutOfMemory, reason="such a join needs the whole list"
)
def test_small_nodes_join_a_saved_cohort_under_it(scattered):
    with scattered[1]() as session:
        session.execute("CREATE TEMP TABLE mine AS SELECT generate_series(0::bigint, 299999) id")
        session.execute("ANALYZE mine")
        sql = "SELECT count(*) FILTER (WHERE site = 1) FROM mine LEFT JOIN visits USING (id)"
        assert session.execute(sql).fetchall() == [(500,)]


def test_the_smallest_nodes_answer_if_it_has_no_gaps(make_cluster):
    cluster, connect = under_consent(make_cluster, 128, step=1)
    before = node_ticks(cluster)
    with connect() as session:
        assert session.execute("SELECT count(*) FROM visits").fetchall() == [(1000,)]
    assert node_ticks(cluster) - before < 4000  # In crowded tables, listing them took 20,000.
