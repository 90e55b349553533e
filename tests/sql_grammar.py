"""Random, deeply nested statements over sql_table's facts and the tables of shapes/setup.sql.

Each {name} is replaced by one of that name's rules. The rules before `None` end the recursion.
"""

import random
import re

RULES = {
    "int": [
        *["minutes", "age", "year", "3", "-7", "NULL::int"],
        None,
        *["({int} + {int})", "({int} - {int})", "({int} % 5 * {int})", "abs({int})"],
        *["({int} / nullif({int}, 0))", "({int} % nullif({int}, 0))", "length({text})"],
        *["({date} - {date})", "({bool})::int", "({numeric} % 1000)::int", "({float})::int"],
        *["width_bucket({numeric}, -5, 300.5, 6)", "width_bucket({float}, 0, 64, 8)"],
        *["coalesce({int}, {int})", "least({int}, {int})", "nullif({int}, {int})"],
        *[
            "CASE WHEN {bool} THEN {int} ELSE 0 END",
            "CASE {int} WHEN 5 THEN 1 WHEN {int} THEN 2 END",
        ],
    ],
    "numeric": [
        *["cost", "cost", "2.5", "0.125", "100::numeric", "age::numeric"],
        None,
        *[
            "({numeric} + {numeric})",
            "({numeric} - {int})",
            "({numeric} * {numeric})",
            "(- {numeric})",
        ],
        *["({numeric} / nullif({numeric}, 0))", "({numeric} % nullif({numeric}, 0))"],
        *["round({numeric}, 1)", "floor({numeric} / 7)", "ceil({numeric})", "trunc({numeric}, -1)"],
        *["round({numeric} / nullif({int}, 0), 2)", "extract(month FROM {date})"],
        *["coalesce({numeric}, {numeric})", "greatest({numeric}, {numeric})"],
        *["CASE WHEN {bool} THEN {numeric} ELSE 0 END", "CASE WHEN {bool} THEN {numeric} END"],
    ],
    # These stay exact in binary, so that the order of a sum can't matter.
    "float": [
        *["lab", "lab", "0.5::float8", "minutes::float8"],
        None,
        *["({float} + {float})", "({float} / 4)", "floor({float} / 8)", "round({float})"],
        *["abs({float})", "coalesce({float}, 0)", "CASE WHEN {bool} THEN {float} ELSE {int} END"],
    ],
    "text": [
        *["region", "clinic", "dx", "sex", "dose", "'A1'::text", "'north'::text"],
        None,
        *["lower({text})", "left({text}, 1)", "({text} || {text})", "({int})::text"],
        *["({numeric})::text", "coalesce({text}, {text})", "greatest({text}, {text})"],
        *["nullif({text}, {text})", "CASE WHEN {bool} THEN {text} ELSE {text} END"],
    ],
    "date": [
        *["day", "day", "date '2024-02-29'"],
        None,
        *[
            "({date} + {int} % 400)",
            "date_trunc('month', {date})::date",
            "coalesce({date}, {date})",
        ],
    ],
    "bool": [
        *["smoker", "dx LIKE 'A%'", "cost > 300", "age < 40", "sex = 'F'", "lab IS NULL"],
        None,
        *["({bool} AND {bool})", "({bool} OR {bool})", "(NOT {bool})", "(({bool}) IS NOT TRUE)"],
        *[
            "({int} {compare} {int})",
            "({numeric} {compare} {numeric})",
            "({float} {compare} {int})",
        ],
        *["({text} {compare} {text})", "({date} {compare} {date})", "(({bool}) = ({bool}))"],
        *[
            "({numeric} {compare} 99.5)",
            "({date} < {date} + interval '1 month')",
            "({value} IS NULL)",
        ],
        *["({int} {in} (5, 10, 2024))", "({text} {in} ('A1', 'c2', 'a'))", "({text} ~ '[1h]')"],
        *["({text} {in} (SELECT code FROM keyed))", "(pid {in} ({people}))"],
    ],
    "people": [
        "SELECT pid FROM visits WHERE dx = 'B2'",
        "SELECT id FROM people",
        None,
        "SELECT pid FROM visits WHERE {bool} AND dx < 'A4'",
        "SELECT pid FROM visits WHERE {bool} GROUP BY pid HAVING {person_test}",
        "SELECT pid FROM visits WHERE {bool} {set_operator} SELECT pid FROM visits WHERE {bool}",
    ],
    "person_test": [
        "count(*) > 3",
        None,
        *["bool_or({bool})", "NOT bool_and({bool})", "max({text}) > 'B'", "avg({int}) > 40.5"],
        *[
            "sum({int}) > count(DISTINCT {value})",
            "min({date}) FILTER (WHERE {bool}) < max({date})",
        ],
        *["min({numeric}) < 9", "max(CASE WHEN {bool} THEN 2 ELSE 0 END) = 0"],
    ],
    # Of equal numerics or zeros that print differently, PostgreSQL shows any one.
    "key": ["{int}", "{text}", "{date}", "({bool})", "round({numeric}, 3)", "({float} + 0)"],
    "value": ["{int}", "{text}", "{date}", "{numeric}", "{float}"],
    "call": [
        *["count(*)", "count({value})", "count(DISTINCT {value})", "count(DISTINCT pid)"],
        *["sum({int})", "sum({numeric})", "avg({int})", "avg({numeric})", "avg({float})"],
        *[
            "min({text})",
            "max({date})",
            "max({int})",
            "min(round({numeric}, 4))",
            "bool_or({bool})",
        ],
        *["stddev({numeric})", "var_pop({int})", "sum(DISTINCT {int})"],
        *[
            "percentile_disc(0.3) WITHIN GROUP (ORDER BY {text})",
            "mode() WITHIN GROUP (ORDER BY {int})",
        ],
    ],
    "aggregate": ["{call}", "{call}", "{call} FILTER (WHERE {bool})"],
    "compare": ["<", "<=", "=", "<>", ">=", ">", "IS DISTINCT FROM"],
    "in": ["IN", "NOT IN"],
    "set_operator": ["UNION", "INTERSECT", "EXCEPT"],
    "statement": [
        "SELECT {aggregate}, {aggregate} FROM visits WHERE {bool}",
        "SELECT {key}, {aggregate}, {aggregate} FROM visits WHERE {bool} GROUP BY 1",
        "SELECT sex, {key}, {aggregate} FROM women WHERE {bool} GROUP BY 1, 2 HAVING count(*) > 2 "
        "ORDER BY 3 DESC, 2 LIMIT 5",
        "SELECT category, {key}, {aggregate} FROM visits LEFT JOIN keyed ON dx = code WHERE {bool} "
        "GROUP BY ROLLUP (1), 2",
        "SELECT category, sum({numeric}), avg({int}), count(DISTINCT pid), count({value}) "
        "FROM visits JOIN codes ON coalesce(dx, clinic) = code WHERE {bool} GROUP BY 1",
    ],
}


def random_statement(seed):
    chooser = random.Random(seed)

    def expand(name, depth):
        rules = RULES[name]
        if None in rules:
            split = rules.index(None)
            rules = rules[:split] if chooser.random() < depth / 4 else rules[split + 1 :]
            depth += 1
        return re.sub(r"{(\w+)}", lambda part: expand(part[1], depth), chooser.choice(rules))

    return expand("statement", 0)
