"""A function that is volatile only by default doesn't keep the nodes from aggregating."""

import pytest

from twin_tables import add_twins, alike, outcome

SHARE = "SELECT pg_temp.pct(count(*) FILTER (WHERE days > 2), count(*)) FROM visits WHERE code = c"
CODES = "(VALUES ('1x'), ('2x')) v (c)"


@pytest.fixture(scope="module")
def facts(make_module_cluster):
    return add_twins(make_module_cluster(nodes=3, disks=1))


@pytest.mark.parametrize("mark", ["IMMUTABLE", ""])
@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT c, ({SHARE}) FROM {CODES}",
        f"SELECT * FROM {CODES}, LATERAL ({SHARE}) s",
        f"SELECT * FROM {CODES}, LATERAL ({SHARE} HAVING pg_temp.pct(count(*), 1) > 0) s",
    ],
)
def test_a_function_of_a_correlated_aggregate_streams_no_facts(facts, mark, sql):
    def steps(session):
        session.execute("SET shellcube.max_streamed_rows = 100")
        session.execute(
            f"CREATE FUNCTION pg_temp.pct(a bigint, b bigint) RETURNS numeric {mark} "
            "LANGUAGE sql AS 'SELECT round(100.0 * a / b, 1)'"
        )
        return outcome(session, sql)

    assert len(alike(facts, steps)) == 2
