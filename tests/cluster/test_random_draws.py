"""random() is drawn as often as for an ordinary table. Chance fails none of these in 10^9 runs."""

import pytest

from twin_tables import PEOPLE, add_twins, alike

SAMPLE = "SELECT id FROM visits GROUP BY 1 HAVING random() < 0.5"
PAIRS = "visits a {} visits b ON b.id = a.id AND random() < 0.5"
REPLICATES = "SELECT count(DISTINCT n) > 10 FROM generate_series(1, 20) g, LATERAL ({}) s"
HOLDING = [
    # A WITH query is drawn once.
    f"""WITH split AS MATERIALIZED (SELECT id, floor(random() * 10) AS fold FROM visits GROUP BY 1)
        SELECT bool_and(n = {PEOPLE}) FROM (
          SELECT sum((SELECT count(*) FROM split WHERE fold = f % 10)) AS n
          FROM generate_series(0, 99) f GROUP BY f / 10) s""",
    f"""WITH sample AS ({SAMPLE}) SELECT count(DISTINCT n) = 1 FROM generate_series(1, 20) g,
        LATERAL (SELECT sum(id) AS n FROM sample WHERE id > -g) s""",
    f"""WITH RECURSIVE sample AS ({SAMPLE}), r (g, n) AS (
          SELECT 1, NULL::numeric UNION ALL
          SELECT g + 1, (SELECT sum(id) FROM sample WHERE id > -g) FROM r WHERE g < 20)
        SELECT count(DISTINCT n) = 1 FROM r""",
    # What runs again is drawn again.
    REPLICATES.format("SELECT g AS r, sum(id) AS n FROM visits WHERE random() < 0.1")
    + " WHERE r > 0",
    REPLICATES.format("SELECT sum(id) AS n FROM visits WHERE random() < 0.1 HAVING g > 0"),
    """SELECT count(DISTINCT (SELECT sum(id) + 0 * g FROM visits WHERE random() < 0.1)) > 10
       FROM generate_series(1, 20) g""",
    REPLICATES.format("SELECT g AS r, count(*) + random() AS n FROM visits") + " WHERE r > 0",
    REPLICATES.format(
        "SELECT sum(id) AS n FROM (SELECT id, g FROM visits GROUP BY id HAVING random() < 0.5) h"
    ),
    """SELECT count(DISTINCT id) > 1900 FROM generate_series(1, 50) g,
       LATERAL (SELECT id FROM visits GROUP BY id HAVING random() < 0.5 AND g > 0) s""",
    # A join's condition is drawn for each of its own pairs.
    f"SELECT count(DISTINCT (b.id, b.days)) > 9000 FROM {PAIRS.format('LEFT JOIN')}",
    f"SELECT count(DISTINCT (a.id, a.days)) > 9000 FROM {PAIRS.format('RIGHT JOIN')}",
    f"""SELECT bool_and(n % 5 = 0) FROM (SELECT count(*) AS n FROM {PAIRS.format("JOIN")}
        JOIN visits c ON c.id = a.id GROUP BY a.id) s""",
    # Two calls are independent, whatever is computed below them.
    """SELECT bool_or(arm > 0.5) FROM (
         SELECT array_agg(code) AS codes, random() AS lot, random() AS arm FROM visits GROUP BY id
       ) people WHERE cardinality(codes) > 1 AND lot < 0.5""",
]


@pytest.fixture(scope="module")
def facts(make_module_cluster):
    return add_twins(make_module_cluster(nodes=3, disks=1))


@pytest.mark.parametrize("sql", HOLDING, ids=range(len(HOLDING)))
def test_what_holds_of_an_ordinary_table_holds(facts, sql):
    assert alike(facts, lambda session: session.execute(sql).fetchall()) == [(True,)]


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT count(*) FROM visits WHERE random() < 0.5",
        f"SELECT count(*) FROM {PAIRS.format('JOIN')}",
        f"WITH sample AS ({SAMPLE}) SELECT count(*) FROM visits JOIN sample USING (id)",
    ],
)
def test_a_sample_that_is_drawn_once_stays_on_the_nodes(facts, sql):
    with facts.connect() as session:
        session.execute("SET shellcube.max_streamed_rows = 0")
        assert session.execute(sql).fetchone()[0] > 0
