"""Every small join on the participant, under every reader that lets it be made as one scan."""

import itertools

from .tables import named

EACH = "(SELECT pid, max(day) AS day, min(cost) AS cost FROM @visits WHERE {} GROUP BY 1)"
SIDES = [
    ("@visits", "@visits"),
    ("@placed", "@visits"),
    ("@visits", "@placed"),
    ("@visits", "@episodes"),
    ("@pairs", EACH.format("cost > 3")),
    (EACH.format("pid < 3"), EACH.format("pid IN (2, 3)")),
]
JOINS = ["JOIN", "LEFT JOIN", "FULL JOIN"]
DEARER = "(SELECT count(*) FROM @visits v WHERE v.pid = a.pid AND v.cost > b.cost)"
CONDITIONS = ["", "AND b.day > a.day", f"WHERE {DEARER} < 2"]
# The sides give x and y. A plan scans the side that is read first, so both orders are tried.
VALUES = [("a.cost", "b.cost"), ("b.cost", "a.cost"), ("a.cost", DEARER)]
READERS = [
    "SELECT DISTINCT x, y FROM {}",
    "SELECT max(y) FROM {} WHERE x > 4",
    "SELECT count(*) FROM (SELECT DISTINCT pid, y FROM {} WHERE x > 2) d",
    "SELECT max(x), count(*) FROM (SELECT DISTINCT ON (pid, y) * FROM {} ORDER BY pid, y, x) f",
    """SELECT DISTINCT pid, x FROM (
       SELECT *, rank() OVER (PARTITION BY pid ORDER BY y) n FROM {} WHERE x > 0) r WHERE n = 1""",
    "SELECT pid FROM {} UNION SELECT pid FROM @visits WHERE cost > 4",
    "SELECT count(*) FROM @visits o WHERE EXISTS (SELECT FROM {} WHERE pid = o.pid AND y > o.cost)",
]


def self_joins():
    for (a, b), join, condition, (x, y), reader in itertools.product(
        SIDES, JOINS, CONDITIONS, VALUES, READERS
    ):
        pid = "coalesce(a.pid, b.pid)" if join == "FULL JOIN" else "a.pid"
        pairs = (
            f"(SELECT {pid} AS pid, {x} AS x, {y} AS y "
            f"FROM {a} a {join} {b} b ON a.pid = b.pid {condition}) p"
        )
        yield named(reader.format(pairs), "bigint")
