"""`alter` renames, drops and widens columns, and old files still load."""

import random
import subprocess
from collections import Counter
from datetime import UTC, datetime
from decimal import Decimal

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from psycopg import IsolationLevel, errors
from test_lost_disks import CONTROLLERS

from analysts import add_analyst
from harness import wait_until

SCHEMA = """table = "{0}"
entity = "{0}_id integer"
measures = ["cost numeric(6,2)", "days integer"]
[dimensions]
place = ["region text", "clinic text", "room integer"]
sex = ["sex text"]
note = ["note text"]
"""


class Table:
    """A table, and the rows that it should hold."""

    def __init__(self, cluster, name):
        self.cluster, self.name, self.rows, self.id = cluster, name, [], f"{name}_id"
        cluster.create(SCHEMA.format(name))
        draw = random.Random(name).randrange
        rows = [
            {self.id: draw(900), "region": f"r{n % 3}", "clinic": f"secret-{name}-{n}"}
            | {"room": draw(4), "sex": "FM"[draw(2)], "note": [None, "r0", "r1"][draw(3)]}
            | {"cost": Decimal(draw(9999)) / 100, "days": draw(50)}
            for n in (draw(12) for _ in range(6000))
        ]
        self.load("first", rows)

    def run(self, command, *arguments):
        return self.cluster.run(command, "--table", self.name, *arguments)

    def refusal(self, command, *arguments):
        return self.cluster.refusal(command, "--table", self.name, *arguments)

    def write(self, name, rows, write=pq.write_table):
        path = self.cluster.folder.parent / self.name / name
        path.parent.mkdir(parents=True, exist_ok=True)
        write(pa.Table.from_pylist(rows), path)
        return path

    def load(self, batch, rows, *options):
        self.run("load", "--batch", batch, *options, self.write(batch, rows))
        self.rows = self.rows + rows

    def edited(self, edits):
        text = self.run("schema").stdout
        for old, new in edits.items():
            assert old in text
            text = text.replace(old, new)
        (path := self.cluster.folder.parent / "new.toml").write_text(text)
        return path

    def alter(self, edits, *options):
        """Twice, since a repeat must change nothing."""
        path = self.edited(edits)
        told = self.cluster.run("alter", *options, path)
        assert self.cluster.run("alter", path, *options).stdout.count("\n") == 1
        assert "mini-cubes" not in told.stderr
        return told.stdout

    def rename(self, old, new):
        assert f"renamed {old} to {new}" in self.alter(
            {f'"{old} ': f'"{new} '}, "--rename", f"{old}={new}"
        )
        self.rows = [{new if k == old else k: v for k, v in row.items()} for row in self.rows]

    def swap(self, one, other):
        for old, new in (one, "spare"), (other, one), ("spare", other):
            self.rename(old, new)

    def drop(self, column, text):
        assert f"dropped {column}" in self.alter({text: ""}, "--drop", column)
        self.rows = without(self.rows, column)

    def add(self, column):
        self.alter({"[dimensions]": f'[dimensions]\nnew_{column} = ["{column} text"]'})
        self.rows = [row | {column: None} for row in self.rows]

    def check(self, session, rows=None):
        rows = rows or self.rows
        found = session.execute(f"TABLE {self.name}", prepare=False)
        assert [column.name for column in found.description] == list(rows[0])
        assert Counter(found) == Counter(tuple(row.values()) for row in rows)
        for column in rows[0]:
            assert counts(session, self.name, column) == Counter(row[column] for row in rows)

    def check_on(self, cluster, gateway=0, rows=None, **options):
        with cluster.connect(gateway, **options) as session:
            self.check(session, rows)


def without(rows, *columns):
    return [{k: v for k, v in row.items() if k not in columns} for row in rows]


def counts(session, source, column):
    return dict(session.execute(f"SELECT {column}, count(*) FROM {source} GROUP BY 1").fetchall())


def await_purge(cluster):
    wait_until(lambda: cluster.status()["purged"], timeout=120)


def traces(cluster, text):
    command = ["grep", "-rlsF", "-D", "skip", text, cluster.folder / "data"]
    return subprocess.run(command, capture_output=True, check=False).stdout


def one_epoch(session):
    session.autocommit, session.isolation_level = False, IsolationLevel.REPEATABLE_READ
    return session


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return make_module_cluster(nodes=3, disks=1, gateways=2)


def test_rights_views_and_statements_follow_swapped_names(cluster):
    table = Table(cluster, "swapped")
    ana, bo = add_analyst(cluster, "ana"), add_analyst(cluster, "bo", "swapped")
    table.run("grant", "--user", "ana", "--columns", "region")
    table.run("policy add", "p", "--user", "bo", "--where", "region=r1")
    cluster.run("group add", "team", "bo")
    cluster.run("release create", "before")
    regions = Counter(row["region"] for row in table.rows)
    with ana() as own, bo() as limited, one_epoch(bo()) as old, cluster.connect() as reader:
        own.execute("CREATE VIEW mine AS SELECT region FROM swapped")
        limited.execute("CREATE VIEW ours AS SELECT region, sex FROM swapped")
        cluster.kill("gateway-1")
        limited.execute("SELECT shellcube.share('ours', 'team')")
        old.execute("TABLE shellcube.tables")  # It pins an epoch, and holds no table.
        reader.execute("PREPARE named AS SELECT count(region) FROM swapped; EXECUTE named")

        table.swap("region", "note")
        table.drop("sex", 'sex = ["sex text"]')
        table.add("sex")
        filled = sum(row["region"] is not None for row in table.rows)
        assert reader.execute("EXECUTE named").fetchall() == [(filled,)]
        assert counts(own, "swapped", "note") == counts(own, "mine", "region") == regions
        with pytest.raises(errors.InsufficientPrivilege):
            counts(own, "swapped", "region")
        for session in old, limited:
            assert counts(session, "swapped", "note") == {"r1": regions["r1"]}
    cluster.start("gateway-1")
    for gateway in 0, 1:
        table.check_on(cluster, gateway, options="-c shellcube.release=before")
        with bo(gateway) as limited:
            assert counts(limited, "team.ours", "region") == {"r1": regions["r1"]}
            for sql in "TABLE team.ours", "SELECT count(sex) FROM team.ours":
                with pytest.raises(errors.UndefinedColumn):
                    limited.execute(sql)
    told = cluster.refusal("alter", table.edited({'"note text", ': ""}), "--drop", "note")
    assert "policy p of user bo tests column 'note'" in told
    cluster.run("release drop", "before")


def test_a_dropped_column_is_purged_and_never_returns(cluster):
    table = Table(cluster, "dropped")
    connect = add_analyst(cluster, "cy")
    table.run("grant", "--user", "cy", "--columns", "clinic,sex")
    with connect() as session:
        session.execute("CREATE VIEW mine AS SELECT clinic, sex FROM dropped")
    assert traces(cluster, "secret-dropped")
    table.drop("clinic", '"clinic text", ')
    table.drop("days", ', "days integer"')
    table.add("clinic")
    table.check_on(cluster)
    table.load("second", [row | {"clinic": "new"} for row in table.rows[:50]])
    with connect() as session:
        with pytest.raises(errors.InsufficientPrivilege):
            counts(session, "dropped", "clinic")
        assert counts(session, "mine", "sex") == Counter(row["sex"] for row in table.rows)
        with pytest.raises(errors.UndefinedColumn):
            counts(session, "mine", "clinic")
    cluster.run("user remove", "cy")
    await_purge(cluster)
    assert not traces(cluster, "secret-dropped")
    table.check_on(cluster, 1)
    plan = cluster.query("EXPLAIN ANALYZE SELECT sex, sum(cost) FROM dropped GROUP BY 1")
    assert "Path: cube" in str(plan)


def test_marks_outlast_the_column_that_they_read(cluster):
    table = Table(cluster, "marked")
    cluster.kill(*CONTROLLERS)
    cluster.run("release create", "early")
    table.run("retract", "--where", "note IS NULL")
    released = table.rows = [row for row in table.rows if row["note"]]
    path = table.edited({'note = ["note text"]': ""})
    assert "kept for release early" in cluster.refusal("alter", path, "--drop", "note")
    cluster.run("release drop", "early")
    fix = released[0] | {"days": 99}
    table.rows = [r for r in released if any(r[key] != fix[key] for key in (table.id, "clinic"))]
    table.load("fix", [fix], "--replace-by", "clinic")
    cluster.run("release create", "late")
    released = without(table.rows, "note", "clinic")
    table.run("retract", "--where", "room = 1")
    table.rows = [row for row in table.rows if row["room"] != 1]
    table.drop("note", 'note = ["note text"]')
    table.drop("clinic", '"clinic text", ')
    table.check_on(cluster)
    cluster.start(*CONTROLLERS)
    await_purge(cluster)
    assert not traces(cluster, "secret-marked")
    table.check_on(cluster, 1)
    table.check_on(cluster, rows=released, options="-c shellcube.release=late")
    assert cluster.query("SELECT changed FROM shellcube.releases WHERE release = 'late'")[0][0]


def test_views_keep_their_types_when_columns_widen(cluster):
    table = Table(cluster, "wide")
    connect = add_analyst(cluster, "di", "wide")
    large = table.rows[0] | {table.id: 2**40, "room": 2**41, "cost": 10**9, "days": 2**42}
    assert "wide_id" in table.refusal("load", "--batch", "large", table.write("large", [large]))
    with connect() as own, one_epoch(connect()) as old:
        own.execute("""
            CREATE VIEW every AS TABLE wide;
            CREATE VIEW sums AS SELECT room, sum(days) AS days, max(cost) FROM every GROUP BY 1;
            CREATE VIEW dates AS SELECT sex, date '2020-01-01' + days AS day, wide_id FROM wide;
            CREATE VIEW total AS SELECT sum(days), max(days) FROM every;
            CREATE VIEW latest AS SELECT date '2020-01-01' + max FROM total;
            CREATE MATERIALIZED VIEW stored AS SELECT sum FROM total""")
        table.drop("note", 'note = ["note text"]')
        own.execute("CREATE TABLE whole AS SELECT wide FROM wide LIMIT 1")
        old.execute("TABLE shellcube.tables")  # It pins an epoch, and holds no table.
        before = table.rows
        assert "widened days to bigint" in table.alter({"integer": "bigint", "(6,": "(14,"})
        assert counts(own, "dates", "sex") == counts(own, "every", "sex")
        own.execute("REFRESH MATERIALIZED VIEW stored")
        assert own.execute("TABLE stored").fetchone() == (sum(row["days"] for row in table.rows),)
        assert own.execute("SELECT count((wide).days) FROM whole").fetchone() == (1,)
        table.load("large", without([large], "note"))
        table.check(old, before)
        table.check(own)
        for sql in (
            "TABLE sums",
            "TABLE latest",
            "TABLE dates",
            "SELECT max(day) FROM dates",
            "SELECT max(day) FROM dates JOIN wide USING (wide_id)",
            "SELECT max(d) FROM (SELECT min(day) OVER (PARTITION BY wide_id) d FROM dates) s",
        ):
            with pytest.raises(errors.NumericValueOutOfRange):
                own.execute(sql)
    table.check_on(cluster, 1)


def test_a_stored_row_on_a_dead_gateway_does_not_stop_its_readers(cluster):
    table = Table(cluster, "held")
    with cluster.connect(1) as session:
        session.execute("CREATE TABLE holder AS SELECT held FROM held LIMIT 1")
        session.execute("CREATE VIEW as_json AS SELECT to_jsonb(held) FROM held")
        stored = session.execute("SELECT held::text, (held).days FROM holder").fetchall()
    cluster.kill("gateway-1")
    table.alter({"days integer": "days bigint"})
    cluster.run("start", "--name", "gateway-1", "--wait", 0)
    wait_until(lambda: subprocess.run(["pg_isready", "-d", cluster.url(1)]).returncode == 0)
    table.load("large", [table.rows[0] | {"days": 2**40}])
    with cluster.connect(1) as session:
        table.check(session)
        assert session.execute("SELECT held::text, (held).days FROM holder").fetchall() == stored
        with pytest.raises(errors.NumericValueOutOfRange):
            session.execute("TABLE as_json")
    cluster.wait_until_healthy()


@pytest.mark.parametrize("write", [pq.write_table, pyarrow.csv.write_csv])
def test_old_files_load(cluster, write):
    table = Table(cluster, write.__name__)
    rows = [row | {"sex": "F", "room": 7} for row in table.rows[:40] if row["note"]]
    table.write("parted/sex=F/room=7/file", without(rows, "sex", "room"), write)
    old, parted = table.write("old", rows, write), cluster.folder.parent / table.name / "parted"
    table.run("load", "--batch", "parted", parted)
    table.rows += rows * 2
    table.rename("sex", "gender")
    table.drop("room", ', "room integer"')
    table.add("diet")
    assert "already loaded" in table.run("load", "--batch", "parted", parted).stdout
    assert "--again" in table.refusal("load", "--batch", "twice", "--missing-null", parted)
    both = ["--missing-null", "--skip-unknown"]
    for one, other in both, both[::-1]:
        assert other in table.refusal("load", "--batch", "old", one, old)
    notes = table.run("load", "--batch", "old", *both, old).stderr
    assert "'room' is skipped" in notes
    assert "'diet' is NULL" in notes
    for one in both:
        assert "other options" in table.refusal("load", "--batch", "old", one, old)
    nobody = table.write("nobody", without(rows, table.id), write)
    assert f"lacks column '{table.id}'" in table.refusal("load", "--batch", "x", *both, nobody)
    table.check_on(cluster)


def test_nested_columns_can_be_skipped(cluster):
    table = Table(cluster, "nested")
    rows = table.rows[:9]
    more = {"tags": [1, 2], "more": {"sex": "X", "at": datetime(2020, 1, 1, tzinfo=UTC)}}
    path = table.write("deep", [more | row for row in rows])
    assert "'tags' is nested" in table.refusal("load", "--batch", "a", path)
    table.run("load", "--batch", "a", "--skip-unknown", path)
    table.alter({"[dimensions]": 'skip = ["tags", "more"]\n[dimensions]'})
    table.run("load", "--batch", "b", "--again", path)
    path = table.write("needed", [rows[0] | {"days": [1]}])
    options = "--batch", "c", "--skip-unknown", "--missing-null"
    assert "'days' is nested" in table.refusal("load", *options, path)
    table.check_on(cluster, rows=table.rows + rows * 2)


def test_a_restore_repeats_only_later_drops(make_cluster, tmp_path):
    table = Table(cluster := make_cluster(nodes=3, disks=1), "saved")
    password = cluster.run("user add", "ana").stdout.strip()
    cluster.run("backup", "--to", tmp_path)
    epoch, then = cluster.status()["epoch"], without(without(table.rows, "room"), "clinic")
    table.swap("region", "note")
    table.run("retract", "--where", "region = 'r0' AND room = 2")
    table.rows = [row for row in table.rows if (row["region"], row["room"]) != ("r0", 2)]
    table.rename("region", "remark")
    table.drop("room", ', "room integer"')
    table.drop("clinic", ', "clinic text"')
    table.run("grant", "--user", "ana", "--columns", "note")
    table.run("policy add", "p", "--user", "ana", "--where", "note=r1")
    assert "predates" in cluster.run("backup", "--to", tmp_path).stderr
    cluster.down()

    cluster = make_cluster(nodes=3, disks=1)
    told = cluster.run("restore", "--from", tmp_path, "--epoch", epoch, "--as-it-was").stdout
    latest, table.rows = table.rows, then
    assert "dropped column clinic of saved" in told
    cluster.run("user confirm")
    table.check_on(cluster)
    with cluster.connect(user="ana", password=password) as session:
        shown = sum(row["region"] == "r1" for row in table.rows)
        assert counts(session, "saved", "region") == {"r1": shown}
    await_purge(cluster)
    assert not traces(cluster, "secret-saved")
    table.check_on(cluster, options="-c shellcube.result_cache=off")

    table.cluster = cluster
    table.drop("days", ', "days integer"')
    table.run("drop")
    cluster.run("restore", "--from", tmp_path)
    table.check_on(cluster, rows=without(latest, "days"))


def test_a_restored_policy_keeps_its_level(make_cluster, tmp_path):
    table = Table(cluster := make_cluster(nodes=3, disks=1), "guarded")
    connect = add_analyst(cluster, "ana", "guarded")
    table.run("policy add", "p", "--user", "ana", "--where", "region=r1")
    cluster.run("backup", "--to", tmp_path)
    table.swap("region", "note")
    table.run("drop")
    cluster.run("restore", "--from", tmp_path, "--rights", "backup")
    with connect() as session:
        assert counts(session, "guarded", "region").keys() == {"r1"}


def test_a_restore_drops_the_column_of_a_condition_that_it_undoes(make_cluster, tmp_path):
    table = Table(cluster := make_cluster(nodes=3, disks=1), "spared")
    released, later = without(table.rows, "note"), table.rows[:500]
    cluster.run("release create", "paper")
    table.load("second", later, "--replace", "first")
    cluster.run("backup", "--to", tmp_path)
    epoch = cluster.status()["epoch"]
    table.run("retract", "--where", "note = 'r0'")
    table.rows = later
    table.drop("note", 'note = ["note text"]')
    table.run("drop")
    cluster.run("restore", "--from", tmp_path, "--epoch", epoch, "--as-it-was")
    await_purge(cluster)
    table.check_on(cluster)
    table.check_on(cluster, rows=released, options="-c shellcube.release=paper")


def test_a_restore_drops_no_column_that_a_release_needs(make_cluster, tmp_path):
    table = Table(cluster := make_cluster(nodes=3, disks=1), "needed")
    cluster.run("backup", "--to", tmp_path)
    epoch = cluster.status()["epoch"]
    table.load("second", table.rows[:500])
    cluster.run("release create", "paper")
    table.run("retract", "--where", "note = 'r0'")
    cluster.run("backup", "--to", tmp_path)
    table.run("drop")
    # The release lacks this table.
    cluster.run("restore", "--from", tmp_path, "--epoch", epoch, "--as-it-was")
    table.rows = [row for row in table.rows if row["note"] != "r0"]
    table.drop("note", 'note = ["note text"]')
    table.run("drop")
    assert "kept for release paper" in cluster.refusal("restore", "--from", tmp_path)
    cluster.run("release drop", "paper")
    cluster.run("restore", "--from", tmp_path)
    await_purge(cluster)
    table.check_on(cluster)
