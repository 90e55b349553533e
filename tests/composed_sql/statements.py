"""Makes statements from the forms."""

import itertools
import random
import re

from .forms import FORMS, LAST, RARE
from .tables import named

PAIRS = list(itertools.product(FORMS["rows"], repeat=2))
ID_CHOICES = ["bigint", "bigint", "integer", "text"]


class Composer:
    def __init__(self, seed):
        self._chooser = random.Random(seed)
        self._aliases = (f"t{number}" for number in itertools.count(1))

    def statement(self, chain, depth):
        """Has each form of `chain` inside the one before. What is beside them is `depth` deep."""
        id_type = self._chooser.choice(ID_CHOICES)
        return named(self._expand("statement", [], [], chain, depth), id_type)

    def _form(self, kind, outer, chain, depth):
        if kind == "rows" and chain:
            form = chain[0]
        else:
            is_last = kind in LAST and self._chooser.random() * 2 >= depth + (kind != "rows")
            forms = (LAST if is_last else FORMS)[kind]
            form = self._chooser.choice([f for f in forms if outer or not _needs_outer(f)])
        while choice := re.search(r"\[([^][]*)\]", form):
            form = form.replace(choice[0], self._chooser.choice(choice[1].split("|")), 1)
        return form

    def _expand(self, kind, given, outer, chain, depth):
        if kind in ("rows", "table"):
            given, outer = [], outer + given
        form = self._form(kind, outer, chain, depth)
        if kind == "rows" and chain:
            chain = chain[1:]
        elif kind in LAST:
            depth -= 1
        names = {letter: next(self._aliases) for letter in "abcd" if f"${letter}" in form}
        for letters, aliases in ("xy", given), ("op", outer):
            names |= {letter: self._chooser.choice(aliases) for letter in letters if aliases}
        holes = [hole.start() for hole in re.finditer(r"\{(rows|own)\b", form)]
        heir = self._chooser.choice(holes) if holes else None

        def fill(hole):
            if hole["alias"]:
                return names[hole["alias"]]
            kind, *lists = hole["form"].split()
            lists = [[names[letter] for letter in letters] for letters in lists]
            own, further = lists + [given, outer][len(lists) :]
            return self._expand(kind, own, further, chain * (hole.start() == heir), depth)

        return re.sub(r"\$(?P<alias>[a-z])|\{(?P<form>[a-z_ ]+)\}", fill, form)


def _needs_outer(form):
    return "$o" in form or "{link a}" in form


def small_statement(number):
    """Any len(PAIRS) numbers in a row put every form of rows inside every other."""
    return Composer(f"small {number}").statement(PAIRS[number % len(PAIRS)], 0)


def deep_statement(number):
    chooser = random.Random(f"chain {number}")
    chain = chooser.choices(FORMS["rows"], k=chooser.choice([1, 2, 3, 3, 4]))
    return Composer(f"deep {number}").statement(chain, int(len(chain) < 3))


def rare_statement(number):
    """A rare form inside another form, or around one."""
    chooser = random.Random(f"place {number}")
    chain = [f"({chooser.choice(RARE)})", chooser.choice(FORMS["rows"])]
    chooser.shuffle(chain)
    return Composer(f"rare {number}").statement(chain, 0)
