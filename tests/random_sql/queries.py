"""Makes queries with columns of wanted types. Wherever order decides an answer, it is total."""

from dataclasses import replace

from . import rules
from .expressions import Relation
from .lenient import as_outer_key
from .sources import Query, Sources
from .tree import labelled, listed, node, phrase

SET_OPERATORS = ["UNION", "UNION ALL", "UNION ALL", "INTERSECT", "EXCEPT"]
SET_OPERATORS += ["UNION", "INTERSECT ALL", "EXCEPT ALL"]
MATERIALIZATIONS = ["", "", "MATERIALIZED ", "NOT MATERIALIZED "]
ROUNDS_OF_RECURSION = 3


class Queries(Sources):
    def select(self, outputs, *clauses, prefix=""):
        named = {self.name("c"): output for output in outputs}
        items = listed(labelled(name, output, f" AS {name}") for name, output in named.items())
        columns = {name: output.kind for name, output in named.items()}
        return Query(node("query", "SELECT ", prefix, items, *clauses), columns)

    def order_by(self, query, first=()):
        names = list(query.columns)
        self.random.shuffle(names)
        keys = [labelled(name, self.directed(name)) for name in names]
        return phrase(" ORDER BY ", listed([*first, *keys]))

    def limited(self, query, limit=None):
        if not {"noise", ""}.isdisjoint(query.columns.values()):
            return query
        if limit is None:
            count = self.pick([1, 1, 2, 3, 5, 10, 30, 0])
            # PostgreSQL 18 itself raises 21000 for a lone max() WITH TIES.
            ties = not query.is_total and self.chance(0.15)
            limit = f" FETCH FIRST {count} ROWS WITH TIES" if ties else f" LIMIT {count}"
            limit = phrase(limit, self.optional(self.pick(["", "", "", " OFFSET 1", " OFFSET 4"])))
            limit = self.optional(limit)
        tree = node("query", query.tree, self.optional(self.order_by(query), limit))
        return Query(tree, query.columns)

    def free_types(self, scope, count):
        """For a query whose reader takes any columns."""
        types = [self.some_type(scope) for _ in range(count)]
        if scope.nesting and scope.of_type("id") and self.chance(0.8):
            types.insert(0, "id")
        return types

    def plain(self, scope, types=None):
        clauses, scope = self.rows(scope)
        free = types is None
        types = types or self.free_types(scope, self.pick([1, 2, 3, 4]))
        outputs = [self.expression(scope, kind) for kind in types]
        if self.uses("windows", 0.7) and ((free and scope.nesting) or self.strays()):
            return self.select(self.with_window(scope, outputs, free), clauses)
        if free and scope.nesting and self.uses("volatile", 0.5):
            return self.select([*outputs, self.expression(scope, "noise")], clauses)
        return self.select(outputs, clauses, prefix=self.distinct(0.2 if scope.by_person else 0.6))

    def distinct(self, share):
        return self.optional("DISTINCT ") if self.chance(share) else ""

    def with_window(self, scope, outputs, free):
        if not free:
            return [*outputs[:-1], self.window(scope, outputs[-1].kind, outputs[:-1])]
        kind = "rank" if self.chance(0.5) else self.some_type(scope)
        return [*outputs, self.window(scope, kind, outputs)]

    def first_of_each(self, scope, types=None):
        clauses, scope = self.rows(scope)
        kind = "id" if scope.of_type("id") and not self.strays() else self.some_type(scope)
        key = self.varying(scope, kind)
        types = types or self.free_types(scope, self.pick([1, 2, 3]))
        outputs = [self.expression(scope, kind) for kind in types]
        query = self.select(outputs, clauses, prefix=phrase("DISTINCT ON (", key, ") "))
        order = self.order_by(query, [key, *self.sort_keys(scope)])
        return Query(node("query", query.tree._replace(kind=""), order), query.columns)

    def group_by(self, keys, sets):
        """The keys are labelled."""
        if not sets:
            return self.optional(" GROUP BY ", listed(keys)) if keys else ""
        cut = self.random.randrange(len(keys))
        before, rest = keys[:cut], keys[cut:][:4]
        if self.chance(0.65):
            grouping = phrase(self.pick(["ROLLUP (", "ROLLUP (", "CUBE ("]), listed(rest), ")")
        else:
            subsets = [rest] + [[key for key in rest if self.chance(0.5)] for _ in range(2)]
            sets = (self.optional("(", listed(subset), ")") for subset in subsets)
            grouping = phrase("GROUPING SETS (", listed(sets), ")")
        items = listed([*before, grouping, *keys[cut + 4 :]])
        return self.optional(" GROUP BY ", self.distinct(0.1), items)

    def grouped(self, scope, types=None, key_types=None, simple_keys=False):
        clauses, rows = self.rows(scope)
        unique = key_types is not None
        by_person = scope.by_person and not self.strays()
        if not unique and by_person:
            key_types = ["id"] + [self.some_type(rows)] * (types is None and self.chance(0.25))
        elif not unique and types:
            key_types = [kind for kind in types if self.chance(0.9 if kind == "id" else 0.4)]
            key_types += [self.some_type(rows)] if self.chance(0.2) else []
        elif not unique:
            counts = [0, 0, 0, 1, 1] if scope.nesting else [0, 0, 1, 1, 1, 2, 2, 3]
            key_types = self.free_types(rows, self.pick(counts))
        make = self.column if simple_keys or by_person else self.varying
        keys = [make(rows, kind) for kind in key_types]
        keys = [self.varying(rows, key.kind) if key.sql().isdigit() else key for key in keys]
        outer = [column for column in rows.outer if column.kind not in ("noise", "rank", "")]
        if outer and not (unique or types) and self.uses("outer_anywhere", 0.5):
            keys.insert(self.random.randint(0, len(keys)), self.pick(outer))
        if rows.columns:
            keys = [as_outer_key(key, rows.columns[0]) if key in outer else key for key in keys]
        scope = replace(rows, columns=tuple(keys), ungrouped=rows, many=rows.many and bool(keys))
        if types is None:
            kinds = ["bigint", "numeric", self.some_type(rows), self.some_type(rows)]
            rest = [self.pick(kinds) for _ in range(self.pick([1, 1, 2, 3]))]
        else:
            rest = types
        shown = [] if types and not unique else [key for key in keys if unique or self.chance(0.95)]
        outputs = shown + [self.over_groups(scope, kind) for kind in rest]
        sets = keys and not (unique or by_person) and self.uses("grouping_sets", 0.7)
        own = [key for key in keys if not set(key.walk()).isdisjoint(rows.columns)]
        if sets and own and types is None and self.chance(0.4):
            outputs.append(node("int", "GROUPING(", self.pick(own), ")"))
        if types is None and not scope.nesting and not unique and self.uses("statistics", 0.4):
            outputs.append(self.call(self.pick(rules.FINAL_AGGREGATES), rows, ""))
        elif keys and not (unique or by_person) and self.uses("windows", 0.5):
            outputs = self.with_window(scope, outputs, types is None)
        having = self.chance(0.3 if keys else 0.05)
        having = self.optional(" HAVING ", self.expression(scope, "bool")) if having else ""
        group_by = self.group_by([self.optional(key) for key in keys], sets)
        if not keys and not any(
            output.sql().startswith(rules.PLAIN_AGGREGATES) for output in outputs
        ):
            group_by = " GROUP BY ()"  # It may have drawn no aggregate.
        query = self.select(outputs, clauses, group_by, having, prefix=self.distinct(0.03))
        return query._replace(is_total=not keys)

    def over_groups(self, scope, kind):
        if scope.of_type(kind) and kind == "id":
            return self.pick(scope.of_type(kind))
        if self.chance(0.75):
            return self.aggregate(scope.ungrouped, kind)
        return self.expression(scope, kind)

    def set_operation(self, scope, types=None):
        inner = replace(scope, nesting=scope.nesting + 1)
        types = types or ["id"] * self.chance(0.8) + [self.some_type(scope)] * self.chance(0.4)
        types = types or ["id"]
        inner = replace(inner, by_person=scope.by_person and (types == ["id"] or self.ventures()))
        left, right = self.query(inner, types), self.nested(inner, types)
        operator = self.pick(SET_OPERATORS)
        tree = node("query", "(", left.tree, f") {operator} (", right.tree, ")")
        return Query(tree, left.columns)

    def common_table(self, scope):
        """One item of WITH, and what it names."""
        inner = replace(scope, nesting=scope.nesting + 1)
        name = self.name("w")
        if self.uses("recursion"):
            query = self.recursion(inner, name)
        else:
            query = self.nested(replace(inner, by_person=self.chance(0.7)))
        how = self.optional(self.pick(MATERIALIZATIONS))
        return self.optional(f"{name} AS ", how, "(", query.tree, ")"), Relation(
            name, query.columns
        )

    def with_query(self, scope, body):
        """`body` makes the query that follows, from its scope."""
        items = []
        while not items or (self.queries_left > 0 and self.chance(0.3)):
            item, relation = self.common_table(scope)
            items.append(item)
            scope = replace(scope, common=(*scope.common, relation))
        query = body(scope)
        start = "WITH RECURSIVE " if self.uses("recursion") else "WITH "
        tree = node("query", self.optional(start, listed(items), " "), query.tree)
        return Query(tree, query.columns)

    def recursion(self, scope, name):
        """Its first column counts the rounds, and the second is a participant."""
        self.queries_left -= 1
        kind = self.some_type(scope)
        kind = kind if kind in ("id", "int", "bigint", "date", "bool") else "int"

        def outputs(rounds, inner):
            values = (self.expression(inner, wanted) for wanted in ("id", kind))
            casts = (phrase("(", value, f")::{rules.SQL_TYPES[value.kind]}") for value in values)
            return [rounds, *map(node, ["id", kind], casts)]

        clauses, inner = self.rows(scope)
        start = self.select(outputs(node("int", "1"), inner), clauses, prefix=self.distinct(0.7))
        earlier = self.aliased(name, start.columns, many=True)
        rounds, facts = earlier.columns[0].sql(), self.facts()  # As text, it can't be shrunk away.
        inner = replace(scope, columns=earlier.columns + facts.columns, many=True, rescanned=True)
        tie = phrase(" ON ", earlier.columns[1], " = ", facts.columns[0])
        test = self.optional(" AND ", self.expression(inner, "bool"))
        step = self.select(
            outputs(node("round", f"{rounds} + 1"), inner),
            phrase(" FROM ", earlier.tree, " JOIN ", facts.tree, tie),
            phrase(" WHERE ", rounds, f" < {ROUNDS_OF_RECURSION}", test),
        )
        if self.chance(0.4):
            step = self.through_with(step)
        elif self.chance(0.3):
            tree = node("query", start.tree, " UNION ALL (", step.tree, ")")
            return Query(tree, start.columns)
        return Query(node("query", start.tree, " UNION (", step.tree, ")"), start.columns)

    def through_with(self, query):
        """Rows of the query, from a WITH that is read once or twice."""
        name, how = self.name("w"), self.optional(self.pick(MATERIALIZATIONS))
        a, b = (self.aliased(name, query.columns, many=True) for _ in range(2))
        source = a.tree
        if self.chance(0.6):
            same = listed(map(phrase, a.columns, [" = "] * len(a.columns), b.columns), " AND ")
            source = node("from", a.tree, " JOIN ", b.tree, " ON ", same)
        body = self.select(a.columns, " FROM ", source)
        tree = node("query", f"WITH {name} AS ", how, "(", query.tree, ") ", body.tree)
        return Query(tree, body.columns)

    def query(self, scope, types=None):
        if self.queries_left > 0:
            if not scope.common and (self.uses("recursion") or self.uses("with", 0.7)):
                return self.with_query(scope, lambda inner: self.simple_query(inner, types))
            if self.uses("set_operations", 0.6 if scope.nesting else 0.2):
                query = self.set_operation(scope, types)
                return self.limited(query) if self.may_limit(scope) else query
        return self.simple_query(scope, types)

    def first_across(self, scope):
        """The first rows of groups that span participants. Tied rows show the same."""
        clauses, rows = self.rows(scope)
        if is_grouped := self.chance(0.4):
            kinds = self.pick(["id", self.some_type(rows)]), self.some_type(rows)
            keys = tuple(self.varying(rows, kind) for kind in kinds)
            clauses = phrase(clauses, " GROUP BY ", listed(keys))
            rows = replace(rows, columns=keys, ungrouped=rows)
        groups, order = (
            [self.varying(rows, self.some_type(rows)) for _ in range(self.pick(counts))]
            for counts in ([0, 1, 1, 1, 2], [0, 1, 1, 2, 3])
        )
        if is_grouped and self.chance(0.6):
            groups, order = (
                [keys[1]],
                [self.aggregate(rows.ungrouped, self.some_type(rows)), *order],
            )
        order = order or [self.varying(rows, "int")] * (not groups)
        directed = [self.directed(key) for key in order]
        if groups and self.chance(0.35):
            prefix = phrase("DISTINCT ON (", listed(groups), ") ")
            by = phrase(" ORDER BY ", listed(groups + directed))
            return self.select(groups + order, clauses, by, prefix=prefix)
        window = [phrase("PARTITION BY ", listed(groups))] * bool(groups)
        window += [phrase("ORDER BY ", listed(directed))] * bool(order)
        call = self.pick([*rules.RANKS, "row_number()"])
        rank = node("rank", call, " OVER (", listed(window, " "), ")")
        ranked = self.derived(scope, query=self.select([*groups, *order, rank], clauses))
        *values, rank = ranked.columns
        where = phrase(" WHERE ", rank, self.pick([" = 1", " = 2", " <= 2", " < 6"]))
        return self.select([*values, rank._replace(kind="bigint")], " FROM ", ranked.tree, where)

    def simple_query(self, scope, types=None):
        if not (types or scope.outer) and self.uses("across", 0.5):
            return self.first_across(scope)
        if scope.by_person and self.chance(0.1) and (not (types or scope.outer) or self.ventures()):
            return self.first_of_each(scope, types)
        if scope.by_person:
            groups = self.chance(0.45) and (not scope.outer or self.ventures())
        else:
            # A plain select shows all that a lateral subquery gives.
            groups = self.chance(0.6 if "lateral" in self.features and not scope.nesting else 0.93)
        query = self.grouped(scope, types) if groups else self.plain(scope, types)
        return self.limited(query) if self.may_limit(scope) else query

    def may_limit(self, scope):
        return self.chance(0.3) and (
            not scope.by_person or self.strays() or (scope.outer and self.ventures())
        )

    def nested(self, scope, types=None):
        self.queries_left -= 1
        return self.query(scope, types)

    def subquery(self, scope, types, one_row):
        inner = scope.inside()
        if scope.ungrouped and self.chance(0.2):  # An aggregate of this query, inside that one.
            column = self.pick(scope.ungrouped.columns)
            if column.kind in ("int", "numeric", "text", "date"):
                inner = replace(inner, outer=(node(column.kind, "max(", column, ")"), *inner.outer))
        apart = 0.45 if types == ["id"] or one_row or not inner.by_person else 0.8
        if self.chance(apart) and not self.uses("outer_anywhere", 0.8):
            by_person = inner.by_person and types == ["id"] and not one_row
            inner = replace(inner, outer=(), rescanned=False, by_person=by_person)
        return (self.one_row(inner, types) if one_row else self.nested(inner, types)).tree

    def one_row(self, scope, types=None):
        self.queries_left -= 1
        if self.chance(0.88):
            return self.grouped(scope, types, key_types=[])
        return self.limited(self.plain(scope, types), " LIMIT 1")
