"""Every form of SQL that must run on the nodes. fields.py fills in the {names}."""

import random
from dataclasses import dataclass, replace

from comparison.fields import Fields, UnsuitableError


@dataclass(frozen=True)
class Query:
    sql: str
    setup: tuple[str, ...] = ()  # Makes temporary objects, in a transaction that is rolled back.
    ordered: bool = False  # Its ORDER BY leaves no ties.
    postgres_only: bool = False  # DuckDB lacks it, or means something else by it.
    duckdb: str = ""  # The same question for DuckDB, where the text differs.
    streams: bool = False  # It asks for raw rows.
    arguments: str = ""  # If given, it is prepared, then executed with these.
    in_plan: str = ""
    not_in_plan: str = ""


def _ordered(sql):
    return Query(sql, ordered=True)


def _postgres(sql):
    return Query(sql, postgres_only=True)


def _with_codes(sql):
    create = "CREATE TEMPORARY TABLE codes (code text, category integer)"
    return Query(sql, setup=(create, "INSERT INTO codes VALUES {code_rows}"))


def _with_people(sql):
    create = "CREATE TEMPORARY TABLE people (id {entity_type}, arm integer)"
    return Query(sql, setup=(create, "INSERT INTO people VALUES {people_rows}"))


def _by_key(*aggregates):
    return [f"SELECT {{coarse}}, {call} FROM {{table}} {{where}} GROUP BY 1" for call in aggregates]


def _mode_of(column):
    """Of equally common values, PostgreSQL gives the least and DuckDB's mode() the first read."""
    (sql,) = _by_key(f"mode() WITHIN GROUP (ORDER BY {column})")
    counts = (
        f"SELECT {{coarse}} AS k, {column} AS v, count({column}) AS n "
        "FROM {table} {where} GROUP BY 1, 2"
    )
    return Query(sql, duckdb=f"SELECT k, first(v ORDER BY n DESC, v) FROM ({counts}) GROUP BY 1")


def _keyed_by(*keys):
    return [f"SELECT {key}, {{aggregates}} FROM {{table}} {{where}} GROUP BY 1" for key in keys]


def _filtered_by(*conditions):
    return [
        f"SELECT {{coarse}}, {{aggregates}} FROM {{table}} v WHERE {condition} GROUP BY 1"
        for condition in conditions
    ]


def _people_having(*conditions):
    return [
        "SELECT count(*) FROM (SELECT {entity} FROM {table} {where} GROUP BY {entity} "
        f"HAVING {condition}) AS chosen"
        for condition in conditions
    ]


PLAIN = {
    "totals": ["SELECT {aggregates} FROM {table} {where}"],
    "group_by": [
        "SELECT {key}, {aggregates} FROM {table} {where} GROUP BY 1",
        "SELECT {key}, {coarse}, {aggregates} FROM {table} {where} GROUP BY 1, 2",
        "SELECT {aggregates} FROM {table} {where} GROUP BY {coarse}, {coarse2}",
        "SELECT {coarse}, {key}, {key2}, {key3}, {aggregates} FROM {table} "
        "WHERE {filter} AND {condition} AND {condition2} GROUP BY 1, 2, 3, 4",
        "SELECT {entity}, {aggregates} FROM {table} {where} GROUP BY 1",
    ],
    "one_dimension": [
        "SELECT {own_key}, {additive} FROM {table} GROUP BY 1",
        "SELECT {own_key}, {additive} FROM {table} WHERE {own_condition} GROUP BY 1",
        "SELECT {additive} FROM {table} WHERE {own_condition} OR NOT ({own_condition2})",
        "SELECT {own_key}, {additive} FROM {table} WHERE {own_condition} "
        "GROUP BY ROLLUP ({own_key})",
        "SELECT {own_key}, count(DISTINCT {entity}), count(*) FROM {table} GROUP BY 1",
        "SELECT {coarse}, {own_key}, {additive} FROM {table} WHERE {own_condition} GROUP BY 1, 2",
    ],
    "select_distinct": [
        "SELECT DISTINCT {key} FROM {table} {where}",
        "SELECT DISTINCT {coarse}, {key} FROM {table} {where}",
    ],
    "grouping_sets": [
        "SELECT {coarse}, {key}, GROUPING({coarse}, {key}), {aggregates} FROM {table} {where} "
        "GROUP BY ROLLUP ({coarse}, {key})",
        "SELECT {coarse}, {coarse2}, GROUPING({coarse2}), {aggregates} FROM {table} {where} "
        "GROUP BY CUBE ({coarse}, {coarse2})",
        "SELECT {coarse}, {coarse2}, {coarse3}, {aggregates} FROM {table} {where} "
        "GROUP BY GROUPING SETS (({coarse}, {coarse2}), ({coarse3}), ())",
        "SELECT {coarse}, {coarse2}, {aggregates} FROM {table} {where} "
        "GROUP BY {coarse}, ROLLUP ({coarse2}) HAVING count(*) > {n}",
    ],
    "having_order_limit": [
        "SELECT {key}, {aggregates} FROM {table} {where} GROUP BY 1 "
        "HAVING count(*) > {n} AND max({exact}) > {n2}",
        _ordered(
            "SELECT {key}, {aggregates} FROM {table} {where} GROUP BY 1 "
            "ORDER BY 1 {direction} LIMIT {n}0 OFFSET {n2}"
        ),
        _ordered(
            "SELECT {key}, sum({exact}), {aggregates} FROM {table} {where} GROUP BY 1 "
            "HAVING count(*) > 1 ORDER BY 2 {direction}, 1 LIMIT {n}"
        ),
    ],
}

_EXISTS = "EXISTS (SELECT 1 FROM {table} o WHERE o.{entity} = v.{entity} AND "

WIDER = {
    "cohort_in": _filtered_by(
        "{filter} AND {entity} IN ({people})",
        "{filter} AND {entity} NOT IN ({people})",
        "{entity} IN ({people}) AND {entity} NOT IN ({people2})",
        "{entity} {maybe_not}IN ({people}) OR {condition}",
    ),
    "cohort_exists": _filtered_by(
        "{filter} AND {maybe_not}" + _EXISTS + "{filter2})",
        _EXISTS + "{filter}) AND NOT " + _EXISTS + "{condition} AND {condition2})",
    ),
    "cohort_sets": [
        "SELECT count(*) FROM ({people} {set_operator} {people2}) AS cohort",
        "SELECT count(*) FROM (({people} {set_operator} {people2}) {set_operator2} {people3}) AS c",
        *_filtered_by("{entity} {maybe_not}IN ({people} {set_operator} {people2})"),
    ],
    "cohort_nested": [
        *_filtered_by("{entity} IN ({people} AND {entity} {maybe_not}IN ({people2}))"),
        "WITH cases AS ({people}), spared AS (SELECT {entity} FROM cases EXCEPT {people2}) "
        "SELECT {coarse}, {aggregates} FROM {table} WHERE {entity} IN (SELECT {entity} "
        "FROM spared) "
        "GROUP BY 1",
        "WITH cases AS ({people}) SELECT "
        "(SELECT count(*) FROM {table} WHERE {entity} IN (SELECT {entity} FROM cases)), "
        "(SELECT count(*) FROM {table} WHERE {entity} NOT IN (SELECT {entity} FROM cases))",
    ],
    "cohort_joins": [
        "SELECT {coarse}, count(DISTINCT {entity}) FROM {table} JOIN ({people}) AS c "
        "USING ({entity}) {where} GROUP BY 1",
        "SELECT {coarse}, count(*), sum({exact}) FROM {table} LEFT JOIN ({people}) AS c (id) "
        "ON id = {entity} WHERE id IS NULL AND {condition} GROUP BY 1",
        _with_codes(
            "SELECT count(*) FROM (SELECT {entity} FROM {table} JOIN codes ON {text} = code "
            "GROUP BY 1 HAVING max({exact}) > {n}) AS chosen"
        ),
    ],
    "cohort_within_days": [
        "SELECT {coarse}, count(*) FROM {table} v WHERE {condition} AND {maybe_not}"
        + _EXISTS
        + "{condition2} AND o.{date} > v.{date} AND o.{date} <= v.{date} + {n}0) GROUP BY 1"
    ],
    "participant_parts": [
        "SELECT k, count(*), avg(n), max(total) FROM (SELECT {entity}, {coarse} AS k, "
        "count(*) AS n, sum({exact}) AS total FROM {table} {where} GROUP BY 1, 2) AS p GROUP BY 1",
        "SELECT count(*) FROM (SELECT DISTINCT {entity}, {key} FROM {table} {where}) AS pairs",
    ],
    "participant_first_fact": [
        "SELECT k, count(*) FROM (SELECT {coarse} AS k, row_number() OVER (PARTITION BY {entity} "
        "ORDER BY {date} {direction}, {coarse}) AS n FROM {table} {where}) AS w WHERE n = 1 "
        "GROUP BY 1",
        "SELECT sum(x) FROM (SELECT DISTINCT ON ({entity}) {exact} AS x FROM {table} {where} "
        "ORDER BY {entity}, {date} {direction}, 1 {direction2}) AS firsts",
    ],
    "participant_having": [
        *_people_having("count(*) >= {n}", "sum({exact}) > {n}00", "count(DISTINCT {key}) >= 2"),
        *_filtered_by(
            "{entity} IN (SELECT {entity} FROM {table} {where} GROUP BY 1 HAVING count(*) >= {n})"
        ),
    ],
    "participant_histogram": [
        "SELECT n, count(*) FROM (SELECT {entity}, count(*) AS n FROM {table} {where} GROUP BY 1) "
        "AS persons GROUP BY 1",
        "SELECT avg(n), max(n), sum(total) FROM (SELECT count(*) AS n, sum({exact}) AS total "
        "FROM {table} {where} GROUP BY {entity}) AS persons",
    ],
    "ever_and_never": _people_having(
        "bool_or({condition}) AND NOT bool_or({condition2})",
        "max(CASE WHEN {condition} THEN 1 ELSE 0 END) = 1 "
        "AND max(CASE WHEN {condition2} THEN 1 ELSE 0 END) = 0",
        "count(*) FILTER (WHERE {condition}) > 0 AND count(*) FILTER (WHERE {condition2}) = 0",
    ),
    "first_before": [
        *_people_having(
            "min({date}) FILTER (WHERE {condition}) < min({date}) FILTER (WHERE {condition2})"
        ),
        "SELECT count(*) FROM (SELECT min(CASE WHEN {condition} THEN {date} END) AS a, "
        "min(CASE WHEN {condition2} THEN {date} END) AS b FROM {table} "
        "GROUP BY {entity}) AS firsts "
        "WHERE a < b",
    ],
    "level_keys": [
        *_keyed_by(
            "date_trunc('{unit}', {date})::date",
            "extract({unit} FROM {date})",
            "CASE WHEN {integer} < {integer_value} THEN 'low' ELSE 'high' END",
            "CASE WHEN {condition} THEN 'yes' WHEN {condition2} THEN 'maybe' END",
            "coalesce({text}, 'unknown')",
            "coalesce({text}, {text2})",
            "substring({text}, 1, {n})",
            "{integer}::text",
            "{integer} / {n}",
        ),
        *map(
            _postgres,
            _keyed_by("lower({text})", "date_trunc('{unit}', {date})", "to_char({date}, 'Dy')"),
        ),
    ],
    "level_filters": [
        *_filtered_by(
            "extract(month FROM {date}) = {n}",
            "date_trunc('{unit}', {date})::date <= {date_value} AND {condition}",
            "coalesce({text}, {text_value}) = {text_value}",
            "{text} ~ '^.*{letter}[a-m].*$' OR {condition}",
            "{integer}::text LIKE '%{n}%'",
            "length({text}) > {n}",
        ),
        *map(
            _postgres,
            _filtered_by("lower({text}) LIKE '%{letter}%'", "{text} ILIKE '{letter}%'"),
        ),
    ],
    "excluded_member": [
        "SELECT 1000 / ({integer}::bigint - {integer_value}), count(*) FROM {table} "
        "WHERE {integer} <> {integer_value} GROUP BY 1",
        "SELECT sum(1000 / ({integer}::bigint - {integer_value})) FROM {table} "
        "WHERE {integer} <> {integer_value} AND {condition}",
    ],
    "measure_arithmetic": [
        *_by_key(
            "sum({exact} + {exact2}), avg({measure} * {n})",
            "sum({whole} / {n}), max({whole} % {n2}), min(-{measure})",
            "sum({exact}::numeric * {exact2}), max(abs({measure} - {n}0))",
            "sum({real} * {whole}), avg({real} / {n})",
            "sum(coalesce({exact}, 0)), avg({whole}::double precision / nullif({whole2}, 0))",
        ),
        *_filtered_by("{exact} - {exact2} > {n}", "{real} * {n} < {measure}"),
    ],
    "long_numerics": [
        *_by_key(
            "round(sum(DISTINCT {exact}::numeric / 7), 9)",
            "sum(DISTINCT {exact} * 100000000000000000000), avg(DISTINCT {whole} * 1e19)",
        ),
        "SELECT sum(total), max(mean) FROM (SELECT sum({exact} * 1e19) AS total, "
        "avg({exact}::numeric / nullif({whole}, 0)) AS mean FROM {table} {where} "
        "GROUP BY {entity}) AS persons",
    ],
    "measure_case": _by_key(
        "sum(CASE WHEN {condition} THEN {measure} ELSE 0 END)",
        "sum(CASE WHEN {measure} > {measure_value} THEN 1 ELSE 0 END)",
        "avg(CASE WHEN {filter} THEN {exact} END)",
        "count(DISTINCT CASE WHEN {condition} THEN {entity} END)",
        "count(DISTINCT CASE WHEN {measure} > {measure_value} THEN {key} END)",
    ),
    "measure_bins": _keyed_by(
        "floor({measure} / 10)",
        "{whole} / {n}",
        "width_bucket({measure}, 0, 256, 16)",
        "CASE WHEN {measure} < {measure_value} THEN 'under' ELSE 'over' END",
    ),
    "percentiles": [
        *_by_key(
            "percentile_cont({share}) WITHIN GROUP (ORDER BY {real})",
            "percentile_cont({share}) WITHIN GROUP (ORDER BY {whole}), count(*)",
            "percentile_disc({share}) WITHIN GROUP (ORDER BY {measure})",
        ),
        "SELECT percentile_cont({share}) WITHIN GROUP (ORDER BY {real}), "
        "percentile_cont({share2}) WITHIN GROUP (ORDER BY {real}) FROM {table}",
        "SELECT {coarse}, {key}, GROUPING({coarse}, {key}), count(DISTINCT {measure2}), "
        "percentile_cont({share}) WITHIN GROUP (ORDER BY {real}) FROM {table} {where} "
        "GROUP BY ROLLUP ({coarse}, {key})",
        *map(
            _postgres,
            _by_key(
                "percentile_cont({share}) WITHIN GROUP (ORDER BY {exact} DESC) "
                "FILTER (WHERE {condition})",
                "percentile_disc(ARRAY[0.25, 0.5, 0.75]) WITHIN GROUP (ORDER BY {exact})::text",
                "percentile_disc({share}) WITHIN GROUP (ORDER BY {date})",
            ),
        ),
    ],
    "mode": [_mode_of("{key}"), _mode_of("{measure}")],
    "moments": [
        *_by_key(
            "stddev({measure}), variance({measure2})",
            "stddev_pop({measure}), var_pop({measure2})",
        ),
        "SELECT {key}, {coarse}, avg({measure}), stddev({measure}), count({measure}) "
        "FROM {table} {where} GROUP BY 1, 2",
        "SELECT {coarse}, corr({measure}, {measure2}) FROM {table} {where} GROUP BY 1 HAVING "
        "count(DISTINCT {measure}) FILTER (WHERE {measure2} IS NOT NULL) > 2 AND "
        "count(DISTINCT {measure2}) FILTER (WHERE {measure} IS NOT NULL) > 2",
    ],
    "booleans": _by_key(
        "bool_and({flag}), bool_or({flag})", "bool_and({condition}), bool_or({filter})"
    ),
    "windows": [
        "SELECT {key}, count(*), sum(count(*)) OVER (ORDER BY {key}) "
        "FROM {table} {where} GROUP BY 1",
        "SELECT {coarse}, {coarse2}, rank() OVER (PARTITION BY {coarse} ORDER BY sum({exact})), "
        "{aggregates} FROM {table} {where} GROUP BY 1, 2",
    ],
    "views_and_subqueries": [
        Query(
            "SELECT {key}, {aggregates} FROM chosen {where} GROUP BY 1",
            setup=("CREATE TEMPORARY VIEW chosen AS SELECT * FROM {table} {where2}",),
        ),
        "SELECT {key}, {aggregates} FROM (SELECT * FROM (SELECT * FROM {table} {where}) AS a "
        "{where2}) AS b GROUP BY 1",
        "SELECT a, max(n), sum(n) FROM (SELECT {coarse} AS a, {key} AS b, count(*) AS n "
        "FROM {table} {where} GROUP BY 1, 2) AS cells GROUP BY 1",
        "SELECT count(*) FROM {table} WHERE {exact} >= (SELECT max({exact}) / 2 "
        "FROM {table} {where})",
    ],
    "prepared": [
        Query(
            "SELECT {coarse}, {aggregates} FROM {table} WHERE {text} = $1 GROUP BY 1",
            arguments="{text_value}",
        ),
        Query(
            "SELECT {aggregates} FROM {table} WHERE {date} >= $1 AND {exact} > $2 AND {filter}",
            arguments="{date_value}, {n}",
        ),
        Query(
            "SELECT {key}, {aggregates} FROM {table} WHERE {text} = ANY ($1) GROUP BY 1",
            arguments="ARRAY[{text_value}, {text_value2}]",
        ),
    ],
    "own_table_in": [
        *map(
            _with_codes,
            _filtered_by("{text} {maybe_not}IN (SELECT code FROM codes) AND {condition}"),
        ),
        *map(_with_people, _filtered_by("{entity} {maybe_not}IN (SELECT id FROM people)")),
    ],
    "own_table_join": [
        _with_codes(
            "SELECT category, {aggregates} "
            "FROM {table} JOIN codes ON {text} = code {where} GROUP BY 1"
        ),
        _with_codes(
            "SELECT {coarse}, {aggregates} FROM codes JOIN {table} ON {text} = code GROUP BY 1"
        ),
        _with_people(
            "SELECT arm, {coarse}, {aggregates} FROM {table} JOIN people ON {entity} = id {where} "
            "GROUP BY 1, 2"
        ),
    ],
    "own_table_outer": [
        _with_codes(
            "SELECT category, count({exact}), sum({exact}) FROM codes LEFT JOIN {table} "
            "ON {text} = code AND {condition} GROUP BY 1"
        ),
    ],
    "top_n": [
        _ordered(
            "SELECT * FROM (SELECT {key} AS a, {key2} AS b, sum({exact}) AS total FROM {table} "
            "{where} GROUP BY 1, 2) AS q ORDER BY 3 {direction}, 1, 2 LIMIT {n}"
        ),
        _ordered(
            "SELECT {key}, {key2}, {key3}, count(*), {aggregates} FROM {table} {where} "
            "GROUP BY 1, 2, 3 ORDER BY 4 DESC, 1, 2, 3 LIMIT {n}0"
        ),
        _ordered(
            "SELECT {entity}, {key}, sum({exact}) FROM {table} {where} GROUP BY 1, 2 "
            "ORDER BY 3 {direction}, 1, 2 {direction2} LIMIT {n} OFFSET {n2}"
        ),
        _ordered(
            "SELECT {entity}, count(*), {aggregates} FROM {table} {where} GROUP BY 1 "
            "ORDER BY 2 DESC, 1 LIMIT {n}"
        ),
        _ordered(
            "SELECT {entity}, {coarse}, {coarse2}, max({measure}), count(*) FROM {table} {where} "
            "GROUP BY 1, 2, 3 HAVING count(*) > 1 ORDER BY 4 DESC NULLS LAST, 1, 2, 3 LIMIT {n}"
        ),
        _ordered(
            "SELECT {key}, {key2}, {key3}, avg({whole}) FROM {table} {where} GROUP BY 1, 2, 3 "
            "ORDER BY 4 DESC NULLS LAST, 1, 2, 3 LIMIT {n}"
        ),
    ],
    "drill_through": [
        Query(
            "SELECT {key}, {key2}, {measure} FROM {table} WHERE {text} = {text_value} "
            "AND {condition}",
            streams=True,
        ),
        Query(
            "SELECT {entity}, {key}, {exact} FROM {table} WHERE {text} = {text_value} "
            "ORDER BY 1 {direction}, 2, 3 LIMIT {n}0",
            ordered=True,
            streams=True,
        ),
        Query(
            "SELECT count(*) FROM (SELECT * FROM {table} {where} LIMIT {n}0) AS first_rows",
            streams=True,
        ),
    ],
}

FORMS = PLAIN | WIDER

# These are worked out inside each slice: no participant's id or own totals reach the gateway.
WITHIN_SLICES = ("cohort_", "participant_", "ever_and_never", "first_before")


def make_queries(profile, form, count, seed, for_duckdb=True):
    """Up to `count` queries, going round the patterns of the form that suit the table."""
    patterns = [Query(text) if isinstance(text, str) else text for text in FORMS[form]]
    if for_duckdb:
        patterns = [pattern for pattern in patterns if not pattern.postgres_only]
    if form.startswith(WITHIN_SLICES):
        patterns = [replace(one, not_in_plan=f"Pushed Keys: {profile.entity}") for one in patterns]
    if form == "top_n":
        patterns = [replace(one, in_plan="Offered Limit") for one in patterns]
    chooser = random.Random(f"{form} {seed}")
    queries = []
    for number in range(count if patterns else 0):
        pattern, fields = patterns[number % len(patterns)], Fields(profile, chooser)
        try:
            sql = pattern.sql.format_map(fields)
            setup = tuple(step.format_map(fields) for step in pattern.setup)
            arguments = pattern.arguments.format_map(fields)
            duckdb = pattern.duckdb.format_map(fields)
        except UnsuitableError:
            continue
        queries.append(replace(pattern, sql=sql, setup=setup, arguments=arguments, duckdb=duckdb))
    return queries
