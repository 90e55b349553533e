"""Statements as trees that remember what shrinking needs to know."""

from collections.abc import Iterator
from typing import NamedTuple


class Node(NamedTuple):
    kind: str  # A type, "query" or "from". Nodes of one kind may stand for each other.
    parts: tuple["str | Node", ...]
    separator: str = ""
    label: str = ""  # Nodes with the same label may be left out, all together.
    lenient: str = ""  # A format over the child nodes that doesn't raise errors: see judge.py.

    def sql(self, lenient: bool = False) -> str:
        if lenient and self.lenient:
            return self.lenient.format(*(child.sql(True) for child in self.children()))
        texts = (part if isinstance(part, str) else part.sql(lenient) for part in self.parts)
        return self.separator.join(filter(None, texts))

    def children(self) -> list["Node"]:
        return [part for part in self.parts if isinstance(part, Node)]

    def walk(self) -> Iterator["Node"]:
        yield self
        for child in self.children():
            yield from child.walk()


def node(kind, *parts):
    return Node(kind, parts)


def phrase(*parts):
    return Node("", parts)


def listed(items, separator=", "):
    return Node("", tuple(items), separator)


def labelled(label, *parts):
    return Node("", parts, label=label)
