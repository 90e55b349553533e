"""The forms that statements are composed of. None can fail, and none leaves a tie open.

Every form of `rows` gives pid, code, day and cost, so any fits inside any other. In a form:

    [p|q]      is either. These may nest.
    $a to $d   are new aliases.
    $x, $y     are each one of the aliases that the form was given.
    $o, $p     are each an alias of a query further out. Without any, the form isn't chosen.
    {kind ab}  is a form of that kind, given $a and $b, or else whatever this one was given.
    {kind b a} is given $b, with only $a further out.
"""


def columns(pid="$a.pid", code="$a.code", day="$a.day", cost="$a.cost"):
    return f"{pid} AS pid, {code} AS code, {day} AS day, {cost} AS cost"


NO_CODE, NO_DAY = "text 'b'", "date '2024-01-05'"
COMPUTED_CODE = (
    "[lower($a.code)|translate($a.code, 'ab', 'ez')|coalesce($a.code, 'c')|text 'z'"
    "|left($a.code, $a.cost - 2)]"
)
ALL_KEYS = "$a.pid, $a.code, $a.day, $a.cost"
DIRECTION = "[| DESC| NULLS FIRST]"
PARTITION = (
    "[PARTITION BY $a.pid|PARTITION BY [$a.pid, |]$a.code|PARTITION BY $a.[pid|day|cost % 2]|]"
)
# Rows that tie in it are the same in every column, so it doesn't matter which gets which number.
NUMBERED = (
    "([row_number()|sum($a.cost)|ntile([2|4|200])] OVER ([PARTITION BY $a.code |]"
    f"ORDER BY $a.[day|cost]{DIRECTION}, {ALL_KEYS} ROWS UNBOUNDED PRECEDING))::int"
)
SOME_COLUMN = "$a.[code|day|cost]"
JOIN = "[JOIN|JOIN|LEFT JOIN]"
ANY_JOIN = "[|LEFT|RIGHT|FULL] JOIN"
LIST = "@[clinics|clinics|mapping|people|episodes]"
OF_CASE = "(rank() OVER (PARTITION BY [$a|$a|$b].pid ORDER BY $b.cost))::int"
OPERATION = "[UNION|UNION|UNION ALL|INTERSECT|EXCEPT|INTERSECT ALL|EXCEPT ALL]"
SOME_ID = "cost::int::@id"
EITHER_ID = "[$a.pid|$b.pid|coalesce($a.pid, $b.pid)|coalesce($b.pid, $a.pid)]"
OF_TWO = "[$a|$b].code", "[$a|$b].day", "[$a.cost|$b.cost|{number ab}]"
OF_THREE = columns(*(f"[$a|$b|$c].{name}" for name in ("pid", "code", "day", "cost")))
PAIR = f"SELECT {columns(EITHER_ID, *OF_TWO)} FROM"
BESIDE = f"SELECT {columns('$a.pid', *OF_TWO)} FROM"
MAYBE_WHERE = "[|| WHERE {test ab}]"

ROWS = [
    "SELECT * FROM {rows} $a WHERE {test a}",
    f"SELECT {columns(cost='{number a}')} FROM {{rows}} $a",
    f"SELECT {columns(cost='({test a})::int')} FROM {{rows}} $a",
    f"SELECT {columns(code=COMPUTED_CODE, day='$a.day[| + 1]')} FROM {{rows}} $a",
    # Joins.
    f"{PAIR} {{rows}} $a JOIN {{rows}} $b ON $a.pid = $b.pid{MAYBE_WHERE}",
    f"{PAIR} {{rows}} $a JOIN {{rows}} $b ON {{link b a}}{MAYBE_WHERE}",
    f"{PAIR} {{rows}} $a [LEFT|LEFT|RIGHT] JOIN {{rows}} $b ON {{link b a}}{MAYBE_WHERE}",
    f"{PAIR} {{rows}} $a FULL JOIN {{rows}} $b ON {{link b a}}",
    "SELECT $a.* FROM {rows} $a LEFT JOIN {rows} $b ON {link b a} WHERE $b.pid IS NULL",
    f"SELECT {OF_THREE} FROM {{rows}} $a {JOIN} {{table}} $b ON {{link b a}} "
    f"{JOIN} {{table}} $c ON {{link c ab}}[|| WHERE {{test abc}}]",
    f"SELECT {OF_THREE} FROM {{table}} $a {ANY_JOIN} ({{rows}} $b {ANY_JOIN} [{{table}}|{LIST}] $c "
    "ON {link c b}) ON {link a bc}",
    f"SELECT {columns('pid', '[$a|$c].code', *OF_TWO[1:])} FROM {{rows}} $a "
    f"{ANY_JOIN} {{table}} $b USING (pid) {ANY_JOIN} {{table}} $c USING (pid)",
    # Ties that may not reach every member.
    f"SELECT {OF_THREE} FROM {{table}} $a LEFT JOIN {{rows}} $b ON {{link b a}} "
    "JOIN {table} $c ON [$a|$c].pid = coalesce($b.pid, [$a|$c].pid)",
    f"SELECT {OF_THREE} FROM {{table}} $a, {{table}} $b, LATERAL "
    f"(SELECT {columns('$c.pid', '$d.code', '$c.day', '$d.cost')} FROM {{table}} $c, {{rows}} $d "
    "WHERE {link c a} AND {link d ab}) $c WHERE {link c ab}",
    f"SELECT {OF_THREE} FROM {{table}} $a, {{table}} $b, LATERAL "
    "([SELECT $a.*|{own a}] UNION ALL [SELECT $b.*|{own b}]) $c WHERE {link c ab}",
    # Look-ups and lists.
    f"{BESIDE} {{rows}} $a JOIN {LIST} $b ON [$b.code = $a.code|{{link b a}}]{MAYBE_WHERE}",
    f"{BESIDE} {{rows}} $a LEFT JOIN {LIST} $b ON [$b.code = $a.code|{{link b a}}]{MAYBE_WHERE}",
    f"{BESIDE} {LIST} $b [LEFT|LEFT|FULL] JOIN {{rows}} $a ON [$b.code = $a.code|{{link a b}}]",
    f"SELECT {columns(cost='$b')} FROM {{rows}} $a, "
    "[generate_series(7, $a.cost)|unnest('{1,2}'::int array)] $b",
    # Subqueries that read one side of a join.
    f"SELECT {columns(day='[$a|$b].day', cost='{total b}')} FROM {{rows}} $a "
    "JOIN {table} $b ON $a.pid = $b.pid WHERE {total b} [> 0|< 5|IS NOT NULL]",
    f"SELECT DISTINCT {columns('$a.pid', NO_CODE, NO_DAY, '{total b}')} FROM {{rows}} $a "
    f"{JOIN} [@episodes|{{table}}] $b ON $a.pid = $b.pid",
    f"{BESIDE} {{table}} $a {JOIN} LATERAL ({{own a}}) $b ON true",
    f"{BESIDE} {{table}} $a {JOIN} LATERAL (SELECT * FROM {{rows a}} $c) $b ON [true|{{link b a}}]",
    f"{BESIDE} {{rows}} $a {JOIN} LATERAL "
    f"({{own a}} ORDER BY [2|3|4]{DIRECTION}, 1, 2, 3, 4 LIMIT [1|1|2]) $b ON true",
    f"SELECT $b.* FROM {{table}} $a JOIN LATERAL (SELECT {columns(cost='{window a}')} "
    "FROM {rows a} $a) $b ON $b.pid = $a.pid",
    # Groups.
    f"SELECT DISTINCT {columns('$a.pid', f'[$a.code|{NO_CODE}]', NO_DAY, '[1|{number a}]')} "
    "FROM {rows} $a",
    f"SELECT {columns('$a.pid', 'min($a.code)', '[min|max]($a.day)', '{aggregate a}')} "
    "FROM {rows} $a GROUP BY 1[||, $a.code|, $a.cost > 4][|| HAVING {aggregate a} > 1]",
    f"SELECT {columns('max($a.pid)', '$a.code', 'min($a.day)', '{aggregate a}')} "
    "FROM {rows} $a GROUP BY 2[||, $a.day|, $a.cost % 2]",
    f"SELECT {columns('$a.pid', '$b.code', '$b.day', OF_CASE)} FROM "
    f"(SELECT {columns('[$c.pid|max($c.pid)]', 'min($c.code)', 'min($c.day)', 'max($c.cost)')} "
    f"FROM {{rows}} $c GROUP BY $c.pid) $a {ANY_JOIN} {{table}} $b ON $a.code = $b.code",
    # First rows, and windows.
    "SELECT DISTINCT ON (1) * FROM {rows} $a ORDER BY 1, [2|3|4]" + DIRECTION + ", 2, 3, 4",
    f"SELECT DISTINCT ON (1, 2) {columns(code=f'[$a.code|{NO_CODE}]', day=NO_DAY)} "
    f"FROM {{rows}} $a ORDER BY 1, 2, [|$a.day, ]4{DIRECTION}",
    f"SELECT pid, code, day, cost FROM (SELECT *, [rank|dense_rank]() OVER ({PARTITION} "
    f"ORDER BY {SOME_COLUMN}{DIRECTION}) n FROM {{rows}} $a) $b WHERE n [= 1|= 1|<= 2]",
    f"SELECT pid, code, {NO_DAY} AS day, cost FROM (SELECT *, row_number() OVER (PARTITION BY "
    "pid[, code ORDER BY| ORDER BY day, code,] cost) n FROM {rows} $a) $b WHERE n = 1",
    f"SELECT {columns(cost=f'[{{window a}}|{{window a}}|{NUMBERED}]')} FROM {{rows}} $a",
    f"SELECT * FROM {{rows}} $a ORDER BY [2|3|4]{DIRECTION}, 1, 2, 3, 4[| LIMIT 1| LIMIT 5]",
    # Set operations, and WITH.
    f"SELECT * FROM {{rows}} $a {OPERATION} SELECT * FROM {{rows}} $b",
    f"SELECT {ALL_KEYS} FROM [{{rows}}|{{rows}}|{LIST}] $a "
    "[UNION ALL|UNION ALL|EXCEPT] SELECT * FROM {rows} $b",
    f"SELECT {columns('pid', NO_CODE, NO_DAY, '1')} FROM "
    f"(SELECT pid FROM {{rows}} $a {OPERATION} SELECT pid FROM {{rows}} $b) $c",
    f"SELECT {columns(SOME_ID, 'code', NO_DAY, 'cost::int')} FROM "
    f"(SELECT code, cost FROM {{rows}} $a {OPERATION} "
    "SELECT code, cost[|::bigint|::float8| + 0.5] FROM {rows} $b) $c",
    f"SELECT {columns('pid', NO_CODE, NO_DAY, '1')} FROM (SELECT DISTINCT pid FROM {{rows}} $a) $a "
    "[FULL|FULL|LEFT|] JOIN (SELECT DISTINCT pid FROM {rows} $b) $b USING (pid)",
    f"WITH $c AS (SELECT * FROM {{rows}} $d) {PAIR} $c $a {JOIN} $c $b ON {{link b a}}",
]

BOUND = "[$b.cost - $a.cost BETWEEN 1 AND 2|abs($b.day - $a.day) < 1|$b.cost > $a.cost + 5]"
NEAREST = "(SELECT cost FROM {table} $b[| WHERE {link b a}] ORDER BY abs(day - $a.day), 1 LIMIT 1)"
COUNTED = f"(SELECT {{aggregate b}} FROM {{table}} $b WHERE {BOUND})"
# Forms of rows that the nodes take only in some places. They are tried apart from the others.
RARE = [
    f"{PAIR} {{rows}} $a {JOIN} {{table}} $b ON {BOUND}",
    f"SELECT {columns(cost=f'[{NEAREST}|{COUNTED}]')} FROM {{rows}} $a",
    f"WITH RECURSIVE $c AS (SELECT *, 1 AS n FROM {{rows}} $d UNION ALL "
    f"SELECT {columns('[$a|$b].pid::@id', *OF_TWO)}, n + 1 FROM $c $a JOIN {{table}} $b "
    "ON [{link b a}|$b.pid = $a.pid AND $b.day > $a.day] WHERE n < [2|3]) "
    "SELECT pid, code, day, [cost|n AS cost] FROM $c[|| WHERE n > 1]",
    f"WITH RECURSIVE $c AS (SELECT {columns(code=f'[$a.code|{NO_CODE}]')}, [0.0|0.25] AS n "
    f"FROM {{rows}} $a UNION ALL SELECT {columns(code=COMPUTED_CODE, cost='{number a}')}, "
    "n + [1|1|1.25] FROM $c $a WHERE n < 2 AND {test a}) "
    "SELECT pid, code, day, cost + length(n::text) AS cost FROM $c",
    f"WITH RECURSIVE $c AS (SELECT * FROM {{rows}} $d UNION ALL SELECT "
    f"{columns('[$a|$b].pid::@id', '[$a|$b].code', '$b.day', '$a.cost + $b.cost')} FROM "
    "$c $a, LATERAL "
    "(SELECT * FROM ({own a}) $d WHERE day > $a.day ORDER BY 3, 1, 2, 4 LIMIT 1) $b) TABLE $c",
]

PLAIN_TESTS = [
    "$x.code [= 'a'|<> 'b'|IN ('b', 'c')|> 'b'|IS NOT NULL]",
    "$x.day [<|>] '2024-01-05'",
    "$x.cost [> 3|< 6|> 6|IS NULL]",
    "$x.cost [<=|>=] $y.cost",
]

# The forms that go no deeper, where a kind has any that do.
LAST = {"rows": ["{table}"], "test": PLAIN_TESTS, "number": ["$x.cost", "coalesce($x.cost, 0)"]}

FORMS = {
    "rows": [f"({form})" for form in ROWS],
    "table": [
        *["@visits"] * 7,
        *["(SELECT * FROM @visits $a WHERE {plain_test a})"] * 5,
        *["(SELECT * FROM @visits $a WHERE {link a})"] * 6,
        "(SELECT * FROM @visits $a WHERE {link a} UNION ALL SELECT * FROM @visits WHERE cost > 6)",
        "[@placed|@pairs|@placed|@pairs|@guarded|pg_temp.@dearer(2)]",
        "@[labs|labs|labs|people|episodes|cohort]",
    ],
    "own": ["SELECT * FROM {rows x} $a WHERE {link a x}"],
    "link": [
        *["$x.pid = $o.pid"] * 5,
        *["$x.pid = $o.pid AND $x.day [>|<=|<>] $p.day"] * 3,
        "$x.pid = $o.pid AND $x.day BETWEEN $o.day AND $p.day + 3",
        "$o.pid = $x.pid AND [$x.code = $p.code|$x.cost < $p.cost|$x.pid = $p.pid]",
        "$x.pid = $o.pid AND {plain_test xp}",
        "$x.pid = coalesce($o.pid, $p.pid)",
        "($x.pid = $o.pid OR $x.pid IS NULL AND $o.pid IS NULL)",
        "$x.code = $o.code[|| AND $x.cost > $p.cost]",
        "[$x.day = $o.day[| AND $x.code = $p.code]|$x.code IS NOT DISTINCT FROM $o.code"
        "|$x.pid = $o.cost::@id|$x.cost::@id = $o.pid|coalesce($x.cost, 1) = coalesce($o.cost, 1)]",
    ],
    "plain_test": PLAIN_TESTS,
    "test": [
        "{plain_test}",
        "({test} [OR|AND] {plain_test})",
        *["[|NOT ]EXISTS ({own})"] * 2,
        "$x.pid [|NOT ]IN (SELECT pid FROM {rows x} $a)",
        "$x.code [|NOT ]IN (SELECT code FROM [@nobody|@clinics|{rows x}] $a)",
        "($x.pid, $y.code) [|NOT ]IN (SELECT pid, code FROM {rows} $a)",
        "$x.cost [>= ALL|> ANY] (SELECT cost FROM ({own}) $a)",
        "$x.cost [>|=|<=] {total}",
    ],
    "number": [
        "[$x.cost + $y.cost|length(concat($x.pid, $x.code, $y.cost))]",
        "CASE WHEN {test} THEN $x.cost ELSE 0 END",
        "{total}",
    ],
    "total": [
        *["(SELECT {aggregate a} FROM {rows x} $a WHERE {link a xy})"] * 2,
        "(SELECT count(*) FROM @visits $a WHERE $a.pid = $x.pid AND $a.day [<|>] $x.day)::int",
        "(SELECT cost FROM @[clinics|people] $a WHERE $a.code = $x.code)",
        f"(SELECT cost FROM {{rows}} $a WHERE {{link a xy}} ORDER BY day{DIRECTION}, 1 LIMIT 1)",
    ],
    "aggregate": [
        "([count(*)|count($x.[pid|day])|sum($x.cost)][|| FILTER (WHERE {plain_test})])::int",
        "([min|max]($x.cost)[|| FILTER (WHERE {plain_test})])",
        "count(DISTINCT $x.[pid|code])::int",
        "[round(avg($x.cost))::int|(array_agg($x.cost ORDER BY $x.day, $x.cost) @> '{2}')::int"
        "|length(string_agg(DISTINCT $x.code, ''))|mode() WITHIN GROUP (ORDER BY $x.cost)]",
    ],
    "window": [
        form.replace("$a", "$x")
        for form in (
            f"([count(*)|sum($a.cost)|max($a.cost)] OVER ({PARTITION}[|| ORDER BY $a.day]))::int",
            f"([rank|dense_rank]() OVER ({PARTITION} ORDER BY {SOME_COLUMN}{DIRECTION}))::int",
            f"([count($a.day)|sum($a.cost)|10 * avg($a.cost)|min($a.cost)|max($a.cost)] "
            f"OVER ({PARTITION} ORDER BY "
            f"{SOME_COLUMN}{DIRECTION}[| RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING]))::int",
            f"(100 * [percent_rank|cume_dist]() OVER ({PARTITION} ORDER BY "
            f"[{SOME_COLUMN}|$a.cost / -2.0::float8]{DIRECTION}))::int",
            f"[first_value|lag]($a.cost) OVER ({PARTITION} ORDER BY $a.day{DIRECTION}, {ALL_KEYS})",
            f"[lag|lead]($a.cost[|, 1, 0|, 1, $a.cost]) OVER ({PARTITION} ORDER BY "
            f"{SOME_COLUMN}{DIRECTION}, {ALL_KEYS})",
            f"ascii([lag|lead]($a.code) OVER ({PARTITION} ORDER BY $a.cost, {ALL_KEYS}))",
        )
    ],
    "statement": [
        "{rows}",
        f"SELECT [$a|$b].code, {{aggregate ab}} FROM {{rows}} $a {ANY_JOIN} [{{table}}|{LIST}] $b "
        f"ON [{{link b a}}|$a.code = $b.code]{MAYBE_WHERE} GROUP BY 1",
        "SELECT count(*) FROM {rows} $a",
        "SELECT {aggregate a} FROM {rows} $a[| WHERE {test a}]",
        "SELECT $a.[pid|code|day|cost], {aggregate a} FROM {rows} $a GROUP BY [1|1|ROLLUP (1)]",
        "SELECT [code|day], cost, count(DISTINCT pid) FROM {rows} $a GROUP BY 1, 2",
        "SELECT $a.[pid|code], {aggregate a} FROM {rows} $a GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 2",
        "SELECT code, count(DISTINCT (pid, [day|cost])) FROM {rows} $a GROUP BY 1",
        "SELECT [code|day], count(DISTINCT (cost[|::float8], [day|code]))"
        "[| FILTER (WHERE cost > 2)], {aggregate a} FROM {rows} $a GROUP BY 1",
        "SELECT DISTINCT [pid|pid, cost|code, day|pid, {number a}] FROM {rows} $a",
        "SELECT [*|pid, cost] FROM {rows} $a",
        "SELECT [pid|code], {number a} FROM {rows} $a ORDER BY [1, 2|2 DESC, 1] LIMIT 4",
    ],
}
