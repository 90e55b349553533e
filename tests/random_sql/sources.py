"""Makes FROM and WHERE: tables, subqueries, joins, and ties to an outer query."""

from abc import abstractmethod
from dataclasses import replace
from typing import NamedTuple

from . import rules, tables
from .expressions import Expressions, Scope
from .tree import Node, listed, node, phrase

JOINS = ["JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"]
EXCHANGED = ["region", "clinic", "dx", "year", "seen", "age", "smoker", "cost", "days"]
LIKE_KEYS = {"clinic": "dx", "region": "dx", "seen": "ended", "cost": "rate", "age": "days"}


class Query(NamedTuple):
    tree: Node
    columns: dict[str, str]  # The type of each.
    is_total: bool = False  # Whether it aggregates without keys.


class Source(NamedTuple):
    tree: Node
    columns: tuple[Node, ...]
    many: bool


def _meaning(column):
    name = column.sql().rpartition(".")[2]
    return {"code": "dx", "district": "days"}.get(name, name)


class Sources(Expressions):
    @abstractmethod
    def nested(self, scope, types=None) -> Query:
        """Any query. Without `types`, it chooses its own columns."""

    @abstractmethod
    def one_row(self, scope, types=None) -> Query:
        """A query of at most one row."""

    @abstractmethod
    def grouped(self, scope, types=None, key_types=None, simple_keys=False) -> Query:
        """With `key_types`, it has one row for each value of its first columns."""

    @abstractmethod
    def select(self, outputs, *clauses, prefix="") -> Query:
        """Names the outputs."""

    def aliased(self, what, columns, many, after=""):
        alias = self.name("t")
        references = tuple(node(kind, f"{alias}.{name}") for name, kind in columns.items())
        return Source(node("from", what, f" {alias}", after), references, many)

    def facts(self):
        columns = dict(tables.FACTS)
        del columns["lab" if self.uses("odd_floats", 0.7) else "odd"]
        if not self.uses("errors") and self.chance(0.7):
            del columns["big"]
        if not self.uses("times"):
            del columns["began"], columns["sent"], columns["read"]
        name = self.pick(tables.FACT_SOURCES) if self.chance(0.08) else "facts"
        if self.strays() and self.chance(0.1):
            name = "guarded"
        return self.aliased(node("table", name), columns, many=True)

    def look_up(self):
        name = self.pick(list(tables.LOADED))
        columns = tables.LOADED[name]
        table = self.aliased(name, columns, many=False)
        if self.chance(0.8):
            return table
        where = self.optional(" WHERE ", self.expression(Scope(table.columns), "bool"))
        return self.aliased(phrase("(SELECT * FROM ", table.tree, where, ")"), columns, many=False)

    def star(self, scope, left):
        for _ in range(self.pick([1, 1, 2, 2, 3])):
            right = self.look_up()
            # Repeats make a look-up's few columns about as likely to be read as the facts'.
            left = self.join(scope, left, right._replace(columns=right.columns * 2))
        return left

    def own_table(self, scope):
        if self.uses("stars", 0.8):
            return self.look_up()
        if self.chance(0.75):
            name = self.pick(list(tables.OWN))
            return self.aliased(name, tables.OWN[name], many=False)
        columns = {self.name("c"): self.some_type(scope) for _ in range(self.pick([1, 2, 3]))}
        rows = (
            self.optional("(", listed(map(self.literal, columns.values())), ")")
            for _ in range(self.pick([1, 2, 3]))
        )
        values = phrase("(VALUES ", listed(rows), ")")
        return self.aliased(values, columns, many=False, after=f"({', '.join(columns)})")

    def derived(self, scope, prefix="", query=None):
        query = query or self.nested(scope)
        return self.aliased(phrase(prefix, "(", query.tree, ")"), query.columns, many=True)

    def relation(self, scope):
        if scope.common and self.chance(0.85):
            common = self.pick(scope.common)
            return self.aliased(common.name, common.columns, many=not common.small)
        if self.queries_left > 0 and self.chance(0.3):
            by_person = scope.by_person or self.chance(0.7)
            return self.derived(replace(scope, nesting=scope.nesting + 1, by_person=by_person))
        return self.facts()

    def one_row_each(self, scope):
        """A source with at most one row for a participant."""
        self.queries_left -= 1
        inner = replace(scope, nesting=scope.nesting + 1, by_person=True)
        return self.derived(scope, query=self.grouped(inner, key_types=["id"]))

    def source(self, scope):
        lateral = self.queries_left > 0 and self.uses("lateral", 0.7)
        # Outer rows that aren't facts, around subqueries that are.
        around = lateral or (self.queries_left > 0 and self.uses("subqueries", 0.25))
        if (around and not scope.nesting and self.chance(0.4)) or (
            scope.outer and (self.chance(0.06) or self.uses("stars", 0.5))
        ):
            left = self.own_table(scope)
        elif not scope.outer and self.uses("studies", 0.2):
            people = self.aliased("people", tables.OWN["people"], many=False)
            left = self.join(scope, people, self.relation(scope))
        elif not scope.outer and self.queries_left > 0 and self.uses("exchanges", 0.6):
            return self.by_other_keys(scope)
        else:
            left = self.relation(scope)
        if lateral:
            inside = replace(scope, columns=left.columns, many=left.many).inside()
            query = self.one_row(inside) if left.many and not self.ventures() else None
            right = self.derived(inside, "LATERAL ", query)
            how = self.pick([(", ", ""), (" JOIN ", " ON true"), (" LEFT JOIN ", " ON true")])
            tree = node("from", left.tree, how[0], right.tree, how[1])
            # Repeats make the subquery's few columns as likely to be read as the other side's.
            repeats = len(left.columns) // len(right.columns) if self.uses("outer_anywhere") else 0
            return Source(tree, left.columns + right.columns * (1 + repeats), many=True)
        if left.many and not scope.outer and self.queries_left > 0 and self.uses("across", 0.15):
            left = self.with_totals(scope, left)
        if left.many and self.uses("stars", 0.8 / (1 + scope.nesting)):
            return self.star(scope, left)
        while self.uses("joins", 0.6 / (1 + scope.nesting)) and len(left.tree.children()) < 3:
            if left.many and (self.queries_left <= 0 or scope.rescanned or self.chance(0.45)):
                right = self.own_table(scope)
            elif left.many and self.chance(0.75) and not self.ventures():
                right = self.one_row_each(scope)
            else:
                right = self.relation(scope)
                self.queries_left -= 1
            left = self.join(scope, left, right)
            if self.chance(0.75):
                break
        return self.with_series(scope, left) if self.uses("studies", 0.2) else left

    def keyed(self, scope, keys):
        """Facts, or their groups or windows by those columns. Gives the keys too."""
        source = self.facts()
        own = [next(c for c in source.columns if _meaning(c) == key) for key in keys]
        if self.queries_left > 0 and self.chance(0.2):
            source = self.join(scope, source, self.one_row_each(scope))
        if self.chance(0.5):
            return source, own
        rows = replace(scope, columns=source.columns, many=True, nesting=scope.nesting + 1)
        kind, clauses = self.some_type(rows), [" FROM ", source.tree, self.where(rows, False)]
        if self.chance(0.3):
            outputs = [self.aggregate(rows, kind)]
            clauses += [" GROUP BY ", listed(own)]
        else:
            outputs = [source.columns[0], self.expression(rows, kind)]
            order = listed([*self.sort_keys(rows), *outputs])
            call = self.pick([*rules.RANKS, "row_number()", "row_number()", "count(*)"])
            window = phrase("PARTITION BY ", listed(own), " ORDER BY ", order)
            outputs.append(node("bigint", call, " OVER (", window, ")"))
        source = self.derived(scope, query=self.select([*own, *outputs], *clauses))
        return source, source.columns[: len(keys)]

    def by_other_keys(self, scope):
        self.queries_left -= 1
        keys = self.random.sample(EXCHANGED, self.pick([1, 2, 2]))
        left, own = self.keyed(scope, keys)
        for _ in range(self.pick([0, 1, 1, 1, 1, 2 if len(keys) > 1 else 1])):
            others = [LIKE_KEYS.get(key, key) if self.chance(0.2) else key for key in keys]
            right, other = self.keyed(scope, others)
            how = self.pick(["JOIN", "JOIN", *JOINS])
            equals = " IS NOT DISTINCT FROM " if how != "FULL JOIN" and self.chance(0.1) else " = "
            tests = [node("bool", a, equals, b) for a, b in zip(own, other, strict=True)]
            both = replace(scope, columns=left.columns + right.columns, many=True)
            if self.chance(0.5):
                tests.append(self.comparison(left.columns, right.columns, both))
            condition = listed(map(self.optional, tests), " AND ")
            tree = node("from", left.tree, f" {how} ", right.tree, " ON ", condition)
            left = Source(tree, both.columns, many=True)
        return left

    def with_series(self, scope, left):
        rule, kind = self.pick(rules.SERIES)
        inner = replace(scope, columns=left.columns, many=left.many)
        bound, name = self.some_type(inner), self.name("c")
        rows = self.fill(rule, inner, "", 0, bound)
        columns = {name: kind.replace("T", bound)}
        right = self.aliased(rows, columns, many=False, after=f"({name})")
        how = self.pick([" JOIN LATERAL ", " LEFT JOIN LATERAL "])
        tree = node("from", left.tree, how, right.tree, " ON true")
        return Source(tree, left.columns + right.columns * 3, left.many)

    def tie(self, left, right):
        """An equality between the sides, on the participant if it can be."""
        pairs = [(a, b) for a in left for b in right if a.kind == b.kind and a.kind != "rank"]
        ids = [pair for pair in pairs if pair[0].kind == "id"]
        if not pairs:
            return None
        namesakes = [(a, b) for a, b in pairs if _meaning(a) == _meaning(b)]
        if self.uses("stars", 0.8) or (not ids and self.uses("across", 0.8)):
            ids = namesakes or ids
        a, b = self.pick(ids if ids and not (self.strays() and self.chance(0.5)) else pairs)
        return node("bool", a, " = ", b) if self.chance(0.5) else node("bool", b, " = ", a)

    def join(self, scope, left, right):
        columns = left.columns + right.columns
        both = replace(scope, columns=columns, many=True)
        tie = self.tie(left.columns, right.columns)
        if not (left.many and right.many) and self.chance(0.1):
            tie = None
        tests = [tie] if tie else []
        if not tie or self.chance(0.3):
            tests.append(self.comparison(left.columns, right.columns, both))
        how = self.pick(["JOIN", "JOIN", "LEFT JOIN" if left.many else "RIGHT JOIN"])
        if self.ventures() or self.uses("stars", 0.15):
            how = self.pick(JOINS if tie else JOINS[:-1])
        condition = listed(map(self.optional, tests), " AND ")
        tree = node("from", left.tree, f" {how} ", right.tree, " ON ", condition)
        return Source(tree, columns, left.many or right.many)

    def comparison(self, left, right, both):
        """A test that most often has one operand from each side."""
        kinds = [column.kind for column in left]
        kind = "date" if "date" in kinds and self.chance(0.4) else self.pick(kinds)
        if kind not in rules.SQL_TYPES or kind == "noise" or self.chance(0.2):
            return self.expression(both, "bool")
        a, b, c = (self.expression(Scope(tuple(side)), kind) for side in (left, right, left))
        if kind == "date" and self.chance(0.6):
            later = self.pick(["date", "timestamp"])
            c = self.fill(self.pick(rules.EXPRESSIONS[""][later]), Scope((a,)), later, -2)
        elif self.chance(0.7):
            return node("bool", "(", a, f" {self.pick(rules.WORDS['order'])} ", b, ")")
        return node("bool", "(", b, " BETWEEN ", a, " AND ", c, ")")

    def its_group(self, scope, compares=False):
        """FROM and WHERE for the facts that share some values with a row, and their scope."""
        self.queries_left -= 1
        facts = self.facts()
        inner = Scope(facts.columns, nesting=scope.nesting + 1, many=True, rescanned=True)
        tests = [self.tie(scope.columns, facts.columns[1:]) for _ in range(self.pick([1, 1, 2]))]
        tests += [self.expression(inner, "bool")] * self.chance(0.4)
        if compares:
            tests.append(self.comparison(scope.columns, facts.columns, inner))
        tests = listed([self.optional(test) for test in tests if test] or ["true"], " AND ")
        return phrase(" FROM ", facts.tree, " WHERE ", tests), inner

    def with_totals(self, scope, left):
        rows, inner = self.its_group(replace(scope, columns=left.columns))
        columns = {self.name("c"): self.some_type(inner) for _ in range(self.pick([1, 2]))}
        totals = (phrase(self.aggregate(inner, kind), f" {name}") for name, kind in columns.items())
        right = self.aliased(phrase("LATERAL (SELECT ", listed(totals), rows, ")"), columns, False)
        tree = node("from", left.tree, self.pick([" JOIN ", " LEFT JOIN "]), right.tree, " ON true")
        return Source(tree, left.columns + right.columns * 5, many=True)

    def beside_its_group(self, scope):
        """A test of a row against those facts."""
        form = self.pick(["exists", "exists and compares", "first", "total", "total", "formula"])
        rows, inner = self.its_group(scope, compares=form == "exists and compares")
        kind = self.some_type(inner)
        if form.startswith("exists"):
            return node("bool", self.pick(["", "NOT "]), "EXISTS (SELECT", rows, ")")
        if form == "first":
            value = self.varying(inner, kind)
            rows = phrase(rows, " ORDER BY ", listed([*self.sort_keys(inner), value]), " LIMIT 1")
        elif form == "total":
            value = self.aggregate(inner, kind)
        else:
            kind = "bigint"
            parts = (self.aggregate(inner, kind) for _ in range(2))
            value = phrase(self.pick(["coalesce(", "int8larger("]), listed(parts), ")")
        own, how = self.expression(scope, kind), self.pick(rules.WORDS["order"])
        return node("bool", "(", own, f" {how} (SELECT ", value, rows, "))")

    def where(self, scope, correlated):
        tests = []
        if correlated and (self.chance(0.3) or not self.uses("outer_anywhere")):
            tests.append(self.tie(scope.columns, scope.outer))
        if correlated and self.chance(0.3) and not self.uses("outer_anywhere", 0.5):
            tests.append(self.comparison(scope.outer, scope.columns, scope))
        if scope.many and not scope.outer and self.queries_left > 0 and self.uses("across", 0.4):
            tests.append(self.beside_its_group(scope))
        for rank in scope.of_type("rank"):
            tests.append(phrase(rank, self.pick([" = 1", " = 1", " = 1", " = 1", " <= 3"])))
        if self.queries_left > 0 and self.uses("subqueries", 0.2 if scope.nesting else 0.75):
            rule = self.pick(self.rules_for(rules.EXPRESSIONS, ["subqueries"], "bool"))
            tests.append(self.fill(rule, scope, "bool", 0))
        tests += [self.expression(scope, "bool") for _ in range(self.pick([0, 0, 0, 1, 1, 1, 2]))]
        tests = [self.optional(test) for test in tests if test]
        self.random.shuffle(tests)
        return self.optional(" WHERE ", listed(tests, " AND ")) if tests else ""

    def rows(self, scope):
        """FROM and WHERE, and the scope that they give."""
        source = self.source(scope)
        scope = replace(scope, columns=source.columns, many=source.many)
        where = self.where(scope, correlated=bool(scope.outer))
        return phrase(" FROM ", source.tree, where), scope
