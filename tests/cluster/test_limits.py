"""Input just past a stated limit is refused with the limit and a remedy, and harms nothing."""

import duckdb
import pytest
from psycopg.errors import ProgramLimitExceeded

MOST_GROUPS = 10_000_000
SCHEMA = 'table = "t"\nentity = "id bigint"\nmeasures = ["m bigint"]\n[dimensions]\nd = ["d int"]'


@pytest.fixture(scope="module")
def loaded(make_module_cluster, tmp_path_factory):
    cluster, facts = make_module_cluster(nodes=3), tmp_path_factory.mktemp("facts") / "t.parquet"
    duckdb.sql(
        f"COPY (SELECT i AS id, i AS m, 0 AS d FROM range({MOST_GROUPS + 1}) r(i)) TO '{facts}'"
    )
    cluster.create(SCHEMA)
    cluster.load("t", "all", facts)
    return cluster


@pytest.fixture
def session(loaded):
    with loaded.connect() as connection:
        yield connection
        assert connection.execute("SELECT count(*) FROM t").fetchone() == (MOST_GROUPS + 1,)


@pytest.mark.parametrize("key", ["id", "m"])
def test_groups_in_a_result(session, key):
    with pytest.raises(ProgramLimitExceeded, match=f"more than {MOST_GROUPS} groups.*\nHINT"):
        session.execute(f"SELECT {key}, count(*) FROM t GROUP BY 1")


def test_values_in_a_list(session):
    def count_among(values):
        (text,) = duckdb.sql(f"SELECT string_agg(i << 40) FROM range({values}) r(i)").fetchone()
        return session.execute(
            "SELECT count(*) FROM t WHERE m = ANY(%s::bigint[])", [f"{{{text}}}"]
        )

    assert count_among(2_000_000).fetchone() == (1,)
    with pytest.raises(ProgramLimitExceeded, match="exceed 48 MiB.*\nHINT"):
        count_among(3_000_000)


def test_columns(loaded, tmp_path):
    def declare(columns):
        lines = [
            'table = "wide"',
            "[dimensions]",
            *(f'd{i} = ["c{i} text"]' for i in range(columns)),
        ]
        (tmp_path / "wide.toml").write_text("\n".join(lines))
        return tmp_path / "wide.toml"

    assert "the limit is 1500" in loaded.refusal("create", declare(1501))
    loaded.create(declare(1500))
    assert loaded.query("SELECT count(c1499) FROM wide") == [(0,)]
