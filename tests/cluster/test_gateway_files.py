"""What a gateway keeps on its disk reaches no answer if damaged, and outlives no erasure."""

import contextlib
import os
import time
from pathlib import Path

import psycopg
import pytest

from analysts import add_analyst
from drawn_tables import declare, draw
from harness import wait_until
from query_facts import wait_for_clean_up


@pytest.fixture(scope="module")
def three(make_module_cluster):
    return make_module_cluster(3, disks=1, options=["--threads", 2, "--memory-mib", 512])


def images(cluster):
    return set(cluster.paths("gateway-0")[0].glob("dictionaries/table-*"))


def holds(file, label):
    with contextlib.suppress(FileNotFoundError):
        return label.encode() in file.read_bytes()


def holding(cluster, label):
    return [image for image in images(cluster) if holds(image, label)]


def flip(path, offset):
    with open(path, "r+b") as file:
        byte = os.pread(file.fileno(), 1, offset)[0]
        os.pwrite(file.fileno(), bytes([byte ^ 1]), offset)


def recovers(connection, sql, expected):
    """Statements may fail for a while, but none gives another answer."""

    def is_answered():
        try:
            assert connection.execute(sql).fetchall() == expected
        except psycopg.Error:
            return False
        return True

    wait_until(is_answered)


@pytest.mark.parametrize("damage", ["written", "silent", "deleted"])
def test_a_damaged_dictionary_is_made_again(three, damage):
    declare(three, damage, "id bigint", levels=["site text"])
    draw(three, damage, 4000, f"i AS id, '{damage}-' || i % 4 AS site")
    sql = f"SELECT site, count(*) FROM {damage} GROUP BY 1 ORDER BY 1"
    expected = [(f"{damage}-{n}", 1000) for n in range(4)]
    with three.connect() as earlier:
        assert earlier.execute(sql).fetchall() == expected
        [image] = wait_until(lambda: len(found := holding(three, f"{damage}-2")) == 1 and found)
        written = image.stat()
        if damage == "deleted":
            image.unlink()
        else:
            image.chmod(0o644)
            flip(image, image.read_bytes().index(f"{damage}-2".encode()))
        if damage == "silent":
            with contextlib.suppress(FileNotFoundError):
                os.utime(image, ns=(written.st_atime_ns, written.st_mtime_ns))
        recovers(earlier, sql, expected)
    with three.connect() as later:
        recovers(later, sql, expected)


@pytest.mark.parametrize("reader", ["backend", "coordinator"])
def test_a_dictionary_that_cant_be_read_ends_no_session(three, reader):
    """A mapped page gives the same signal after a cut as after a disk's error."""
    declare(three, reader, "id bigint", levels=["site text"])
    draw(three, reader, 5000, f"i AS id, '{reader}-' || i AS site")
    sql = f"SELECT count(*) FROM {reader} WHERE site = '{reader}-%d'"
    if reader == "coordinator":  # It looks up the labels of policies.
        connect = add_analyst(three, "narrowed", reader)
        where = ["--table", reader, "--where", f"site={reader}-1,{reader}-4000"]
        three.run("policy add", "two", "--user", "narrowed", *where)
    else:
        connect = three.connect
    with connect() as session, three.connect() as other:
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        session.execute(sql % 1 if reader == "backend" else "SELECT shellcube.epoch()")
        [image] = wait_until(lambda: len(found := holding(three, f"{reader}-2")) == 1 and found)
        image.chmod(0o644)
        os.truncate(image, 0)
        with pytest.raises(psycopg.errors.DataCorrupted):
            session.execute(sql % 4000 if reader == "backend" else f"SELECT count(*) FROM {reader}")
        session.execute("ROLLBACK")
        recovers(session, sql % 4000, [(1,)])
        assert other.execute("SELECT 1").fetchall() == [(1,)]


def test_no_label_of_a_large_dictionary_is_read_unchecked(three):
    declare(three, "large", "id bigint", levels=["site text"])
    draw(three, "large", 10_000, "i AS id, 'large-' || i || repeat('x', 4000) AS site")
    sql, expected = "SELECT site FROM large WHERE id = 7777", [("large-7777" + "x" * 4000,)]
    with three.connect() as session:
        assert session.execute(sql).fetchall() == expected
        [image] = wait_until(lambda: len(found := holding(three, "large-7777")) == 1 and found)
        written, at = image.stat(), image.read_bytes().index(b"large-7777")
        image.chmod(0o644)
        flip(image, at)
        with contextlib.suppress(FileNotFoundError):
            os.utime(image, ns=(written.st_atime_ns, written.st_mtime_ns))
        recovers(session, sql, expected)


def test_a_damaged_saved_cohort_is_read_again(three):
    declare(three, "visits", "id bigint", levels=["site integer"])
    draw(three, "visits", 50_000, "i AS id, (i % 3)::int AS site")
    sql = "SELECT count(*), sum(weight) FROM visits JOIN cohort USING (id)"
    expected = [(50_000, sum(i * 7919 % 100003 for i in range(50_000)))]
    with three.connect() as connection:
        connection.execute(
            """SET shellcube.result_cache = off;
               CREATE TABLE cohort AS SELECT g::bigint AS id, g * 7919 % 100003 AS weight
               FROM generate_series(0, 49999) g; ANALYZE cohort"""
        )
        assert connection.execute(sql).fetchall() == expected
        nameless = f"{three.paths('gateway-0')[0]}/"
        [kept] = [
            link
            for link in Path(f"/proc/{three.pid('gateway-0')}/fd").iterdir()
            if os.path.realpath(link).startswith(nameless) and "/#" in os.path.realpath(link)
        ]
        flip(kept, kept.stat().st_size * 3 // 4)
        three.restart("node-0", "node-1", "node-2")  # So that they fetch it again.
        recovers(connection, sql, expected)


def loaded_with(cluster, table, who):
    declare(cluster, table, "who text", levels=["diagnosis text"])
    draw(cluster, table, 300, f"if(i = 0, '{who}', 'p' || i) AS who, 'd' || i % 5 AS diagnosis")
    cluster.query(f"SELECT count(*) FROM {table}")
    assert holding(cluster, who)


def test_the_labels_that_an_interrupted_load_announced_go_with_a_withdrawal(three, tmp_path):
    loaded_with(three, "notes", "someone-who-left")
    more = tmp_path / "more.csv"
    more.write_text(
        "who,diagnosis\n" + "".join(f"q{i % 5000},e{i % 9}\n" for i in range(2_000_000))
    )
    before = images(three)
    with three.spawn("load", "--table", "notes", "--batch", "more", more) as loader:
        while loader.poll() is None and images(three) <= before:
            time.sleep(0.001)
        loader.kill()
    three.run("withdraw", "--table", "notes", "someone-who-left")
    wait_until(lambda: three.status()["purged"], timeout=120)
    wait_until(lambda: not holding(three, "someone-who-left"), timeout=10)


def test_an_idle_session_keeps_no_deleted_image_on_the_disk(three):
    loaded_with(three, "calls", "a-third-who-left")
    with three.connect() as idle:
        assert len(idle.execute("SELECT who FROM calls").fetchall()) == 300
        three.run("withdraw", "--table", "calls", "a-third-who-left")
        wait_until(lambda: three.status()["purged"], timeout=120)
        assert "/dictionaries/" not in Path(f"/proc/{idle.info.backend_pid}/maps").read_text()


def test_the_purge_waits_for_a_gateway_that_is_down(three):
    loaded_with(three, "letters", "another-who-left")

    def nodes_have_it():
        disks = [three.paths(f"node-{n}")[0] for n in range(3)]
        return any(holds(file, "another-who-left") for disk in disks for file in disk.glob("f*/*"))

    assert nodes_have_it()
    three.kill("gateway-0")
    three.run("withdraw", "--table", "letters", "another-who-left")
    wait_until(lambda: not nodes_have_it(), timeout=120)
    wait_for_clean_up(three, rounds=1)  # After which the nodes alone would allow it.
    assert holding(three, "another-who-left")
    assert not three.status()["purged"]
    three.start("gateway-0")
    wait_until(lambda: three.status()["purged"], timeout=120)
    assert not holding(three, "another-who-left")
