"""Makes expressions of a wanted type from the columns that are in scope."""

import random
import re
from abc import ABC, abstractmethod
from dataclasses import dataclass, replace

from . import rules
from .lenient import lenient_form, lenient_subquery
from .tree import Node, labelled, listed, node, phrase

HOLE = re.compile(r"{([\w:,]+)}")
PLAIN_TYPES = ["int", "bigint", "numeric", "numeric", "float", "text", "text", "date", "bool"]


@dataclass(frozen=True)
class Relation:
    name: str
    columns: dict[str, str]  # The type of each.
    small: bool = False


@dataclass(frozen=True)
class Scope:
    columns: tuple[Node, ...] = ()  # After grouping, the keys.
    outer: tuple[Node, ...] = ()
    ungrouped: "Scope | None" = None  # Where aggregates may stand, the scope of their arguments.
    common: tuple[Relation, ...] = ()  # What WITH has named.
    nesting: int = 0
    many: bool = False  # Whether `columns` have as many rows as the facts.
    rescanned: bool = False  # Whether `outer` has.
    by_person: bool = False  # Whether the nodes can run this only as a part of a query around it.

    def inside(self):
        """The scope of a subquery that stands here."""
        visible = tuple(column for column in self.columns if not column.children())
        if self.rescanned and self.many:  # Correlating twice over takes cubic time.
            visible = ()
        rescanned = self.rescanned or self.many
        outer = visible + self.outer
        return Scope((), outer, None, self.common, self.nesting + 1, False, rescanned, self.many)

    def of_type(self, kind):
        return [column for column in self.columns if column.kind == kind]


class Expressions(ABC):
    def __init__(self, seed, without=()):
        self.random = random.Random(seed)
        drawn = [name for name, share in rules.FEATURES.items() if self.chance(share)]
        if "outer_anywhere" in drawn and "subqueries" not in drawn:
            drawn.append(self.pick(["subqueries", "subqueries", "lateral"]))
        chooser = random.Random(f"meeting {seed}")
        if is_meeting := chooser.random() < rules.SHARE_OF_MEETINGS:
            drawn = chooser.choice(rules.MEETINGS)
        self.features = [name for name in drawn if name not in without]
        self.special_types = [
            kind for name in self.features for kind in rules.TYPES_OF_FEATURE.get(name, [])
        ]
        self.depth = self.pick([0, 1, 1, 1, 2, 2, 3])
        self.queries_left = self.pick([1, 2, 2, 3, 3, 4])
        if is_meeting:  # More would often hide what the features do to each other.
            self.depth, self.queries_left = chooser.choice([0, 0, 1]), chooser.choice([1, 1, 2])
        self.names = 0

    @abstractmethod
    def subquery(self, scope, types, one_row):
        """A query that may read the scope's columns."""

    def chance(self, share):
        return self.random.random() < share

    def pick(self, choices):
        return self.random.choice(choices)

    def uses(self, feature, share=1.0):
        return feature in self.features and self.chance(share)

    def strays(self):
        """Whether to risk a shape that brings facts to the gateway."""
        return self.chance(0.7 if "any_shape" in self.features else 0.02)

    def ventures(self):
        """Whether to use a shape that the nodes run only in steps, for each participant."""
        return self.uses("studies", 0.7) or self.strays()

    def name(self, prefix):
        self.names += 1
        return f"{prefix}{self.names}"

    def optional(self, *parts):
        return labelled(self.name("optional"), *parts)

    def some_type(self, scope):
        """One that can be shown and sorted, and most often one that the scope has."""
        if self.special_types and self.chance(0.35):
            return self.pick(self.special_types)
        columns = (scope.ungrouped or scope).columns
        kinds = [column.kind for column in columns if column.kind in rules.SQL_TYPES]
        kinds = [kind for kind in kinds if kind != "noise"]
        return self.pick(kinds if kinds and self.chance(0.85) else PLAIN_TYPES)

    def expression(self, scope, kind, depth=None):
        depth = self.random.randint(0, self.depth) if depth is None else depth
        outer = [column for column in scope.outer if column.kind == kind]
        if outer and self.uses("outer_anywhere", 0.2):
            return self.pick(outer)
        if depth <= 0 and kind == "bool" and self.chance(0.85):
            return self.fill(self.pick(rules.TESTS), scope, kind, 0)
        # A statement's features should show even where it is shallow.
        if (depth in (0, -1) and self.chance(0.3)) or (depth > 0 and self.chance(0.5)):
            features = [name for name in self.features if name != "subqueries" or self.chance(0.4)]
            choices = self.rules_for(rules.EXPRESSIONS, features, kind)
            if choices:
                return self.fill(self.pick(choices), scope, kind, depth - 1)
        if depth > 0 and kind != "noise" and (kind != "id" or self.chance(0.1)):
            choices = self.rules_for(rules.EXPRESSIONS, [""], kind)
            return self.fill(self.pick(choices), scope, kind, depth - 1)
        return self.literal(kind) if self.chance(0.08) else self.column(scope, kind, depth)

    def rules_for(self, grammar, features, kind):
        """Those of one of the features, if any has some."""
        found = []
        for feature in features:
            by_type = grammar.get(feature, {})
            choices = by_type.get(kind, [])
            # Rules that suit any type shouldn't crowd the type's own out.
            if kind not in ("noise", "bool") and (self.chance(0.4) or not (choices or feature)):
                choices = choices + by_type.get("any", [])
            if self.queries_left <= 0:
                choices = [rule for rule in choices if not re.search("{(rows|one|scalar)", rule)]
            if choices:
                found.append(choices)
        return self.pick(found) if found else []

    def literal(self, kind):
        return node(kind, self.pick(rules.LITERALS[kind]))

    def column(self, scope, kind, depth=0):
        """A column or an aggregate, or else the nearest thing."""
        own = scope.of_type(kind)
        outer = [column for column in scope.outer if column.kind == kind]
        share = 0.3 if own or scope.ungrouped else 0.8
        anywhere = not scope.by_person or self.uses("outer_anywhere")
        if outer and self.chance(share) and (anywhere or not own):
            return self.pick(outer)
        if scope.ungrouped and kind != "noise" and not (own and self.chance(0.3)):
            return self.aggregate(scope.ungrouped, kind)
        if own:
            return self.pick(own)
        for feature in "", "times", "intervals", "collations":
            choices = rules.EXPRESSIONS[feature].get(kind, [])
            sources = {f"{{{column.kind}}}" for column in scope.columns}
            choices = [rule for rule in choices if any(source in rule for source in sources)]
            if choices and depth > -2 and (not feature or kind in ("interval", "blind")):
                return self.fill(self.pick(choices), scope, kind, -2)
        return self.literal(kind)

    def varying(self, scope, kind):
        """An expression that isn't a bare constant, which GROUP BY would take for a position."""
        made = self.expression(scope, kind)
        if made.sql() in rules.LITERALS[kind]:
            made = self.column(scope, kind)
        if made.sql() in rules.LITERALS[kind]:
            return node(kind, "coalesce(", made, ")")
        return made

    def fill(self, rule, scope, kind, depth, bound=None):
        """Fills the rule's holes."""
        if bound is None:
            is_general = any(
                rule in by_type.get("any", ()) for by_type in rules.EXPRESSIONS.values()
            )
            bound = kind if is_general else self.some_type(scope)
        parts = HOLE.split(rule)
        for at in range(1, len(parts), 2):
            hole, _, types = parts[at].replace("T", bound).partition(":")
            if hole in rules.WORDS:
                parts[at] = self.pick(rules.WORDS[hole])
            elif hole == "again":
                parts[at] = parts[1]
            elif hole == "literal":
                parts[at] = self.literal(types)
            elif hole == "column":
                parts[at] = self.column(scope, types)
            elif hole == "scalar":
                query = self.subquery(scope, [types], one_row=False)
                parts[at] = Node(types, ("(", query, ")"), lenient=lenient_subquery(types))
            elif hole in ("rows", "one"):
                parts[at] = self.subquery(scope, types.split(","), one_row=hole == "one")
            else:
                below = depth if depth <= 0 else self.random.randint(0, depth)
                parts[at] = self.expression(scope, hole, below)
        return Node(kind, tuple(parts), lenient=lenient_form(rule, kind))

    def aggregate(self, scope, kind, for_window=False):
        features = [""] + [name for name in self.features if name in rules.AGGREGATES]
        if (scope.by_person or for_window) and not self.ventures():
            features = [""]
        choices = self.rules_for(rules.AGGREGATES, features, kind)
        if for_window:
            plain = [rule for rule in choices if not re.search("WITHIN|DISTINCT", rule)]
            choices = [rule for rule in plain if not rule.startswith(rules.ORDER_MATTERS)]
        rule = self.pick(choices or ["max({T})"])
        return self.call(rule, scope, kind, for_window)

    def call(self, rule, scope, kind, for_window=False):
        """An aggregate with any of its clauses."""
        bound = self.some_type(scope) if rule.startswith("count") or not kind else kind
        for attempt in range(3):
            # With outer columns alone, it would be an aggregate of the outer query.
            inner = replace(scope, outer=()) if attempt == 2 else scope
            made = self.fill(rule, inner, kind, self.random.randint(0, self.depth), bound)
            leaves = set(made.walk())
            if leaves.isdisjoint(scope.outer) or not leaves.isdisjoint(scope.columns):
                break
        parts, arguments = list(made.parts), made.children()
        if len(arguments) == 1 and not for_window and not re.search("WITHIN|DISTINCT", rule):
            distinct = self.uses("aggregate_clauses", 0.25)
            distinct = distinct and (rule.startswith(rules.PLAIN_AGGREGATES) or self.strays())
            if distinct:
                function, _, rest = parts[0].partition("(")
                parts[:1] = [f"{function}(", self.optional("DISTINCT "), rest]
            if rule.startswith(rules.ORDER_MATTERS) or self.uses("aggregate_clauses", 0.1):
                keys = [] if distinct else self.sort_keys(scope)
                order = phrase(" ORDER BY ", listed([*keys, self.directed(arguments[0])]))
                if not rule.startswith(rules.ORDER_MATTERS):
                    order = self.optional(order)
                parts[-1:] = [parts[-1].removesuffix(")"), order, ")"]
        if self.uses("aggregate_clauses", 0.35):
            parts.append(self.optional(" FILTER (WHERE ", self.expression(scope, "bool"), ")"))
        if rule.startswith("array_agg"):
            parts = ["(", *parts, ")[1]"]
        return Node(kind, tuple(parts))

    def directed(self, key):
        return phrase(key, self.optional(self.pick(rules.DIRECTIONS)))

    def sort_keys(self, scope):
        keys = (self.varying(scope, self.some_type(scope)) for _ in range(self.pick([1, 1, 2])))
        return [self.optional(self.directed(key)) for key in keys]

    def window(self, scope, kind, shown):
        """A window function. Rows that tie in its order are alike in all that is `shown`."""
        ids = scope.of_type("id")
        free = bool(scope.ungrouped) or self.strays()  # PostgreSQL runs any window over groups.
        keys = [self.pick(ids)] if ids and (not free or self.chance(0.5)) else []
        share = 0.5 if free else 0.3
        if self.uses("exchanges", 0.8):
            keys, free, share = [], True, 0.85
        free = free or self.ventures()
        if free and self.chance(share):
            keys.append(self.varying(scope, self.some_type(scope)))
        partition = phrase("PARTITION BY ", listed(keys)) if keys else ""
        order, frame = self.sort_keys(scope), ""
        if kind == "rank" and self.chance(0.5):
            call = phrase(self.pick(rules.RANKS))
        elif kind == "rank":
            numbering = "ntile(3)" if free and self.chance(0.3) else "row_number()"
            call, order = phrase(numbering), order + shown
        elif self.chance(0.4):
            rule = self.pick(rules.POSITIONS) if free else rules.POSITIONS[0]
            call = self.fill(rule, scope, "", 0, kind)
            order += [*shown, *call.children()] if free else call.children()
            frame = self.pick(["", "", *rules.FRAMES_OF_ROWS]) if free else ""
        else:
            call = self.aggregate(scope, kind, for_window=True)._replace(kind="")
            frame = self.pick(rules.FRAMES_OF_PEERS)
            if not free or self.chance(0.3):
                order, frame = [], ""
            elif self.uses("studies", 0.5):
                by = self.pick(list(rules.FRAMES_OF_VALUES))
                order = [self.directed(self.varying(scope, by))]
                frame = self.pick(rules.FRAMES_OF_VALUES[by])
        clauses = [partition, phrase("ORDER BY ", listed(order)) if order else "", frame]
        return node(kind, call, " OVER (", listed(clauses, " "), ")")
