"""A table was declared with the wrong type of id, dropped while empty, and declared again."""

import pytest
from psycopg import errors

from analysts import add_analyst

TABLE = 'table = "visits"\nentity = "pid {}"\n[dimensions]\nsex = ["sex text"]'


@pytest.mark.parametrize(
    ("dropped", "present", "column"),
    [
        ("text", "bigint", "text"),
        ("bigint", "text", "bigint"),
    ],
)
def test_a_dropped_table_shields_no_cohort(make_cluster, dropped, present, column):
    cluster = make_cluster(nodes=3, disks=1)
    cluster.create(TABLE.format(dropped))
    cluster.run("drop", "--table", "visits")
    cluster.create(TABLE.format(present))
    connect = add_analyst(cluster, "ana", "visits")
    cluster.run("group add", "team", "ana")
    with connect() as session:
        session.execute(f"CREATE TABLE cohort AS SELECT generate_series(1, 3)::{column} pid")
        with pytest.raises(errors.FeatureNotSupported, match=f"ids of visits are {present}"):
            session.execute("SELECT shellcube.share('cohort', 'team')")
        session.execute(f"ALTER TABLE cohort ALTER pid TYPE {present} USING pid::{present}")
        (said,) = session.execute("SELECT shellcube.share('cohort', 'team')").fetchone()
        assert "less any whose pid is withdrawn" in said
        cluster.run("withdraw", "--table", "visits", 2)
        left = session.execute("SELECT pid::int FROM team.cohort ORDER BY 1").fetchall()
        assert left == [(1,), (3,)]
