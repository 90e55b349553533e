"""Views, functions, prepared statements and cursors through seeded changes of their columns,
beside the same on an ordinary table."""

import random
from concurrent.futures import ThreadPoolExecutor, wait
from dataclasses import dataclass

import psycopg
import pytest
from test_widened_views import add_facts

from harness import BIN, LATEST
from needs import needs_latest

NAMES = "abcefg"
# In these, {t} is the table, and {p} and {q} are two of its measures.
FORMS = [
    "SELECT sum({p}) / 7 AS one, max({q}) AS two FROM {t}",
    "SELECT id, {p}, to_hex(-{q}) FROM {t} WHERE {p} % 2 = 0",
    "SELECT {p}, count({q}) FROM {t} LEFT JOIN (VALUES (5::bigint)) v ({p}) USING ({p}) GROUP BY 1",
    "SELECT l.{p}, r.{q} FROM {t} l JOIN {t} r USING (id) WHERE l.{p} < 30",
    """SELECT {t}.{p}, {t}.{q} FROM {t} JOIN (VALUES (1, 2)) v (id, {free}) USING (id)
       JOIN (VALUES (2)) w ({free}) USING ({free})""",
]


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    cluster = make_module_cluster(nodes=3, disks=1, gateways=2)
    cluster.run("group add", "team")
    return cluster


def ask(session, sql, prepare=False):
    """Or the error's SQLSTATE."""
    try:
        return sorted(session.execute(sql, prepare=prepare), key=repr)
    except psycopg.Error as error:
        return error.sqlstate


def alter(cluster, table, measures, *options, command="alter"):
    head = f'table = "{table}"\nentity = "id integer"\nmeasures = {list(measures)}\n'
    (path := cluster.folder / "altered.toml").write_text(head + '[dimensions]\nd = ["d text"]\n')
    cluster.run(command, path, *options)


def swap(cluster, table):
    """Then x is what y was."""
    alter(cluster, table, ["old integer", "y integer"], "--rename", "x=old")
    alter(cluster, table, ["old integer", "x integer"], "--rename", "y=x")


def rebuild(cluster, gateway):
    cluster.kill(gateway)
    cluster.wipe(gateway)
    cluster.start(gateway)


@dataclass
class Column:
    type: str = "integer"
    is_dropped: bool = False


@dataclass
class Made:
    name: str
    columns: list[Column]
    is_on_earlier_table: bool = False


class History:
    """PostgreSQL neither drops nor widens a column under a view. So the twin's old column stays,
    under another name, and a widened one goes on getting the same values."""

    def __init__(self, cluster, session, seed, folder):
        self.cluster, self.session, self.folder = cluster, session, folder
        self.random, self.table, self.twin = random.Random(seed), f"t{seed}", f"twin{seed}"
        self.columns = {name: Column() for name in NAMES[:3]}
        self.copies, self.made, self.step = {}, [], 0
        self.declare(command="create")
        session.execute(f"CREATE TABLE {self.twin} (id int, d text, a int, b int, c int)")
        self.load()

    def declare(self, *options, command="alter"):
        measures = [f"{name} {column.type}" for name, column in self.columns.items()]
        alter(self.cluster, self.table, measures, *options, command=command)

    def pick(self, is_used):
        return self.random.choice([name for name in NAMES if (name in self.columns) == is_used])

    def copy_from_twin(self, condition):
        names = ", ".join(["id", "d", *self.columns])
        sql = f"COPY (SELECT {names} FROM {self.twin} WHERE {condition}) TO STDOUT CSV HEADER"
        with self.session.cursor().copy(sql) as lines:
            (path := self.folder / "rows.csv").write_bytes(b"".join(lines))
        self.cluster.load(self.table, f"b{self.step}", path)

    def load(self):
        for person in range(6):
            row = {id(column): self.random.randrange(60) for column in self.columns.values()}
            every = self.columns | self.copies
            self.session.execute(
                f"INSERT INTO {self.twin} (id, d, {', '.join(every)}) VALUES (%s, %s"
                + ", %s" * len(every)
                + ")",
                [person, f"s{self.step}", *(row.get(id(column)) for column in every.values())],
            )
        self.copy_from_twin(f"d = 's{self.step}'")

    def rename(self):
        old, new = self.pick(True), self.pick(False)
        self.columns[new] = self.columns.pop(old)
        self.declare("--rename", f"{old}={new}")
        self.session.execute(f"ALTER TABLE {self.twin} RENAME {old} TO {new}")
        return old, new

    def add_or_drop(self):
        if len(self.columns) < self.random.choice([3, 4, 5]):
            self.columns[name := self.pick(False)] = Column()
            self.declare()
            self.session.execute(f"ALTER TABLE {self.twin} ADD {name} int")
            self.load()
        else:
            self.columns.pop(name := self.pick(True)).is_dropped = True
            self.declare("--drop", name)
            self.session.execute(f"ALTER TABLE {self.twin} RENAME {name} TO gone{self.step}")

    def widen(self):
        column = self.copies[f"narrow{self.step}"] = self.columns[name := self.pick(True)]
        column.type = "bigint"
        self.declare()
        self.session.execute(f"""
            ALTER TABLE {self.twin} RENAME {name} TO narrow{self.step};
            ALTER TABLE {self.twin} ADD {name} bigint;
            UPDATE {self.twin} SET {name} = narrow{self.step}""")

    def drop_table(self):
        self.cluster.run("drop", "--table", self.table)
        for made in self.made:
            made.is_on_earlier_table = True

    def create_again(self):
        self.drop_table()
        self.columns = dict(self.random.sample(list(self.columns.items()), len(self.columns)))
        self.declare(command="create")
        self.copy_from_twin("true")

    def restore(self):
        self.cluster.run("backup", "--to", backup := self.folder / f"backup{self.step}")
        old, new = self.rename()
        self.columns[old] = self.columns.pop(new)  # The restore undoes it.
        self.session.execute(f"ALTER TABLE {self.twin} RENAME {new} TO {old}")
        self.drop_table()
        rights = self.random.choice(["backup", "cluster"])
        self.cluster.run("restore", "--from", backup, "--rights", rights)

    def rebuild(self):
        rebuild(self.cluster, "gateway-1")

    def make(self):
        p, q = self.random.sample(list(self.columns), 2)
        form, free = self.random.choice(FORMS), self.pick(False)
        for table in self.twin, self.table:
            sql = form.format(t=table, p=p, q=q, free=free)
            self.session.execute(f"""
                CREATE VIEW {table}_{self.step} AS {sql};
                CREATE FUNCTION {table}_{self.step}() RETURNS SETOF text STABLE
                  BEGIN ATOMIC SELECT answer::text FROM ({sql}) answer; END""")
        self.session.execute(f"SELECT shellcube.share('{self.table}_{self.step}', 'team')")
        self.made.append(Made(f"_{self.step}", [self.columns[p], self.columns[q]]))
        return sql

    def expected(self, made, sql):
        if any(column.is_dropped for column in made.columns):
            return "42703"
        return ask(self.session, sql.format(self.twin + made.name))

    def check(self, other):
        for made in self.made:
            for sql in "TABLE {}", "SELECT * FROM {}()":
                own = ask(self.session, sql.format(self.table + made.name))
                right = self.expected(made, sql)
                if made.is_on_earlier_table:
                    assert own == "42P01" or own == right == "42703"
                else:
                    assert own == right
            shared = ask(self.session, f"TABLE team.{self.table}{made.name}")
            right = self.expected(made, "TABLE {}")
            assert shared == ask(other, f"TABLE team.{self.table}{made.name}")
            is_unmade = made.is_on_earlier_table and (shared, right) == ("42P01", "42703")
            assert shared == right or is_unmade

    def change(self):
        self.step += 1
        sql = self.make()
        small = [self.rename] * 4 + [self.add_or_drop] * 3 + [self.widen] * 2
        change = self.random.choice([*small, self.create_again, self.restore, self.rebuild])
        by_name = [f"SELECT max({name}), count({name}) FROM {{}}" for name in NAMES]
        with self.cluster.connect() as reader:
            is_held = change in (self.create_again, self.rebuild)  # An `alter` would end it.
            if is_held:
                reader.execute(f"BEGIN; DECLARE rows CURSOR FOR {sql}; SAVEPOINT before")
            prepared = by_name[NAMES.index(self.pick(True))]
            ask(reader, prepared.format(self.table), prepare=True)
            print(self.step, change.__name__, self.columns, sql)
            right = self.expected(made := self.made[-1], "TABLE {}")
            change()
            again = ask(reader, prepared.format(self.table), prepare=True)
            # PostgreSQL refuses to change the types of a prepared statement's results.
            if not (change == self.widen and again == "0A000"):
                assert again == ask(self.session, prepared.format(self.twin))
            if is_held:
                reader.execute("ROLLBACK TO before")
                assert ask(reader, "FETCH ALL rows") == (
                    "42P01" if made.is_on_earlier_table else right
                )
        with self.cluster.connect(1) as other:
            self.check(other)


@pytest.mark.parametrize("seed", range(3))
def test_everything_keeps_its_columns(make_cluster, tmp_path, seed):
    cluster = make_cluster(nodes=3, disks=1, gateways=2)
    cluster.run("group add", "team")
    with cluster.connect() as session:
        history = History(cluster, session, seed, tmp_path)
        for _ in range(16):
            history.change()
        history.rebuild()
        with cluster.connect(1) as other:
            history.check(other)


def test_a_prepared_statement_goes_by_the_new_names(cluster):
    add_facts(cluster, "prepared")
    with cluster.connect() as session:
        right = ask(session, "SELECT sum(y) FROM prepared")
        assert ask(session, "SELECT sum(x) FROM prepared", prepare=True) != right
        swap(cluster, "prepared")
        assert ask(session, "SELECT sum(x) FROM prepared", prepare=True) == right
        assert ask(session, "SELECT sum(old) FROM prepared p (id, d, x, old)") == right


def test_a_gateway_that_is_behind_reads_no_column_by_its_old_name(cluster):
    add_facts(cluster, "behind")
    sql = "SELECT sum(x) FROM behind"

    def ask_a_new_view():
        maker.execute(f"CREATE VIEW late AS {sql}")
        return ask(maker, "TABLE late")

    with (
        cluster.connect(1) as one,
        cluster.connect(1) as other,
        cluster.connect(1) as maker,
        ThreadPoolExecutor() as pool,
    ):
        right = ask(one, "SELECT sum(y) FROM behind")
        assert ask(one, sql, prepare=True) != right
        cluster.pause("gateway-1")
        try:
            swap(cluster, "behind")
            asked = [pool.submit(ask, one, sql, prepare=True), pool.submit(ask, other, sql)]
            asked.append(pool.submit(ask_a_new_view))
            wait(asked, timeout=1)  # They begin while the gateway is behind.
        finally:
            cluster.resume("gateway-1")
        for answer in asked:
            assert answer.result() in (right, "40001")


def test_columns_that_are_named_by_place_are_never_taken_for_others(cluster):
    add_facts(cluster, "placed")
    with cluster.connect() as session:
        session.execute("""
            CREATE VIEW by_place AS SELECT sum(third) FROM placed p (first, second, third);
            SELECT shellcube.share('by_place', 'team')""")
        right = ask(session, "TABLE by_place")
        cluster.run("drop", "--table", "placed")
        alter(cluster, "placed", ["y integer", "x integer"], command="create")
        assert ask(session, "TABLE team.by_place") == "42P01"
        cluster.run("drop", "--table", "placed")
        add_facts(cluster, "placed")
        assert ask(session, "TABLE team.by_place") == right


def test_gateways_agree_on_a_view_of_one_that_is_narrowed_again(cluster):
    add_facts(cluster, "narrowed")
    share = "CREATE VIEW {0} AS {1}; SELECT shellcube.share('{0}', 'team'); DROP VIEW {0}"
    with cluster.connect() as session:
        right = ask(session, "SELECT sum(x) / 7 FROM narrowed")
        session.execute(share.format("below", "SELECT x FROM narrowed"))
        session.execute(share.format("above", "TABLE team.below"))
        alter(cluster, "narrowed", ["x bigint", "y integer"])
        session.execute(share.format("below", "SELECT x::integer FROM narrowed"))
    rebuild(cluster, "gateway-1")
    for gateway in 0, 1:
        assert cluster.query("SELECT sum(x) / 7 FROM team.above", gateway=gateway) == right


def test_a_dropped_column_is_neither_read_nor_shared(cluster):
    add_facts(cluster, "shrunk")
    with cluster.connect() as session:
        session.execute("""
            CREATE VIEW every AS TABLE shrunk;
            CREATE VIEW keys AS SELECT y FROM shrunk LEFT JOIN (VALUES (5::bigint)) v (y) USING (y);
            CREATE FUNCTION keys() RETURNS SETOF bigint STABLE LANGUAGE sql AS 'TABLE keys';
            CREATE VIEW merged AS SELECT x FROM shrunk UNION SELECT y FROM shrunk;
            CREATE VIEW listed AS SELECT array_agg(DISTINCT y) FROM shrunk;
            CREATE FUNCTION whole() RETURNS SETOF shrunk STABLE LANGUAGE sql AS 'TABLE shrunk';
            CREATE VIEW results AS SELECT count(y) FROM whole();
            CREATE VIEW fields AS SELECT (one).y FROM (SELECT one FROM shrunk one) s;
            CREATE FUNCTION field(one shrunk) RETURNS integer RETURN one.y;
            CREATE VIEW field_of_each AS SELECT field(shrunk) FROM shrunk""")
        alter(cluster, "shrunk", ["x integer"], "--drop", "y")
        for source in (
            "every",
            "keys",
            "keys()",
            "merged",
            "listed",
            "fields",
            "field_of_each",
        ):
            assert ask(session, f"SELECT * FROM {source}") == "42703"
        assert ask(session, "TABLE results") == "42P01"
        assert ask(session, "SELECT * FROM shrunk, field(shrunk)") == "42883"
        assert ask(session, "SELECT shellcube.share('every', 'team')") == "0A000"


@needs_latest
def test_views_that_an_earlier_release_shared_keep_their_columns(make_cluster):
    cluster = make_cluster(start=False)
    cluster.program = LATEST / "bin/shellcube"
    cluster.up("--nodes", 3, "--disks", 1, "--gateways", 2)
    cluster.run("group add", "team")
    add_facts(cluster, "t")
    views = {
        "every": "TABLE t",
        "weeks": "SELECT sum(x) / 7 FROM t",
        "nested": "SELECT sum(x) / 7 FROM team.every",
        "placed": "SELECT sum(third) FROM t p (first, second, third)",
        "joined": FORMS[-1].format(t="t", p="x", q="y", free="z"),
    }
    with cluster.connect() as session:
        for name, sql in views.items():
            session.execute(
                f"CREATE VIEW {name} AS {sql}; SELECT shellcube.share('{name}', 'team')"
            )
        session.execute("CREATE VIEW mine AS TABLE team.nested")
        answers = {name: ask(session, sql) for name, sql in views.items()}
    swap(cluster, "t")
    alter(cluster, "t", ["old integer", "x integer", "z integer"])
    cluster.down()
    cluster.program = BIN / "shellcube"
    cluster.up()
    alter(cluster, "t", ["older bigint", "x bigint", "z integer"], "--rename", "old=older")
    rebuild(cluster, "gateway-1")
    for gateway in 0, 1:
        with cluster.connect(gateway) as session:
            assert {name: ask(session, f"TABLE team.{name}") for name in views} == answers
    assert cluster.query("TABLE mine") == answers["nested"]
