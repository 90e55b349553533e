"""`withdraw` exits 0 only if the people that it was given have gone from every table."""

import itertools

import pytest

from harness import wait_until
from points import point

_numbers = itertools.count()


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return make_module_cluster(nodes=3, disks=1)


class Study:
    """Its tables and columns have names that no other test uses."""

    def __init__(self, cluster, folder):
        self.cluster, self.folder, self.mark = cluster, folder, f"s{next(_numbers)}_"

    def __getattr__(self, name):
        return self.mark + name

    def add(self, table, entity, *rows, level="d text", measure=None):
        """Each row has the entity if there is one, the level, and any measure."""
        lines = [f'table = "{table}"']
        lines += [f'entity = "{entity}"'] if entity else []
        lines += [f'measures = ["{measure}"]'] if measure else []
        self.cluster.create("\n".join([*lines, "[dimensions]", f'dim = ["{level}"]']))
        header = ",".join(column.split()[0] for column in (entity, level, measure) if column)
        self.load(table, "first", header, *rows)

    def load(self, table, batch, *lines):
        (path := self.folder / "facts.csv").write_text("\n".join(lines) + "\n")
        self.cluster.load(table, batch, path)

    def ids(self, table, column=None):
        found = self.cluster.query(f"SELECT DISTINCT {column or self.pid} FROM {table}")
        return sorted(int(one) for (one,) in found)

    def withdraw(self, table, *arguments):
        return self.cluster.run("withdraw", "--table", table, *arguments)

    def refusal(self, table, *arguments):
        return self.cluster.refusal("withdraw", "--table", table, *arguments)


@pytest.fixture
def s(cluster, tmp_path):
    return Study(cluster, tmp_path)


@pytest.fixture(params=["bigint", "text"])
def two(s, request):
    """1 is in both tables, 2 only in visits, and 3 only in labs."""
    s.add(s.visits, f"{s.pid} {request.param}", "1,a", "2,a", "9,a")
    s.add(s.labs, f"{s.pid} {request.param}", "1,a", "3,a", "9,a")
    return s


def test_a_mistyped_id_fails_each_time_and_the_others_go(two):
    before = two.cluster.status()["epoch"]
    for _ in range(2):
        assert "no table has 2 ids: '40', '50'" in two.refusal(two.visits, 1, 40, 2, 3, 50)
        assert two.ids(two.visits) == two.ids(two.labs) == [9]
        assert two.cluster.status()["epoch"] == before + 2
    wait_until(lambda: two.cluster.status()["purged"], 120)
    two.withdraw(two.visits, 1, 2, 3)
    two.load(two.labs, "later", f"{two.pid},d", "40,a")
    assert two.ids(two.labs) == [9, 40]


def test_an_unknown_id_is_barred_if_that_is_allowed(two):
    assert "Nobody has been withdrawn" in two.refusal(two.visits, "--only", 40)
    assert "1 of the ids have no facts" in two.withdraw(two.visits, "--allow-unknown", 40).stderr
    with pytest.raises(AssertionError, match="has been withdrawn"):
        two.load(two.labs, "later", f"{two.pid},d", "40,a")


def test_an_id_that_was_barred_unseen_never_passes_for_known(make_cluster, tmp_path):
    cluster = make_cluster(nodes=3, disks=1)
    s = Study(cluster, tmp_path)

    def check(table):
        assert "no table has 2 ids: '40', '41'" in s.refusal(table, 1, 2, 40, 41)

    s.add(s.visits, f"{s.pid} bigint", "1,a", "2,a", "9,a")
    cluster.run("backup", "--to", backups := tmp_path / "backups")
    before = cluster.status()["epoch"]
    s.withdraw(s.visits, "--allow-unknown", 1, 40)
    s.withdraw(s.visits, "--allow-unknown", "--only", 2, 41)
    check(s.visits)
    cluster.run("backup", "--to", backups)
    s.add(s.labs, f"{s.pid} bigint", "9,a")
    check(s.labs)
    for table in s.visits, s.labs:
        cluster.run("drop", "--table", table)
    s.add(s.scans, f"{s.pid} bigint", "9,a")
    check(s.scans)

    s.cluster = make_cluster(nodes=3, disks=1)
    s.cluster.run("restore", "--from", backups, "--epoch", before)
    check(s.visits)


def test_an_id_that_was_barred_unseen_is_known_once_it_has_had_facts(two):
    two.withdraw(two.visits, "--allow-unknown", "--only", 40)
    two.load(two.labs, "later", f"{two.pid},d", "40,a")
    two.withdraw(two.visits, 40)
    wait_until(lambda: two.cluster.status()["purged"], 120)
    two.withdraw(two.visits, 40)


def test_a_killed_withdrawal_is_finished_by_its_repeat(two):
    with point("withdraw.after_table") as after:
        killed = two.cluster.spawn("withdraw", "--table", two.visits, 1, 2, 3, 40)
        after.reached(killed.pid).kill()
        killed.communicate()
    assert (two.ids(two.visits), two.ids(two.labs)) == ([9], [1, 3, 9])
    wait_until(lambda: two.cluster.status()["purged"], 120)  # Now no table has any trace of 2.
    assert "no table has 1 id: '40'" in two.refusal(two.visits, 1, 2, 3, 40)
    assert two.ids(two.labs) == [9]
    two.withdraw(two.visits, 1, 2, 3)


def test_an_id_that_comes_meanwhile_is_barred_from_the_earlier_table_too(two):
    with point("withdraw.after_table") as after:
        withdrawal = two.cluster.spawn("withdraw", "--table", two.visits, 1, 40)
        after.reached(withdrawal.pid)
        two.load(two.labs, "later", f"{two.pid},d", "40,a")
    assert (withdrawal.communicate(timeout=120), withdrawal.returncode)[1] == 0
    assert two.ids(two.labs) == [3, 9]
    with pytest.raises(AssertionError, match="has been withdrawn"):
        two.load(two.visits, "later", f"{two.pid},d", "40,a")


def test_somebody_whom_only_a_release_has_is_known(two):
    two.load(two.visits, "later", f"{two.pid},d", "40,a")
    two.cluster.run("release create", two.paper)
    two.cluster.run("retract", "--table", two.visits, "--batch", "later")
    two.withdraw(two.labs, 40)
    with two.cluster.connect() as session:
        session.execute(f"SET shellcube.release = {two.paper}")
        assert session.execute(f"SELECT count(*) FROM {two.visits}").fetchone() == (3,)
    two.cluster.run("release drop", two.paper)


@pytest.mark.parametrize(
    ("entity", "level", "measure", "row"),
    [
        ("{0}other text", "{0}pid bigint", None, "x,7"),
        ("{0}other bigint", "{0}pid text", None, "70,007"),
        ("{0}other bigint", "d text", "{0}pid integer", "70,a,7"),
        ("{0}pid text", "d text", None, "7,a"),
        (None, "{0}pid integer", None, "7"),
        (None, "d text", "{0}pid numeric(10,0)", "a,7"),
    ],
)
def test_rows_under_another_entity_fail_the_command(s, entity, level, measure, row):
    entity, level, measure = (one and one.format(s.mark) for one in (entity, level, measure))
    s.add(s.visits, f"{s.pid} bigint", "7,a", "8,a")
    s.add(s.labs, entity, row, level=level, measure=measure)
    s.withdraw(s.visits, 8)
    for _ in range(2):
        assert f"table {s.labs} still has these ids" in s.refusal(s.visits, 7)
    assert (s.ids(s.visits), s.ids(s.labs)) == ([], [7])
    s.withdraw(s.visits, "--except", s.labs, 7)
    if entity:
        s.withdraw(s.labs, row.split(",")[0])
    else:
        s.cluster.run("retract", "--table", s.labs, "--batch", "first")
    s.withdraw(s.visits, 7)


@pytest.mark.parametrize("entity", [None, "{}other bigint"])
def test_rows_that_only_a_release_of_another_entitys_table_keeps_fail_the_command(s, entity):
    s.add(s.visits, f"{s.pid} bigint", "7,a", "8,a")
    own = "70," if entity else ""
    s.add(s.labs, entity and entity.format(s.mark), f"{own}7", level=f"{s.pid} bigint")
    s.cluster.run("release create", s.paper)
    s.load(s.labs, "later", f"{s.other},{s.pid}" if entity else s.pid, f"{own}8")
    for batch in "first", "later":
        s.cluster.run("retract", "--table", s.labs, "--batch", batch)
    s.withdraw(s.visits, 8)
    for _ in range(2):
        assert f"release {s.paper} of table {s.labs} still has" in s.refusal(s.visits, 7)
        wait_until(lambda: s.cluster.status()["purged"], 120)
    if entity:
        s.withdraw(s.labs, 70)
        s.withdraw(s.visits, 7)
    s.cluster.run("release drop", s.paper)
    s.withdraw(s.visits, 7)


def test_a_release_with_facts_under_a_second_id_stops_the_withdrawal(s):
    s.add(s.visits, f"{s.pid} text", "T-7,7", level=f"{s.subject_id} text")
    s.add(s.labs, f"{s.subject_id} bigint", "7,a")
    s.cluster.run("release create", s.paper)
    s.cluster.run("retract", "--table", s.labs, "--batch", "first")
    assert f"release {s.paper} of table {s.labs} has facts" in s.refusal(s.visits, "T-7")
    s.cluster.run("release drop", s.paper)


def test_an_id_that_only_another_entitys_table_has_is_not_called_unknown(s):
    s.add(s.visits, f"{s.pid} bigint", "8,a")
    s.add(s.labs, None, "7", level=f"{s.pid} bigint")
    assert f"table {s.labs} still has these ids" in s.refusal(s.visits, 7)


def test_facts_under_a_second_id_stop_the_withdrawal_that_would_lose_it(s):
    s.add(s.visits, f"{s.pid} text", "T-7,7", "T-8,8", level=f"{s.subject_id} text")
    s.add(s.labs, f"{s.subject_id} bigint", "7,a")
    s.withdraw(s.visits, "T-8")
    said = s.refusal(s.visits, "T-7")
    assert f"table {s.labs} has facts" in said
    assert "'7'" in said
    assert f"table {s.visits} still has" in s.refusal(s.labs, 7)
    s.withdraw(s.visits, "T-7")
    assert s.ids(s.visits, s.subject_id) == s.ids(s.labs, s.subject_id) == []


def test_a_look_up_of_clinics_stops_no_withdrawal(s):
    s.add(s.visits, f"{s.pid} bigint", "7,1", level=f"{s.clinic} integer")
    s.add(s.clinics, f"{s.clinic} bigint", "1,a")
    s.withdraw(s.visits, 7)


@pytest.mark.parametrize("order", [1, -1])
def test_infer_gives_twin_ids_one_entity_in_any_order(cluster, tmp_path, order):
    rows = [("USUBJID", "SUBJID"), *((f"T-{n}", str(n)) for n in range(40))]
    text = "".join(
        f"{','.join(ids[::order])},{'ARM' if 'SUBJID' in ids else 'a'}\n" for ids in rows
    )
    (path := tmp_path / "a.csv").write_text(text)
    done = cluster.run("infer", path)
    assert 'entity = "usubjid text"' in done.stdout
    assert "--entity subjid" in done.stderr
