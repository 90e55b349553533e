"""The grammar of expressions, by feature and by the type of the result.

| Hole | Is filled with |
|---|---|
| {int}, {text}, ... | an expression of that type |
| {T} | one of the result's type under "any", or else of one type for the whole rule |
| {column:T}, {literal:T} | a leaf |
| {rows:A,B}, {one:A} | a subquery of these types, with any number of rows or at most one |
| {scalar:A} | a subquery as a value, which fails if it has several rows |
| {again} | the same as the rule's first hole |
| {compare}, ... | one of WORDS |

An "instant" is a timestamptz.
Three types are not PostgreSQL's. "id" is a participant, "blind" is text in a case-blind collation,
and "noise" is a random double, which is never shown or sorted. Other doubles stay exact in binary,
so that the order of a sum can't matter.
"""


def _rules(text):
    return [rule.strip() for line in text.splitlines() for rule in line.split(";") if rule.strip()]


def _by_type(**texts):
    return {kind: _rules(text) for kind, text in texts.items()}


# The share of statements that may use each. A statement with few features uses them densely.
FEATURES = {
    "any_shape": 0.08,  # The others mostly keep to shapes that run on the nodes.
    "subqueries": 0.3,
    "outer_anywhere": 0.15,  # Subqueries that read outer columns in any position, tied or not.
    "joins": 0.35,
    "lateral": 0.12,
    "with": 0.2,
    "recursion": 0.03,
    "set_operations": 0.15,
    "grouping_sets": 0.25,
    "windows": 0.15,
    "aggregate_clauses": 0.4,
    "statistics": 0.25,
    "intervals": 0.15,
    "times": 0.15,  # Measures that are timestamps.
    "collations": 0.12,
    "domains": 0.1,
    "infinities": 0.12,
    "odd_floats": 0.15,
    "scales": 0.25,
    "maths": 0.15,
    "texts": 0.12,  # Put together from several columns, and hashed.
    "arrays": 0.08,
    "picks": 0.1,  # Each group's first row, and its bits.
    "volatile": 0.05,
    "errors": 0.15,
    "parameters": 0.06,
    "writes": 0.08,
    "studies": 0.2,  # Any window, join, limit or series, as long as it keeps to one participant.
    "stars": 0.2,  # Loaded look-up tables, several at once, in place of the analyst's own.
    "across": 0.12,  # First rows of groups, and subqueries, by anything but the participant.
    "exchanges": 0.12,  # Joins of facts to facts, windows and groups, by other keys.
}

# Features that act on each other, and that independent draws would seldom bring together alone.
MEETINGS = [
    ["exchanges", "studies", "windows", "joins"],
    ["exchanges", "across", "subqueries"],
    ["studies", "windows", "aggregate_clauses"],
    ["studies", "joins", "lateral", "subqueries"],
    ["lateral", "outer_anywhere", "grouping_sets"],
    ["subqueries", "outer_anywhere"],
    ["subqueries", "infinities"],
    ["stars", "subqueries", "with"],
    ["across", "scales"],
    ["maths", "odd_floats", "scales"],
    ["maths", "scales", "studies", "subqueries"],
    ["texts", "studies", "windows"],
    ["picks", "grouping_sets", "aggregate_clauses", "odd_floats"],
    ["times", "intervals"],
    ["times", "studies", "windows"],
    ["errors", "with"],
    ["errors", "with", "joins"],
]
SHARE_OF_MEETINGS = 0.15

# Of sessions. The last two change at midnight, and by half an hour.
ZONES = ["UTC"] * 5 + ["-05:30", "Europe/Berlin", "America/Sao_Paulo", "Australia/Lord_Howe"]

SQL_TYPES = {
    "id": "bigint",
    "int": "integer",
    "bigint": "bigint",
    "numeric": "numeric",
    "float": "float8",
    "text": "text",
    "date": "date",
    "bool": "boolean",
    "timestamp": "timestamp",
    "instant": "timestamptz",
    "interval": "interval",
    "blind": "text",
    "noise": "float8",
}
TYPES_OF_FEATURE = _by_type(
    intervals="interval",
    times="timestamp; instant; instant; interval",
    collations="blind",
    scales="numeric",
    infinities="date; int",
    odd_floats="float",
    maths="numeric; numeric; float",
    texts="text",
    errors="int; numeric",
)

WORDS = _by_type(
    compare="<; <=; =; <>; <>; >=; >; >; IS DISTINCT FROM; IS NOT DISTINCT FROM",
    order="<; <=; =; <>; >=; >",
    between="BETWEEN SYMMETRIC; NOT BETWEEN",
    quantifier="ANY; ALL",
    within="IN; IN; NOT IN",
    exists="EXISTS; EXISTS; NOT EXISTS",
    truth="IS TRUE; IS NOT TRUE; IS NOT FALSE; IS UNKNOWN",
    unit="'minute'; 'hour'; 'day'; 'day'; 'week'; 'month'; 'quarter'; 'year'; 'decade'",
    field="year; isoyear; quarter; month; week; day; doy; dow; hour; minute; second; epoch",
    part="'year'; 'month'; 'day'; 'hour'; 'minute'",
    lasting="day; hour; minute; second; epoch",
    zone="'UTC'; 'EST'; 'Europe/Berlin'; 'America/Sao_Paulo'; 'CET'",
    null="IS NULL; IS NOT NULL; IS NOT NULL",
)

# The first of each is the simplest.
LITERALS = _by_type(
    id="1::bigint; (-20)::bigint; (-13)::bigint; 15::bigint; 50::bigint",
    int="1; 0; 2; 3; 5; 18; 30; (-7); 2018; NULL::int",
    bigint="1::bigint; 2::bigint; 3::bigint; 0::bigint; 30::bigint; 3000000000",
    numeric="1.0; 2.5; 0.125; 10::numeric; 0.00; 7.50; (-1.5); 1000::numeric; NULL::numeric",
    float="1::float8; 0.5::float8; 2.5::float8; 0::float8; 64::float8; NULL::float8",
    text="text 'A1'; text 'north'; text 'B1'; text 'c2'; text 'heart'; text '2'; text ''",
    date="date '2018-01-01'; date '2018-02-28'; date '2019-01-01'; date '2020-02-29'; NULL::date",
    timestamp="timestamp '2018-02-01 12:00'; timestamp '2019-01-01'",
    instant="timestamptz '2018-10-28 01:00Z'; timestamptz '2018-11-04'; timestamptz 'infinity'",
    bool="true; true; false; NULL::boolean",
    interval="interval '1 mon'; interval '30 days'; interval '18 years'; interval '24 hours'",
    blind="(text 'NORTH' COLLATE blind); (text 'a1' COLLATE blind)",
    noise="(SELECT random()); (SELECT random()); random()",
)

TESTS = _rules("""
    ({column:T} {compare} {literal:T}); ({column:T} {compare} {literal:T}); ({column:T} {null})
    ({column:T} {compare} {column:T}); ({column:T} {within} ({literal:T}, {literal:T}))
    ({column:T} {compare} {literal:T}); ({column:T} IS DISTINCT FROM {literal:T})
    ({column:T} {compare} {literal:T}); ({column:T} {between} {literal:T} AND {literal:T})
""")

EXPRESSIONS = {
    "": _by_type(
        any="""coalesce({T}, {T}); CASE WHEN {bool} THEN {T} ELSE {T} END; nullif({T}, {T})
            CASE WHEN {bool} THEN {T} END; least({T}, {T}); greatest({T}, {T})
            CASE {int} WHEN 5 THEN {T} WHEN {int} THEN {T} END""",
        int="""({int} + {int}); ({int} - {int}); ({int} % 5 * {int}); abs({int}); (- {int})
            ({int} / nullif({int}, 0)); ({int} % nullif({int}, 0)); length({text})
            ({date} - {date}); ({bool})::int; ({numeric} % 1000)::int; ({bigint} % 100)::int
            width_bucket({numeric}, -5, 300.5, 6); width_bucket({float}, 0, 64, 8)
            ({float})::int; ({int} & 6); ({int} % 100)::smallint::int""",
        bigint="""({int})::bigint; ({bigint} / 2); ({bigint} % 7); ({bigint} / 4 + {int})
            ({id} + 0); ({id} % 3); ({bigint} / nullif({int}, 0))""",
        numeric="""({numeric} + {numeric}); ({numeric} - {int}); ({numeric} * {numeric})
            (- {numeric}); abs({numeric}); round({numeric}, 1); floor({numeric} / 7)
            ceil({numeric}); trunc({numeric}, -1); ({int})::numeric; ({bigint})::numeric
            extract(month FROM {date}); round({numeric} / nullif({int}, 0), 2); twice({numeric})""",
        float="""({float} + {float}); ({float} - {float}); ({float} / 4); floor({float} / 8)
            round({float}); abs({float}); ({int})::float8; round({numeric} % 1000)::float8""",
        text="""lower({text}); upper({text}); left({text}, 1); ({text} || {text}); ({int})::text
            ({numeric})::text; concat({text}, {int}); band({int}); ({text})::varchar(2)::text
            to_char({date}, 'YYYY-MM'); ({bool})::text""",
        date="""({date} + {int} % 400); date_trunc('month', {date})::date
            ({date} + interval '1 month')::date; ({date} - 1)""",
        bool="""({bool} AND {bool}); ({bool} OR {bool}); ({bool} OR {bool}); (NOT {bool})
            ({bool} {truth}); ({T} {compare} {T}); ({T} {compare} {T}); ({T} {null})
            ({T} {compare} {literal:T}); ({T} {compare} {literal:T}); ({T} BETWEEN {T} AND {T})
            ({T} {within} ({literal:T}, {T})); ({text} LIKE 'A%'); ({text} ~ '[1h]')
            ({T} {order} {quantifier} (ARRAY[{literal:T}, {literal:T}])); ({text} ILIKE '%TH')
            (({T}, {int}) {order} ({T}, {int})); ({numeric} {compare} {int})
            ({float} {compare} {int}); ({bigint} {compare} {numeric})
            ({date} {order} {timestamp}); (abs({date} - {date}) <= 31)""",
        timestamp="({date} + interval '1 month'); ({date} - interval '36 hours')",
        instant="({timestamp})::timestamptz; ({date})::timestamptz; ({instant} + interval '1 day')",
    ),
    "subqueries": _by_type(
        any="({one:T})",
        bool="""({id} {within} ({rows:id})); ({id} {within} ({rows:id})); ({exists} ({rows:id}))
            ({id} {within} ({rows:id})); ({exists} ({rows:id})); ({T} {within} ({rows:T}))
            ({T} {order} {quantifier} ({rows:T})); (({id}, {T}) {within} ({rows:id,T}))
            ({T} {order} ({one:T})); ({T} = ANY (ARRAY({rows:T})))""",
    ),
    "studies": _by_type(
        int="""extract(year FROM age({date}, {date}))::int; extract(quarter FROM {date})::int
            date_part('month', age({date}, {date}))::int; extract(isodow FROM {date})::int
            (hashtext(({id})::text) % 100); (('x' || left(md5(({id})::text), 3))::bit(12)::int)""",
        date="""date_trunc('year', {date} + {int} % 400)::date; date_trunc('week', {date})::date
            ({date} - {int} % 30 * interval '1 month')::date; ({date} + interval '1 year')::date""",
        bool="starts_with({text}, {text}); ({text} LIKE left({text}, 1) || '%')",
    ),
    "intervals": _by_type(
        interval="""age({date}, {date}); age({date}, {date}); ({int} * interval '1 day')
            make_interval(months => {int} % 3, days => {int}); make_interval(hours => {int})
            (({date})::timestamp - {date}); ({interval} + {interval}); justify_days({interval})""",
        numeric="extract(year FROM {interval}); extract(day FROM {interval})",
        text="({interval})::text",
        date="({date} + {interval})::date",
        bool="({interval} {compare} {interval})",
    ),
    "times": _by_type(
        timestamp="""date_trunc({unit}, {timestamp}); ({timestamp} + {interval})
            ({instant})::timestamp; ({instant} AT TIME ZONE {zone})
            date_bin('15 minutes', {timestamp}, '2001-01-01 00:05')""",
        instant="""date_trunc({unit}, {instant}); date_trunc({unit}, {instant}, {zone})
            ({instant} + {interval}); ({instant} - {literal:interval})
            ({timestamp} AT TIME ZONE {zone}); date_bin('2 days', {instant}, '2020-01-01')""",
        interval="""({instant} - {instant}); ({instant} - {instant}); ({timestamp} - {timestamp})
            ({instant} - {timestamp})""",
        text="""to_char({instant}, 'YYYY-MM-DD'); to_char({instant}, 'Dy HH24:00')
            to_char({timestamp}, 'IYYY IW')
            to_char({instant}, 'FMHH12:MI AM'); to_char({timestamp}, 'MI:SS')
            to_char({instant}, 'DD TZ')""",
        date="({instant})::date; ({timestamp})::date",
        numeric="""extract({field} FROM {instant}); extract({field} FROM {timestamp})
            extract({lasting} FROM {interval})""",
        float="date_part({part}, {instant}); date_part({part}, {interval})",
        bool="""({instant} {order} {date}); ({instant} {order} {timestamp}); isfinite({instant})
            ({timestamp} {order} {literal:date}); ({timestamp} {order} {literal:instant})
            ({interval} {order} {literal:interval}); (({instant})::time {order} '01:00')""",
    ),
    "collations": _by_type(
        blind="({text} COLLATE blind)",
        text='({blind} COLLATE "default"); (upper({text} COLLATE english) COLLATE "default")',
        bool="""({blind} {compare} {blind}); ({blind} LIKE 'nor%')
            (({text} COLLATE english) {order} ({text} COLLATE english))""",
    ),
    "domains": _by_type(
        int="({int})::known; ({int})::counted",
        numeric="({numeric})::above_zero; ({numeric})::tenths",
        text="({text})::short",
        date="({date})::past",
    ),
    "infinities": _by_type(
        date="""coalesce({date}, 'infinity'); coalesce({date}, '-infinity')
            CASE WHEN {bool} THEN date 'infinity' ELSE {date} END""",
        int="({date} - {date})",
        numeric="coalesce({numeric}, 'NaN'); coalesce({numeric}, 'Infinity')",
        float="coalesce({float}, '-Infinity')",
        bool="""isfinite({date}); ({date} {order} {date}); ({date} {order} date 'infinity')
            ({date} BETWEEN {date} AND {date} + 31); ({date} {order} {timestamp})""",
        timestamp="({date})::timestamp",
    ),
    "odd_floats": _by_type(
        float="""(- {float}); ({float} * 0); ({float} * -1); ceil({float} / -64); sign({float})
            coalesce({float}, 'NaN'); coalesce({float}, '-0')""",
        text="({float})::text",
        numeric="({float})::numeric",
    ),
    "scales": _by_type(
        numeric="""({numeric} / nullif({numeric}, 0)); ({numeric} / nullif({int}, 0))
            ({numeric} / 3); ({numeric} % nullif({numeric}, 0)); round({numeric}, {int} % 4)
            trim_scale({numeric}); ({numeric})::numeric(30,3); coalesce({numeric}, 0)
            CASE WHEN {bool} THEN {numeric} ELSE 0 END; ({numeric} * 1.000); sign({numeric})
            ({numeric} * 1e15); div({numeric}, 2.5); sqrt(abs({numeric}))
            ln(abs({numeric}) + 0.5); log(abs({numeric}) + 1); exp({numeric} % 9)
            power(abs({numeric}), 0.75); power({numeric} / 7, 3); ({numeric} / 3)::numeric(18,2)""",
        int="scale({numeric})",
        bool="""({numeric} / 3 {order} {numeric} / 7); ({numeric} - {int} / 3.0 {order} {numeric})
            (abs({numeric} - {numeric} / 3) {order} {numeric} / 7)
            ({numeric} / 3 - {numeric} / 6 {order} {literal:numeric})""",
        text="({numeric})::text",
    ),
    "maths": _by_type(
        numeric="""({float})::numeric; ({float} / 3)::numeric; round(({float} / 7)::numeric, 1)
            ({float} * 1e-9)::numeric; ({float} / 3)::numeric(18,4); ({numeric})::numeric
            ({numeric})::numeric(38,10); ({bigint})::numeric(38,10); ({numeric} / 7)::numeric(6,2)
            round({numeric} / 3, -1); trunc(({float})::numeric, -1); sign({numeric} / 3 - 1)
            div({numeric} / 7, 0.3); mod({numeric} / 7, 0.25); ({numeric} / 3 * ({numeric} / 7))
            log(2, abs(({float})::numeric) + 1); ({numeric} / 3 - {numeric} / 7)""",
        float="""sign({float} - 2); round(cbrt({float}) * 64); round(sin({float}) * 64)
            round(cos({float}) * 64); round(atan({float}) * 64); round(atan2({float}, {float}) * 8)
            round(tanh({float}) * 64); round(asinh({float}) * 64); round(erf({float}) * 64)
            round(degrees({float})); round(radians({float}) * 64); floor(sqrt(abs({float})))
            floor(ln(abs({float}) + 1)); floor(exp(- abs({float})) * 64); floor({float} ^ 2)
            round(({float} / 3)::real * 4096::float8); round(({numeric})::real::float8 * 64)
            round((({int})::real / 7::real)::float8 * 4096)
            round(({float})::numeric, 2)::int::float8""",
        int="""({int} | {int}); ({int} # {int}); (~ {int}); (({int} << 27) >> 24)
            (1 << ({int} & 15))
            ({int} >> {int}); width_bucket({numeric} / 7, -1, 30.5, 7); (({int})::boolean)::int""",
        any="greatest({T}, {T}, {T}); least({T}, {T}, {T}, {T}, {T})",
        bigint="({bigint} & {bigint}); ({bigint} >> 20); (({bigint} << 30) >> 40)",
        bool="""(({float} / 3)::numeric {compare} {numeric}); (({float})::real {order} {float})
            ({numeric} / 4 {within} (0.25, 2.5, NULL)); (({float})::numeric {null})
            (({float})::numeric {compare} ({float})::numeric)""",
    ),
    "texts": _by_type(
        text="""({text} || '/' || {text}); ({text} || '-' || {int} || '-' || {date})
            ({int} || '' || {int})
            ({id} || '-' || {int}); ({int} || '-' || {id}); ({text} || {int})
            ({text} || '1' || {text})
            ({numeric} || ' ' || {text}); concat({text}, '-', {int})
            concat({int}, '-', {text}, {bool})
            concat({id}, ':', {date}); concat_ws(' ', {text}, {text}, {int})
            concat_ws('', {text}, {int})
            concat_ws('-', {id}, {int}, {date}); concat_ws('-', {int}, {text})
            concat_ws('e', {text}, {text})
            nullif({text}, 'A1'); replace({text}, 'c1', ''); ({date})::text; ({id})::text
            md5({text}); md5({id} || {text}); md5(concat({int}, {text}, {bigint}))
            md5(({id})::text)
            md5(concat_ws('|', {text}, {int}, {id})); substr(md5({text} || {int}), 12, 9)
            left(md5({int} || '.' || {id}), 1)""",
        int="(hashtext({text} || {id}) % 100)",
        bool="""(md5({text} || {int}) < '8'); ({text} LIKE '%1>%'); ({text} NOT LIKE '_%>_nder%')
            ({text} || {int} {within} ('c10', 'c1', 'A1-3', 'A15', 'c105'))
            (concat({int}, {text}) {order} '2')
            (concat_ws('0', {text}, {int}) {within} ('c10', 'c105', '5', ''))
            ({text} || '/' || {text} {order} 'Ünder/A1')
            (({id})::text {within} ('-20', '01', '15', NULL))
            ({text} LIKE '%>__'); ({text} LIKE '%e\\%s_')""",
    ),
    "arrays": _by_type(
        int="""num_nulls({T}, {int}, {text}); num_nonnulls({T}, {float})
            width_bucket({numeric} / 3, ARRAY[0, 2.5, 1, 10])
            width_bucket({float}, ARRAY[0, 1, 'NaN'::float8])""",
        text="array_to_string(ARRAY[{text}, {text}], '/'); format('%s/%s', {T}, {int})",
        bool="""({T} {order} {quantifier} (ARRAY[{T}, {T}]))
            ({literal:T} = ANY (ARRAY[{T}, {T}, {T}]))
            (ARRAY[{T}, {T}] && ARRAY[{literal:T}, {literal:T}]); (ARRAY[{T}, {T}] @> ARRAY[{T}])
            (ARRAY[{literal:T}, {literal:T}] <@ ARRAY[{T}, {T}]); (ARRAY[{T}] && ARRAY[{T}, {T}])
            (ARRAY[{T}, {T}] <@ ARRAY[{literal:T}, {literal:T}])
            (ARRAY[{int}, {int}] @> ARRAY[]::int[])
            (({T}, {text}, {int}) {order} ({T}, {text}, {literal:int}))""",
    ),
    "volatile": _by_type(
        noise="({int} % 9 + {noise})",
        bool="({noise} = {again}); ({noise} = {noise}); ({noise} <> {noise}); ({noise} < 99)",
    ),
    "errors": _by_type(
        any="{scalar:T}; CASE WHEN {bool} THEN {scalar:T} ELSE {T} END",
        int="""({int} / {int}); (100 / {int}); ({int} % {int}); ({text})::int; ({bigint})::int
            ({int} * 70000000); ({int} * 1100)::smallint::int""",
        bigint="({bigint} + {bigint}); ({bigint} * {int}); (- {bigint}); abs({bigint})",
        numeric="""({numeric} / {int}); ({numeric} / {numeric}); ({numeric})::numeric(4,2)
            round(ln({numeric}), 3); ({text})::numeric
            CASE WHEN {int} <> 0 THEN {numeric} / {again} END""",
        float="floor({float} / {float}); floor(sqrt({float})); floor(ln({float}))",
        text="substr({text}, 1, {int})",
        date="make_date(2019, 4, {int}); ({date} + {int} * 70000000)",
    ),
}

AGGREGATES = {
    "": _by_type(
        any="min({T}); max({T})",
        bigint="count(*); count(*); count({T}); count({id}); count(DISTINCT {id}); sum({int})",
        numeric="sum({numeric}); sum({numeric}); avg({numeric}); avg({int}); sum({bigint})",
        float="sum({float}); sum({float}); avg({float})",
        bool="bool_or({bool}); bool_and({bool}); every({bool})",
    ),
    "aggregate_clauses": _by_type(any="min({T}); max({T}); any_value({T})"),
    "statistics": _by_type(
        any="""percentile_disc(0.3) WITHIN GROUP (ORDER BY {T}); mode() WITHIN GROUP (ORDER BY {T})
            percentile_disc(0.5) WITHIN GROUP (ORDER BY {T} DESC)""",
        bigint="regr_count({float}, {float})",
        numeric="stddev({numeric}); var_pop({int}); var_samp({numeric}); stddev_pop({bigint})",
        float="""percentile_cont(0.5) WITHIN GROUP (ORDER BY {float}); median({int})
            percentile_cont(0.25) WITHIN GROUP (ORDER BY {int} DESC)""",
    ),
    "any_shape": _by_type(
        bigint="rank(3) WITHIN GROUP (ORDER BY {int})",
        text="string_agg({text}, ',')",
        interval="sum({interval})",
    ),
    "studies": _by_type(
        bigint="""count(DISTINCT ({id}, {T})); count(DISTINCT ({id} || '-' || {date}))
            count(DISTINCT ({text} || '|' || {id} || ':' || {int}))""",
        text="string_agg({text}, '>')",
    ),
    "scales": _by_type(
        numeric="""sum({numeric} - {numeric} / 7); avg({numeric} / 3 + {int} / 365.25)
            sum({numeric} * ({numeric} - 1 / 3.0)); var_pop({numeric} - {numeric} / 3)
            avg(({numeric} - 2 / 3.0) * ({again} - 2 / 3.0) * {numeric})
            sum(power({numeric}, 2)); avg({numeric} ^ 3); var_pop(power({numeric} - {int}, 2))
            sum(pow({numeric} * 7, 3.0) - {numeric}); sum(power({numeric}, 4))
            avg(ln(abs({numeric}) + 1)); stddev(sqrt(abs({numeric}))); max({numeric} / 7)
            avg(abs({numeric} - {int} / 3.0)); sum(abs({numeric} / 7 - {numeric} / 3))
            sum({numeric} - {numeric}); avg({numeric} * {numeric}); stddev({numeric} + {numeric})"""
    ),
    "maths": _by_type(
        numeric="""avg(({float} / 3)::numeric); sum({numeric} / 7); min({numeric} / 3)
            mode() WITHIN GROUP (ORDER BY {numeric} / 4)
            percentile_disc(0.4) WITHIN GROUP (ORDER BY ({float} / 3)::numeric DESC)
            max(({float})::numeric); sum({numeric} / 3 * ({numeric} / 7) / 11)""",
        bigint="count({numeric} / 3); count(DISTINCT {numeric} / 4)",
    ),
    "texts": _by_type(
        bigint="count(DISTINCT {text}); count(DISTINCT ({text}, {T}))",
        text="string_agg({text}, '>'); string_agg({text}, '>'); string_agg({text}, '')",
    ),
    "arrays": _by_type(
        bigint="count(DISTINCT ({T}, {int}, {date})); count(DISTINCT ARRAY[{T}, {T}])"
    ),
    "picks": _by_type(
        any="any_value({T}); first({T}); last({T}); array_agg({T}); array_agg({T})",
        int="bit_or({int}); bit_and({int}); bit_xor({int}); array_agg({int})",
        bigint="bit_or({bigint}); bit_and({bigint}); bit_xor({bigint})",
    ),
    "times": _by_type(interval="sum({interval}); avg({interval})"),
    "volatile": _by_type(bigint="count(DISTINCT {noise})"),
}
ORDER_MATTERS = ("any_value", "string_agg", "array_agg", "first", "last")
PLAIN_AGGREGATES = ("count", "sum", "avg", "min", "max", "any_value", "bool_", "every")

# Rounded, or arrays. They are shown, and nothing is computed from them.
FINAL_AGGREGATES = _rules("""
    stddev({float}); var_pop({float}); corr({float}, {int}); covar_pop({float}, {float})
    avg(({float} / 3)::real); stddev(({int})::real)
    regr_slope({float}, {int}); avg(sqrt(abs({float}))); sum(({numeric})::float8); sum({float} / 3)
    regr_sxx({float}, {int}); regr_syy({float}, {float}); regr_sxy({numeric}, {int})
    regr_avgx({float}, {numeric}); regr_avgy({float}, {int})
    percentile_disc(ARRAY[0, 0.5, NULL, 1]) WITHIN GROUP (ORDER BY {T})
""")

# Ties in the window's order can't change the first two, and must be broken for the others.
RANKS = _rules("rank(); dense_rank()")
FRAMES_OF_PEERS = _rules("""
    RANGE UNBOUNDED PRECEDING; GROUPS BETWEEN 1 PRECEDING AND 1 FOLLOWING
    RANGE BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING
    RANGE BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING EXCLUDE GROUP
    ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING EXCLUDE CURRENT ROW
""")
POSITIONS = _rules("""
    first_value({T}); last_value({T}); lag({T}); lead({T}, 2); nth_value({T}, 2)
""")
# For a window that has one sort key, of that type.
FRAMES_OF_VALUES = _by_type(
    int="RANGE 5 PRECEDING; RANGE BETWEEN 1 FOLLOWING AND 30 FOLLOWING EXCLUDE TIES",
    date="RANGE '1 month' PRECEDING; RANGE BETWEEN '1 year 1 day' PRECEDING AND '1 day' PRECEDING",
)
# Rows that each outer row gives, and their type.
SERIES = [
    ("generate_series({int} % 3, {int} % 6)", "int"),
    ("generate_series(4, {int} % 4, -2)", "int"),
    ("generate_series(({date})::timestamp, '2018-06-01', '5 months')", "timestamp"),
    ("unnest(ARRAY[{T}, {T}])", "T"),
    ("unnest(string_to_array({text}, 'o'))", "text"),
    ("(VALUES ({T}), ({T}))", "T"),
]
FRAMES_OF_ROWS = _rules("ROWS 1 PRECEDING; ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING")
DIRECTIONS = ["", "", " DESC", " DESC", " DESC NULLS LAST", " NULLS FIRST"]
