"""Random, deeply nested statements over sql_table's facts and the tables of shapes/setup.sql.

They keep to forms that must run on the nodes. The package random_sql covers the rest of SQL.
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

# Every "rows" has the columns pid, day, dx and m, so that they nest freely. Orders are total.
STRUCTURES = {
    "facts": [
        "SELECT pid, day, dx, minutes m FROM visits WHERE dx < 'A4'",
        "SELECT pid, day, dx, age m FROM visits WHERE clinic = 'c1' OR dx IS NULL AND smoker",
        "SELECT pid, day, clinic dx, minutes m FROM visits WHERE cost > 780",
    ],
    "rows": [
        "{facts}",
        None,
        "SELECT * FROM ({rows}) a WHERE {test}",
        "SELECT * FROM ({rows}) a WHERE {test}",
        "SELECT DISTINCT pid, {day_or_none} AS day, {dx_or_none} dx, 1 m FROM ({rows}) a",
        "SELECT pid, min(day) AS day, max(dx) dx, {total}::int m FROM ({rows}) a "
        "GROUP BY pid {having}",
        "SELECT pid, max(day) AS day, dx, {total}::int m FROM ({rows}) a GROUP BY pid, dx {having}",
        "SELECT DISTINCT ON (pid) * FROM ({rows}) a ORDER BY pid, {order}",
        "SELECT pid, day, dx, m FROM (SELECT *, {rank} OVER (PARTITION BY pid ORDER BY {order}) n "
        "FROM ({rows}) a) w WHERE n = 1",
        "SELECT pid, day, first_value(dx) OVER w dx, first_value(m) OVER w m FROM ({rows}) a "
        "WINDOW w AS (PARTITION BY pid ORDER BY {order})",
        "SELECT a.pid, a.day, a.dx, a.m FROM ({rows}) a {join} ({rows}) b ON {tie} AND {pair}",
        "SELECT {side}.pid, {side}.day, {side}.dx, {side}.m "
        "FROM ({rows}) a {join} ({rows}) b ON {tie}",
        "SELECT a.* FROM ({rows}) a LEFT JOIN ({rows}) b ON {tie} AND {pair} WHERE b.pid IS NULL",
        "SELECT pid, day, {side_or_code} dx, m FROM ({rows}) a {join} {list} ON {listed}",
        "SELECT a.pid, l.day, a.dx, l.m FROM ({rows}) a LEFT JOIN LATERAL ({one}) l ON true",
        "({rows}) {set_operator} ({rows})",
    ],
    "others": ["visits", "visits", "(SELECT * FROM visits WHERE dx < 'B')"],
    "other": ["(SELECT pid, day, dx, minutes m FROM {others} o) b WHERE a.pid = b.pid AND {pair}"],
    "one": [
        "SELECT max(day) AS day, count(*)::int m FROM {other}",
        "SELECT day, m FROM {other} ORDER BY {order} LIMIT 1",
    ],
    "test": [
        *["a.m > 40", "a.day IS NOT NULL", "a.dx <> 'A1'"],
        *["{not} EXISTS (SELECT FROM {other})", "{not} EXISTS (SELECT FROM {other})"],
        *["(SELECT count(*) FROM {other}) > 1", "a.day > (SELECT day FROM ({one}) l)"],
        *["a.pid {not} IN (SELECT pid FROM ({rows}) b)", "a.dx {not} IN (SELECT dx FROM {other})"],
        *["(a.pid, a.day) {not} IN (SELECT pid, day FROM ({rows}) b)"],
        *[
            "a.m >= {quantifier} (SELECT m FROM {other})",
            "{not} EXISTS (SELECT FROM {list} WHERE {listed})",
        ],
        *["(SELECT weight FROM keyed WHERE code = a.dx) > 1"],
        *["(a.dx, a.m > 50) {not} IN (SELECT code, weight > 1 FROM {list})"],
    ],
    "pair": [
        *[
            "true",
            "b.m > 60",
            "b.m > 60",
            "a.m > 30",
            "b.day > a.day",
            "b.dx <> a.dx",
            "b.dx = a.dx",
        ],
        *["b.day BETWEEN a.day AND a.day + 90", "abs(a.day - b.day) < 40", "a.day - b.day >= 200"],
        *["b.day > a.day AND b.day < a.day + interval '2 months'", "b.m < a.m AND b.dx >= a.dx"],
        *["b.dx > a.dx AND b.dx <= 'B3' AND a.m < 90", "b.m = a.m"],
    ],
    "listed": [
        *["a.dx = code", "a.dx = code", "code = a.dx AND weight > 1", "a.dx = code AND a.m > 50"],
        *["a.dx IS NOT DISTINCT FROM code", "a.dx = code AND a.m > 30 * weight", "a.dx < code"],
    ],
    "list": ["codes", "keyed"],
    "tie": ["a.pid = b.pid", "b.pid = a.pid"],
    "join": ["JOIN", "JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN"],
    "side": ["a", "b"],
    "side_or_code": ["dx", "category"],
    "day_or_none": ["day", "NULL::date"],
    "dx_or_none": ["dx", "'A1'"],
    "total": [
        "count(*)",
        "sum(m)",
        "count(DISTINCT m)",
        "max(m)",
        "count(*) FILTER (WHERE m > 50)",
    ],
    "having": ["", "", "HAVING count(*) > 1", "HAVING bool_or(m > 60)"],
    "rank": ["row_number()", "row_number()", "rank()"],
    "order": ["day {way}, dx {way}, m {way}", "m {way}, day {way}, dx {way}"],
    "way": ["", "DESC", "DESC NULLS LAST", "NULLS FIRST"],
    "not": ["", "NOT"],
    "quantifier": ["ANY", "ALL"],
    "set_operator": ["UNION ALL", "UNION ALL", "UNION", "EXCEPT"],
    "statement": [
        "SELECT count(*), count(pid), sum(m), avg(m), min(day), max(dx) FROM ({rows}) a",
        "SELECT dx, count(*), count(DISTINCT pid), sum(m) FILTER (WHERE day > '2024-01-01') "
        "FROM ({rows}) a GROUP BY ROLLUP (1)",
        "SELECT count(DISTINCT pid) FROM ({rows}) a",
        "SELECT dx, count(DISTINCT pid), max(m), min(day) FROM ({rows}) a GROUP BY 1",
        "SELECT * FROM ({rows}) a ORDER BY {order}, pid LIMIT 7 OFFSET 1",
    ],
}


def random_statement(seed, grammar=RULES):
    chooser = random.Random(seed)

    def expand(name, depth):
        rules = grammar[name]
        if None in rules:
            split = rules.index(None)
            rules = rules[:split] if chooser.random() < depth / 4 else rules[split + 1 :]
            depth += 1
        return re.sub(r"{(\w+)}", lambda part: expand(part[1], depth), chooser.choice(rules))

    return expand("statement", 0)
