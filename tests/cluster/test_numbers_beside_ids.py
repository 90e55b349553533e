"""A withdrawal spares other people's shared rows, whatever other numbers they hold."""

import pytest

from analysts import add_analyst


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return make_module_cluster(nodes=3, disks=1)


@pytest.fixture(scope="module")
def ana(cluster):
    connect = add_analyst(cluster, "ana")
    cluster.run("group add", "team", "ana")
    with connect() as session:
        yield session


@pytest.mark.parametrize(
    ("name", "time"),
    [("control", "12:30:00"), ("minute", "12:07:00"), ("second", "12:30:07"), ("hour", "07:30")],
)
def test_a_withdrawal_takes_no_time_of_day_for_an_id(cluster, ana, name, time):
    ana.execute(
        f"""CREATE TABLE {name}s AS
            SELECT id, jsonb_build_object('id', id, 'at', '2020-01-01 {time}') AS of_{name}
            FROM generate_series(7, 9) id"""
    )
    ana.execute(f"SELECT shellcube.share('{name}s', 'team')")
    cluster.create(f'table = "t_{name}"\nentity = "of_{name} bigint"\n[dimensions]\nd = ["d text"]')
    cluster.run("withdraw", "--table", f"t_{name}", 7)
    assert ana.execute(f"SELECT id FROM team.{name}s ORDER BY 1").fetchall() == [(8,), (9,)]


@pytest.mark.xfail(strict=True, reason="nothing says which of an object's numbers are ids")
def test_a_withdrawal_takes_no_count_for_an_id(cluster, ana):
    ana.execute("""CREATE TABLE counts AS SELECT '{"id": 8, "visits": 7}'::jsonb AS counted""")
    ana.execute("SELECT shellcube.share('counts', 'team')")
    cluster.create('table = "t_count"\nentity = "counted bigint"\n[dimensions]\nd = ["d text"]')
    cluster.run("withdraw", "--table", "t_count", 7)
    assert ana.execute("SELECT count(*) FROM team.counts").fetchall() == [(1,)]
