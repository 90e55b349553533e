"""Cuts a statement down for as long as it keeps a property."""

from . import rules
from .tree import Node, node

SIMPLEST = {kind: node(kind, literals[0]) for kind, literals in rules.LITERALS.items()}
SIMPLEST["table"] = node("table", "facts")
NOTHING = node("")


def _substitute(tree, change):
    """`change` gives a node's replacement, or None to look inside it."""
    if (replacement := change(tree)) is not None:
        return replacement
    parts = (_substitute(part, change) if isinstance(part, Node) else part for part in tree.parts)
    return tree._replace(parts=tuple(parts))


def _changes(part):
    """Equal nodes change together, as a key must in GROUP BY and in the select list."""
    if part.label:
        yield lambda other: NOTHING if other.label == part.label else None
    if part.kind:
        inner = [below for below in part.walk() if below.kind == part.kind][1:]
        inner.sort(key=lambda below: len(below.sql()))
        for smaller in [*inner, *([SIMPLEST[part.kind]] if part.kind in SIMPLEST else [])]:
            yield lambda other, smaller=smaller: smaller if other == part else None


def simpler(tree):
    """Each statement that one change makes of it."""
    return (_substitute(tree, change) for part in tree.walk() for change in _changes(part))


def shrink(tree, holds):
    """No single change to the result keeps `holds`, which must also reject ill-formed SQL."""
    tried = set()

    def step(part):
        for change in _changes(part):
            candidate = _substitute(tree, change)
            sql = candidate.sql()
            if len(sql) < len(tree.sql()) and sql not in tried:
                tried.add(sql)
                if holds(candidate):
                    return candidate
        return None

    while True:
        before, at = tree, 0
        while at < len(parts := list(tree.walk())):
            if smaller := step(parts[at]):
                tree = smaller
            else:
                at += 1
        if tree is before:
            return tree
