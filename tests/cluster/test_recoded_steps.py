"""A column that steps compute is taken neither for a join's mark nor for a stored level."""

import pytest

from twin_tables import add_twins, alike

BAND = " ".join(f"WHEN days BETWEEN {n} AND {n} THEN {n}" for n in range(2, 14))
NAME = " ".join(f"WHEN band <= {2 * n} THEN 'g{n}'" for n in range(8))
SIDE = f"""(SELECT id, CASE {NAME} END AS name, 1 AS has
    FROM (SELECT id, CASE {BAND} END AS band FROM visits WHERE code = '1x') s) b"""
KNOWN = "CASE WHEN code > '1x' THEN code END"
ROWS = [
    f"SELECT max({KNOWN}) c FROM visits GROUP BY id, days / 2",
    f"SELECT lag({KNOWN}) OVER (PARTITION BY id ORDER BY days) c FROM visits",
    f"SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY {KNOWN}) c FROM visits GROUP BY id",
]


@pytest.fixture(scope="module")
def facts(make_module_cluster):
    cluster = add_twins(make_module_cluster(nodes=3, disks=1))
    (path := cluster.folder / "mistake.csv").write_text("id,code,days\n1,2a,0\n")
    cluster.load("visits", "mistake", path)
    cluster.run("release create", "keeps_the_label")
    cluster.run("retract", "--table", "visits", "--batch", "mistake")
    with cluster.connect() as session:
        session.execute("""CREATE FUNCTION chapter(c text) RETURNS text IMMUTABLE
            LANGUAGE plpgsql AS 'BEGIN RETURN left(c, 1); END'""")
    return cluster


@pytest.mark.parametrize("kind", ["LEFT", "FULL"])
def test_a_row_whose_recoded_column_is_null_still_matches(facts, kind):
    sql = f"SELECT count(name), count(has) FROM visits {kind} JOIN {SIDE} USING (id)"
    alike(facts, lambda session: session.execute(sql).fetchall())


@pytest.mark.parametrize("rows", ROWS)
@pytest.mark.parametrize("key", ["chapter(c)", "CASE WHEN c LIKE '2%' AND id > 0 THEN 1 END"])
def test_a_filtered_level_keeps_its_labels(facts, rows, key):
    rows = rows.replace("SELECT", "SELECT id,")
    sql = f"SELECT {key}, count(*) FROM ({rows}) r GROUP BY 1 ORDER BY 1"
    alike(facts, lambda session: session.execute(sql).fetchall())
