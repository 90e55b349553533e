"""Makes a whole statement from a seed. Those that write change only the table `mine`."""

from dataclasses import replace

from . import rules, tables
from .expressions import Relation, Scope
from .queries import Queries
from .sources import Query
from .tree import Node, labelled, listed, node, phrase

MINE = tables.OWN["mine"]
LOCKS = ["UPDATE", "SHARE", "NO KEY UPDATE", "KEY SHARE"]
MAY_FAIL = ("errors", "domains", "infinities", "odd_floats")
COLUMNS = tables.OWN | {"facts": tables.FACTS}
SAMPLES = [
    ("people", "TABLESAMPLE BERNOULLI (50)"),
    ("codes", "WHERE random() < 0.5"),
    ("facts", "WHERE random() < 0.5"),
    ("facts", "JOIN people TABLESAMPLE BERNOULLI (50) ON id = pid"),
    ("facts", "WHERE dx IN (SELECT code FROM keyed TABLESAMPLE BERNOULLI (50))"),
]


class Statements(Queries):
    def statement(self):
        if self.uses("writes"):
            forms = [
                self.insert,
                self.update,
                self.delete,
                self.merge,
                self.lock,
                self.write_in_with,
            ]
            return self.pick(forms)(Scope())
        if self.uses("parameters"):
            return self.prepared()
        if self.uses("volatile", 0.15):
            return self.sampled()
        return (self.top_groups() if self.chance(0.12) else self.query(Scope())).tree

    def top_groups(self):
        """The first few of many groups, ordered by aggregates and then by keys."""
        kinds = [kind for kind in tables.FACTS.values() if kind != "bigint"]
        key_types = self.random.sample(kinds, self.random.randint(1, 7))
        query = self.grouped(Scope(), key_types=key_types, simple_keys=self.chance(0.7))
        names = list(query.columns)
        keys, values = names[: len(key_types)], names[len(key_types) :]
        order = [self.optional(labelled(name, self.directed(name))) for name in values]
        order = order[: self.pick([0, 1, 1, 1, 1, 2])]
        order += [labelled(name, self.directed(name)) for name in keys]
        limit = f" LIMIT {self.pick([1, 2, 3, 5, 10, 40])}"
        offset = self.optional(self.pick(["", "", "", " OFFSET 2"]))
        rows = query.tree
        if self.chance(0.2):
            rows = node("query", "SELECT * FROM (", rows, ") g")
        top = self.optional(" ORDER BY ", listed(order), self.optional(limit, offset))
        return Query(node("query", rows, top), query.columns)

    def prepared(self):
        types = [self.pick(list(tables.FACTS.values())) for _ in range(3)]
        parameters = tuple(node(kind, f"${at + 1}") for at, kind in enumerate(types))
        query = self.query(Scope(outer=parameters))
        declared = ", ".join(rules.SQL_TYPES[kind] for kind in types)
        start = f"PREPARE prepared ({declared}) AS "
        values = listed(map(self.literal, types))
        return node("query", start, query.tree, "; EXECUTE prepared (", values, ")")

    def sampled(self):
        """A random sample that WITH names is the same wherever it is read."""
        name, sample = self.pick(SAMPLES)
        how = self.pick(["", "MATERIALIZED "])
        # Whether a failing value is in the sample would be chance.
        self.features = [name for name in self.features if name not in MAY_FAIL + ("volatile",)]
        rows = self.grouped(Scope(common=(Relation("sample", COLUMNS[name]),)), ["bigint"])
        start = f"WITH sample AS {how}(SELECT {name}.* FROM {name} {sample}) "
        return phrase(start, "(", rows.tree, ") EXCEPT ALL (", rows.tree, ")")

    def target(self, scope, source=None):
        """The table that is written, and the scope of it and the source."""
        mine = self.aliased("mine AS", MINE, many=False)
        return mine, replace(scope, columns=mine.columns + (source.columns if source else ()))

    def on_facts(self, scope):
        """A test with a subquery."""
        self.queries_left = max(self.queries_left, 1)
        rule = self.pick(rules.EXPRESSIONS["subqueries"]["bool"])
        return self.fill(rule, scope, "bool", 0)

    def assignments(self, scope):
        def value(kind):
            if self.chance(0.4):
                return node(kind, "(", self.subquery(scope, [kind], one_row=True), ")")
            return self.expression(scope, kind)

        names = self.random.sample(["code", "amount", "n"], self.pick([1, 1, 2]))
        return listed(self.optional(f"{name} = ", value(MINE[name])) for name in names)

    def returning(self, scope):
        if self.chance(0.6):
            return ""
        return self.optional(" RETURNING ", self.expression(scope, self.some_type(scope)), " AS r")

    def insert(self, scope):
        types = list(MINE.values())[1:]
        if self.chance(0.5):
            return phrase("INSERT INTO mine (code, amount, n) ", self.query(scope, types).tree)
        rows = self.grouped(scope, types, key_types=["id"])
        action = self.pick(["NOTHING", "UPDATE SET amount = excluded.amount, n = mine.n + 1"])
        return phrase("INSERT INTO mine (", rows.tree, f") ON CONFLICT (id) DO {action}")

    def matched(self, scope, keyword):
        """The target, what chooses its rows, and their scope.

        A source has one row for each, since UPDATE would take any one of several.
        """
        source = self.one_row_each(scope) if self.chance(0.4) else None
        mine, scope = self.target(scope, source)
        if source:
            tie = phrase(mine.columns[0], " = ", source.columns[0])
            return mine, phrase(f" {keyword} ", source.tree, " WHERE ", tie), scope
        return mine, self.optional(" WHERE ", self.on_facts(scope)), scope

    def update(self, scope):
        mine, rows, scope = self.matched(scope, "FROM")
        changes = self.assignments(scope)
        return phrase("UPDATE ", mine.tree, " SET ", changes, rows, self.returning(scope))

    def delete(self, scope):
        mine, rows, scope = self.matched(scope, "USING")
        return phrase("DELETE FROM ", mine.tree, rows, self.returning(scope))

    def merge(self, scope):
        source = self.one_row_each(scope)
        mine, both = self.target(scope, source)
        new = replace(scope, columns=source.columns)
        values = listed([source.columns[0], self.expression(new, "numeric")])
        actions = [
            phrase("MATCHED AND ", self.expression(both, "bool"), " THEN DELETE"),
            phrase("MATCHED THEN UPDATE SET ", self.assignments(both)),
            phrase("NOT MATCHED THEN INSERT (id, amount) VALUES (", values, ")"),
            phrase("NOT MATCHED BY SOURCE THEN UPDATE SET n = 0"),
        ]
        actions = [action for action in actions if self.chance(0.6)] or actions
        return phrase(
            phrase("MERGE INTO ", mine.tree, " USING ", source.tree),
            phrase(" ON ", mine.columns[0], " = ", source.columns[0]),
            *(self.optional(" WHEN ", action) for action in actions),
        )

    def lock(self, scope):
        source = self.pick([None, None, self.facts, lambda: self.one_row_each(scope)])
        source = source and source()
        mine, scope = self.target(scope, source)
        rows = self.optional(" WHERE ", self.on_facts(scope))
        if source:
            rows = phrase(" JOIN ", source.tree, " ON ", mine.columns[0], " = ", source.columns[0])
        outputs = [self.expression(scope, self.some_type(scope)) for _ in range(2)]
        alias = mine.columns[0].sql().partition(".")[0]
        lock = self.optional(f" FOR {self.pick(LOCKS)} OF {alias}")
        return self.select(outputs, " FROM ", mine.tree, rows, lock).tree

    def write_in_with(self, scope):
        mine, rows, inner = self.matched(scope, "USING")
        start = phrase("DELETE FROM ", mine.tree, rows, " RETURNING ", listed(mine.columns))
        query = self.simple_query(replace(scope, common=(Relation("gone", MINE, small=True),)))
        return node("query", "WITH gone AS (", start, ") ", query.tree)


def random_statement(seed, without=()) -> Node:
    """The same for a seed, on any machine. `without` names rules.FEATURES to leave out."""
    return Statements(seed, without).statement()
