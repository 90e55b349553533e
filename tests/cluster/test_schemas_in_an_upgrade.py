"""What analysts kept on each gateway under 0.4.1 means the same once the cluster has saved it."""

import pytest
from test_backup_folder import run_by

from analysts import add_analyst, add_table
from harness import BIN, PREVIOUS, wait_until
from needs import needs_previous
from points import point
from saved_schemas import outcome
from xfails import open_bug

pytestmark = needs_previous

GATEWAYS = 0, 1
# Each analyst's statements on gateway number `n`. A view with typed ids stays on its gateway.
WORK = {
    "views": """CREATE VIEW cases AS SELECT * FROM visits WHERE participant_id = {id};
                CREATE VIEW total{n} AS SELECT sum(cost) FROM cases""",
    "sequences": """CREATE TABLE draft (k int GENERATED ALWAYS AS IDENTITY, code int);
                    INSERT INTO draft (code) VALUES ({n});
                    ALTER TABLE draft RENAME TO codes{n}""",
}
MINE = """CREATE TABLE codes (code text);
          CREATE VIEW mine AS SELECT count(*) FROM visits JOIN codes ON region = code
                              WHERE participant_id IN (1, 2)"""


def under_previous(make, gateways):
    cluster = make(start=False)
    cluster.program = PREVIOUS / "bin/shellcube"
    cluster.up("--nodes", 3, "--disks", 1, "--gateways", gateways)
    add_table(cluster, "visits")
    return cluster


@pytest.fixture(scope="module")
def ask_both(make_module_cluster):
    """Gives each gateway's outcome of an analyst's statement, after the upgrade."""
    cluster = under_previous(make_module_cluster, len(GATEWAYS))
    analysts = {name: add_analyst(cluster, name, "visits") for name in WORK}
    for name, sql in WORK.items():
        for n in GATEWAYS:
            with analysts[name](n) as session:
                session.execute(sql.format(n=n, id=n + 1))
                session.execute(f"CREATE VIEW last{n} AS SELECT")
    run_by(cluster, BIN / "shellcube")

    def ask(name, sql):
        with analysts[name](0) as first, analysts[name](1) as second:
            return [outcome(first, sql), outcome(second, sql)]

    def is_exchanged():
        return all(ask(name, "SELECT 1 FROM last0, last1") == [[(1,)]] * 2 for name in WORK)

    wait_until(is_exchanged)
    return ask


@open_bug("upgrade-makes-a-view-on-a-namesake", "it reads a namesake")
def test_a_view_reads_no_namesake_of_what_it_was_made_on(ask_both):
    answers = [ask_both("views", f"TABLE total{n}") for n in GATEWAYS]
    for n in GATEWAYS:
        assert answers[n][1 - n] in ([(n + 1,)], "42P01"), "it reads a namesake"
        assert answers[n][n] == [(n + 1,)]


@open_bug("upgrade-clashes-on-names-of-parts", "a gateway lacks the table")
def test_tables_whose_sequences_have_one_name_are_both_kept(ask_both):
    for n in GATEWAYS:
        answers = ask_both("sequences", f"SELECT code FROM codes{n}")
        assert "42P01" not in answers, "a gateway lacks the table"
        assert answers == [[(n,)]] * 2


@open_bug("killed-upgrade-duplicates-tables", "the view reads a twin")
def test_a_gateway_that_is_killed_as_it_saves_a_table_makes_no_twin(make_cluster):
    cluster = under_previous(make_cluster, gateways=1)
    ana = add_analyst(cluster, "ana", "visits")
    with ana() as session:
        session.execute(MINE)
    cluster.down()
    cluster.program = BIN / "shellcube"
    with point("save.after_cluster_commit") as saved:
        cluster.run("start", "--wait", 0)
        backend = saved.reached(timeout=180)
        cluster.status()
        cluster.pause("gateway-0")
        backend.kill()
        cluster.kill("gateway-0")
    cluster.up()
    with ana() as session:
        wait_until(lambda: outcome(session, "INSERT INTO codes VALUES ('north')") is None)
        assert session.execute("TABLE mine").fetchall() == [(2,)], "the view reads a twin"
        assert outcome(session, "TABLE codes_gateway_0") == "42P01"
