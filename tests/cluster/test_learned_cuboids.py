"""Cuboids that are learned from queries give what scans do, whatever happens to the table."""

import contextlib
import datetime
import random
import time

import pytest

from harness import BIN, wait_until
from needs import RELEASED, needs_released
from points import point

SCHEMA = """
table = "visits"
entity = "person bigint"
measures = ["cost numeric(12,2)", "reading double precision"{measure}]
{overrides}
[dimensions]
time = ["year integer", "month date", "day date"]
place = ["region text", "site text"]
sex = ["sex text"]
payer = ["payer text"]
drug = ["class text", "drug text"]
noise = ["noise bigint"]
"""
SUMS = ["count(*)", "sum(cost)", "avg(reading)", "count(cost)"]
OTHERS = ["min(cost)", "max(reading)", "count(DISTINCT person)"]


def schema(measure="", overrides=""):
    return SCHEMA.format(measure=measure, overrides=overrides)


def write_batch(cluster, batch, rows, more_columns=()):
    draw = random.Random(batch).randrange
    lines = [
        ",".join(
            [
                "person,cost,reading,year,month,day,region,site,sex,payer,class,drug,noise",
                *more_columns,
            ]
        )
    ]
    for _ in range(rows):
        person, site, drug = draw(2000), draw(9), draw(12)
        day = datetime.date(2020, 1, 1) + datetime.timedelta(draw(1400))
        cost = f"{draw(900)}.{draw(100)}" if draw(5) else ""
        values = [person, cost, draw(10**6) / 7, day.year, day.replace(day=1), day]
        values += [f"r{site % 3}", f"s{site}", "FM"[person % 2], f"p{min(draw(30), 3)}"]
        values += [f"k{drug % 4}", f"d{drug}", draw(2**60), *(draw(9) for _ in more_columns)]
        lines.append(",".join(map(str, values)))
    path = cluster.folder / f"{batch}.csv"
    path.write_text("\n".join(lines))
    return path


def load(cluster, batch, rows, more_columns=()):
    cluster.load("visits", batch, write_batch(cluster, batch, rows, more_columns))


def questions(seed, count=120):
    chance = random.Random(seed)
    for _ in range(count):
        first = datetime.date(2020, 1, 1) + datetime.timedelta(chance.randrange(500))
        period = chance.choice(
            [
                f"year >= {2020 + chance.randrange(4)}",
                f"day BETWEEN '{first}' AND '{first + datetime.timedelta(800)}'",
            ]
        )
        other = chance.choice([f"payer <> 'p{chance.randrange(3)}'", "sex = 'F'", "true"])
        keys = chance.choice(["region, class", "ROLLUP (site, sex)", "drug"])
        aggregates = ", ".join(chance.sample(SUMS, 2) + chance.sample(OTHERS, chance.randrange(2)))
        shown = keys.removeprefix("ROLLUP (").removesuffix(")")
        yield f"SELECT {shown}, {aggregates} FROM visits WHERE {period} AND {other} GROUP BY {keys}"


def check(cluster, seed, gateway=0):
    """Compares the two paths, and returns how many answers learned cuboids took part in."""
    with cluster.connect(gateway) as cubes, cluster.connect(gateway) as scans:
        cubes.execute("SET shellcube.result_cache = off")
        scans.execute("SET shellcube.result_cache = off; SET shellcube.use_cubes = off")

        def hits():
            return cubes.execute("SELECT coalesce(sum(hits), 0) FROM shellcube.cuboids").fetchone()[
                0
            ]

        before = hits()
        for sql in questions(seed):
            found, expected = (sorted(one.execute(sql), key=repr) for one in (cubes, scans))
            assert found == expected, sql
        return hits() - before


@contextlib.contextmanager
def without_controllers(cluster):
    """Cuboids then lag until `optimize` gives them their batches."""
    names = [member["name"] for member in cluster.status()["controllers"]]
    cluster.run("down", "--name", *names)
    yield
    cluster.start(*names)


def check_once_caught_up(cluster, seed):
    wait_until(lambda: cluster.status()["cuboids_behind"] == 0, what="the cuboids")
    return check(cluster, seed)


def check_until_caught_up(cluster, seed, *batch):
    """Loads the batch, and checks while the cuboids lack it, while they gain it, and afterwards."""
    with without_controllers(cluster):
        load(cluster, *batch)
        suited = sum("DISTINCT" not in sql for sql in questions(seed))
        assert check(cluster, seed) > 0.6 * suited > 50
    assert check(cluster, seed) > 0.6 * suited
    return check_once_caught_up(cluster, seed)


def ids(cluster):
    return {row[0] for row in cluster.query("SELECT id FROM shellcube.cuboids")}


def optimize(cluster):
    return cluster.run("optimize", "--table", "visits")


def filled(cluster):
    cluster.create(schema())
    load(cluster, "first", 60_000)
    return cluster


@pytest.fixture(scope="module")
def learned(make_module_cluster):
    """The queries went to one gateway, which has restarted since. The tests use the other."""
    cluster = filled(make_module_cluster(gateways=2))
    assert "has 0 learned cuboids" in optimize(cluster).stdout
    assert check(cluster, "training", gateway=1) == 0
    cluster.down()
    cluster.up()
    epoch = cluster.status()["epoch"]
    optimize(cluster)
    assert cluster.status()["epoch"] == epoch
    return cluster


def test_they_answer_other_queries_of_the_same_forms(learned):
    assert check(learned, 1) > 50
    sizes = learned.query("SELECT min(cells), min(bytes) FROM shellcube.cuboids")[0]
    assert min(sizes) > 0
    with learned.connect() as connection:
        plans = [
            str(connection.execute("EXPLAIN ANALYZE " + sql).fetchall()) for sql in questions(2)
        ]
    assert any("Path: cube" in plan for plan in plans)
    assert any("Cubes Helped: true" in plan for plan in plans)


def test_the_view_hides_columns_that_a_user_may_not_read(learned):
    learned.run("user add", "ana", "--password-stdin", input="long enough password")
    learned.run("grant", "--user", "ana", "--table", "visits", "--columns", "sex")
    with learned.connect(user="ana", password="long enough password") as ana:
        seen = ana.execute("SELECT levels, aggregates FROM shellcube.cuboids").fetchall()
    assert set(seen) <= {("sex", "count(*)")}


def test_batches_columns_and_layouts_keep_them(learned):
    before = ids(learned)
    assert check_until_caught_up(learned, 3, "second", 9000) > 50
    path = learned.folder / "altered.toml"
    path.write_text(schema(', "extra integer"', 'fragment_by = ["drug"]'))
    learned.run("alter", path)
    assert check_until_caught_up(learned, 4, "third", 500, ["extra"]) > 50
    assert ids(learned) == before


def test_erasures_reach_them_and_optimize_brings_back_extremes(learned):
    before = ids(learned)
    learned.run("withdraw", "--table", "visits", "--allow-unknown", *range(0, 2000, 9))
    learned.run("retract", "--table", "visits", "--batch", "second")
    assert ids(learned) == before
    extremes = "SELECT count(*) FROM shellcube.cuboids WHERE aggregates LIKE '%min(%'"
    assert learned.query(extremes) == [(0,)]
    assert check(learned, 5) > 30  # Only cuboids of people may lag.
    assert check_once_caught_up(learned, 5) > 30
    optimize(learned)
    assert learned.query(extremes) != [(0,)]
    assert check(learned, 6) > 50


def test_a_backup_has_them_and_their_log(learned, make_cluster, tmp_path):
    learned.run("backup", "--to", tmp_path / "saved")
    other = make_cluster(nodes=3, disks=1)
    other.run("restore", "--from", tmp_path / "saved")
    assert ids(other) == ids(learned)
    logged = optimize(learned).stdout.rpartition(" for ")[2]
    assert logged != "0 requests in the log\n"
    assert optimize(other).stdout.endswith(logged)
    assert check(other, 7) > 50


def test_they_lose_only_the_columns_that_are_dropped(learned):
    listed = "SELECT id, levels, aggregates FROM shellcube.cuboids"
    before = learned.query(listed)
    path = learned.folder / "altered.toml"
    text = learned.run("schema", "--table", "visits").stdout
    path.write_text(text.replace(', "reading double precision"', "").replace(', "site text"', ""))
    learned.run("alter", path, "--drop", "reading", "--drop", "site")
    assert set() < ids(learned) == {one for one, levels, _ in before if "site" not in levels}
    assert all(name in str(before) for name in ("reading", "site"))
    sql = "SELECT drug, sum(cost) FROM visits WHERE year >= 2021 AND payer <> 'p1' GROUP BY 1"
    with learned.connect() as session:
        session.execute("SET shellcube.result_cache = off")
        hits = "SELECT sum(hits) FROM shellcube.cuboids"
        used, found = session.execute(hits).fetchone(), sorted(session.execute(sql))
        assert session.execute(hits).fetchone() > used
        session.execute("SET shellcube.use_cubes = off")
        assert sorted(session.execute(sql)) == found
    optimize(learned)  # The log of queries still names both columns.


def test_lost_files_stop_neither_a_query_nor_a_withdrawal(make_cluster):
    cluster = filled(make_cluster(nodes=3, disks=1))
    check(cluster, "training")
    optimize(cluster)
    cluster.down()
    lost = list(cluster.folder.glob("data/node-*/disk-0/files-v1/1-2-????-*"))
    assert lost
    for path in lost:
        path.unlink()
    cluster.up()
    assert check(cluster, 1) == 0
    cluster.run("withdraw", "--table", "visits", 5)
    optimize(cluster)
    assert check(cluster, 2) > 50


def test_a_batch_reaches_them_while_one_of_their_holders_is_dead(make_cluster):
    cluster = filled(make_cluster(nodes=5, disks=1))
    check(cluster, "training")
    optimize(cluster)
    held = cluster.folder.glob("data/node-*/disk-0/files-v1/1-2-1???-*")
    cluster.kill(min(path.parts[-4] for path in held))
    assert check_until_caught_up(cluster, 1, "night", 3000) > 50
    assert check(cluster, 2) > 50
    load(cluster, "beside the controllers", 2000)
    assert check_once_caught_up(cluster, 3) > 50


def test_the_controller_learns_by_itself(make_cluster, monkeypatch):
    monkeypatch.setenv("SHELLCUBE_LEARN_EVERY_S", "1")
    cluster = filled(make_cluster(nodes=3, disks=1))
    seeds = iter(range(1000))

    def logged(text):
        return sum(cluster.log(f"controller-{n}").count(text) for n in range(3))

    def choices():
        return logged("new cuboids of")

    # A round that committed during a load would waste what the load builds for the cuboids.
    with point("cuboids.before_commit") as committing, point("load.before_build") as building:
        wait_until(lambda: check(cluster, next(seeds)) or committing.all, what="a round")
        committing.hold_no_more()
        batch = write_batch(cluster, "meanwhile", 100)
        loading = cluster.spawn("load", "--table", "visits", "--batch", "meanwhile", batch)
        building.reached(loading.pid)
        committing.reached().go()
        wait_until(lambda: logged("new cuboids wait for"), what="the round to wait")
        assert not ids(cluster)
    log = loading.communicate(timeout=120)[1]
    assert loading.returncode == 0, log
    wait_until(lambda: check(cluster, next(seeds)) > 50, what="learned cuboids to be used")

    def is_content():
        before = choices()
        time.sleep(3)
        return choices() == before and not cluster.status()["changes"]

    # The budgets follow the table's size, even if the questions stay the same.
    wait_until(is_content)
    before = choices()
    load(cluster, "more", 10_000)
    wait_until(lambda: choices() > before, what="another choice")


@needs_released
def test_an_upgrade_keeps_them_and_their_log(make_cluster):
    cluster = make_cluster(start=False)
    cluster.program = RELEASED / "bin/shellcube"
    cluster.up("--nodes", 3, "--disks", 1)
    check(filled(cluster), "training")
    logged = optimize(cluster).stdout.rpartition(" for ")[2]
    before = ids(cluster)
    cluster.down()
    cluster.program = BIN / "shellcube"
    cluster.up()
    assert ids(cluster) == before
    assert optimize(cluster).stdout.endswith(logged)
    assert check_until_caught_up(cluster, 1, "night", 3000) > 50
    assert check(cluster, 2) > 50
