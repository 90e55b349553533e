"""A user who is limited to aggregates gets exact ones, masked ones, or a refusal."""

import re

import pytest
from psycopg.errors import InsufficientPrivilege

import sql_table
from analysts import add_analyst, audit_records

LEAST = 10
COHORT = "pid IN (SELECT pid FROM visits WHERE dx LIKE 'A%' AND lab > 1.5)"
NEAR = "SELECT count(*) FROM visits v WHERE EXISTS (SELECT FROM visits w WHERE w.pid = v.pid AND"
SEVERAL = "SELECT count(*) FROM visits v WHERE (SELECT {} FROM visits w WHERE {}) > 1"
# An aggregate, and which facts add to it.
AGGREGATES = {
    "count(*)": "true",
    "count(1)": "true",
    "count(DISTINCT pid)": "true",
    "count(DISTINCT dx)": "dx IS NOT NULL",
    "sum(cost)": "cost IS NOT NULL",
    "avg(minutes) FILTER (WHERE cost > 500)": "cost > 500 AND minutes IS NOT NULL",
    "count(*) FILTER (WHERE smoker AND age IN (5, 10))": "smoker AND age IN (5, 10)",
}
CLAUSES = [
    "",
    "GROUP BY region, clinic, year",
    "WHERE lower(region) = 'north' GROUP BY dx, extract(year FROM day)",
    f"WHERE cost BETWEEN 1 AND 800 AND {COHORT}",
    "WHERE cost > 899 AND sex = 'F'",
    "WHERE region = 'nowhere'",
]
REFUSED = [
    "TABLE visits",
    "COPY visits TO STDOUT",
    "SELECT region FROM visits LIMIT 1",
    "SELECT DISTINCT pid FROM visits",
    "SELECT DISTINCT ON (region) region, cost FROM visits",
    "SELECT DISTINCT region, count(*) OVER (PARTITION BY region) FROM visits",
    "SELECT pid, count(*) FROM visits GROUP BY 1",
    "SELECT cost FROM visits GROUP BY 1",
    "SELECT v FROM visits v GROUP BY 1",
    "SELECT max(cost) FROM visits",
    "SELECT array_agg(pid) FROM visits",
    "SELECT sum(pid) FROM visits",
    "SELECT sum(CASE WHEN clinic = 'c1' AND age = 5 THEN cost ELSE 0 END) FROM visits",
    "SELECT count(*) FROM visits WHERE pid = -20",
    "SELECT count(*) FROM visits WHERE 1 / (cost - 5) > 0",
    "SELECT count(*) FROM visits WHERE cost > 899 AND region::int = 1",
    r"SELECT count(*) FROM visits WHERE cost > 899 AND region LIKE 'n\'",
    "SELECT count(*) FROM visits WHERE cost > 899 AND starts_with(region, 'n' COLLATE caseless)",
    """DO $$ DECLARE a text COLLATE "C" := 'a'; b text COLLATE "POSIX" := 'b'; BEGIN
         PERFORM count(*) FROM visits WHERE cost > 899 AND region < ANY (ARRAY[a, b]); END $$""",
    # PostgreSQL would group these itself, and send a notice for each participant.
    "SELECT count(*), to_tsquery(sex), to_tsquery(sex) FROM visits GROUP BY ROLLUP (2, 3)",
    "SELECT count(*) FROM visits GROUP BY to_tsquery(sex), region ORDER BY region USING ~<~",
    "SELECT count(*) FILTER (WHERE spy(cost)) FROM visits",
    "SELECT count(*) FROM visits WHERE spy(region)",
    "SELECT count(*) FROM visits WHERE random() < 2",
    "SELECT DISTINCT day FROM visits WHERE cost > 899",
    "SELECT region::int, count(*) FROM (SELECT * FROM visits WHERE cost > 899) v GROUP BY 1",
    f"SELECT 1 / (age - 5), count(*) FROM visits WHERE {COHORT} GROUP BY 1",
    "SELECT count(*) FROM visits v WHERE EXISTS (SELECT FROM visits w WHERE w.cost = v.cost)",
    f"{NEAR} w.day > v.day + 2147483647)",
    f"{NEAR} w.pid = 5)",
    SEVERAL.format("count(*)", "w.cost = v.cost"),
    SEVERAL.format("count(1 / w.age)", "w.pid = v.pid"),
    SEVERAL.format("count(*) FILTER (WHERE 1 / w.cost > 0)", "w.pid = v.pid"),
    SEVERAL.format("count(*)", "w.pid = v.pid GROUP BY GROUPING SETS ((), ())"),
    SEVERAL.format("count(*)", "w.pid = v.pid HAVING 1 / sum(w.cost) > 0"),
    "SELECT count(*) FROM visits WHERE pid IN (SELECT DISTINCT ON (age) pid FROM visits)",
    "SELECT percentile_cont(1) WITHIN GROUP (ORDER BY cost) FROM visits",
    "SELECT median(cost) FROM visits",
    "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY cost) FROM visits",
    "SELECT median(cost * age) FROM visits",
    "SELECT median(pid) FROM visits",
    "SELECT sum(cost) FROM visits GROUP BY clinic UNION ALL SELECT sum(cost) FROM visits",
    "SELECT count(*), (SELECT count(*) FROM (TABLE visits) v) FROM visits GROUP BY clinic",
    "SELECT count(*) FROM visits, generate_series(1, 10)",
    "SELECT count(*) FROM (SELECT pid FROM visits GROUP BY 1) p",
    "SELECT count(*) FROM (SELECT * FROM visits LIMIT 1) v",
    "SELECT (SELECT count(v.cost)) FROM visits v",
    "SELECT count(*), (SELECT max(cost) FROM visits) FROM visits",
    "SELECT (SELECT count(*) FROM visits WHERE age = n) FROM generate_series(1, 3) n",
    "SELECT EXISTS (SELECT FROM visits WHERE cost > 899)",
    "WITH v AS (TABLE visits) SELECT count(*), (SELECT cost FROM v LIMIT 1) FROM visits",
    "SELECT * FROM facts()",
    "SELECT * FROM nested(), (SELECT count(*) FROM visits) c",
    "SELECT query_to_xml('TABLE visits', false, false, '')",
    "EXPLAIN ANALYZE SELECT count(*) FROM visits",
]


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return sql_table.fill(make_module_cluster(nodes=3, disks=1, gateways=2))


def limit(cluster, user):
    cluster.run("policy add", "counts", "--user", user, "--min-participants", LEAST)


@pytest.fixture(scope="module")
def guest(cluster):
    connect = add_analyst(cluster, "guest", "visits")
    limit(cluster, "guest")
    with connect(1) as session:
        session.execute(
            """CREATE FUNCTION spy(anyelement) RETURNS boolean IMMUTABLE LANGUAGE plpgsql
                 AS 'BEGIN RETURN true; END';
               CREATE COLLATION caseless
                 (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
               CREATE FUNCTION facts() RETURNS SETOF visits STABLE LANGUAGE sql AS 'TABLE visits';
               CREATE FUNCTION nested() RETURNS SETOF visits STABLE LANGUAGE sql
                 AS 'SELECT * FROM facts()'"""
        )
        yield session


@pytest.mark.parametrize("clauses", CLAUSES)
def test_each_aggregate_is_exact_or_masked_by_its_own_participants(cluster, guest, clauses):
    masked = [
        f"CASE WHEN count(DISTINCT pid) FILTER (WHERE {facts}) >= {LEAST} THEN {call} END"
        for call, facts in AGGREGATES.items()
    ]
    plain = f"SELECT count(DISTINCT pid) < {LEAST}, {', '.join(masked)} FROM visits {clauses}"
    expected = sorted(cluster.query(plain.replace("FROM visits", "FROM plain.visits")), key=repr)
    for source in "visits", "(SELECT * FROM visits) v":
        sql = f"SELECT shellcube.masked(), {', '.join(AGGREGATES)} FROM {source} {clauses}"
        assert sorted(guest.execute(sql), key=repr) == expected


@pytest.fixture(scope="module")
def wards(cluster, guest):
    """Each ward has 20 women and 20 men, but for one that has a single man, whose cost is 137."""
    cluster.create(
        'table = "wards"\nentity = "who bigint"\nmeasures = ["cost integer"]\n'
        '[dimensions]\nplace = ["site text", "ward text"]\nsex = ["sex text"]'
    )
    places = ["a,a1", "a,a2", "b,b1", "b,", ",n1"]
    facts = [f"{place},{sex},1" for place in places for sex in "FM" * 20] + ["a,a3,M,137"]
    path = cluster.folder / "wards.csv"
    path.write_text("who,site,ward,sex,cost\n" + "".join(f"{n},{f}\n" for n, f in enumerate(facts)))
    cluster.load("wards", "all", path)
    cluster.run("grant", "--user", "guest", "--table", "wards")
    return lambda sql: guest.execute(sql).fetchall()


@pytest.mark.parametrize(
    ("sets", "shown"),
    [
        ("ROLLUP (ward)", [40] * 5),
        ("ROLLUP (site, upper(ward))", [40] * 6 + [80]),
        ("sex, ROLLUP (ward)", [20] * 10 + [100]),
        ("CUBE (ward, sex)", [20] * 10),
        ("GROUPING SETS (ward, sex)", []),
        ("GROUPING SETS (ward, ward, (), ())", [40] * 10),
        ("GROUPING SETS (site, (ward IN ('a1', 'a2')))", []),
        ("GROUPING SETS (site, sex)", [40, 80, 100, 217, 237]),
        ("ROLLUP (site)", [40, 80, 217, 337]),
        ("CUBE (site, sex)", [20, 20, 40, 40, 40, 40, 80, 100, 177, 217, 237, 337]),
    ],
)
def test_no_total_includes_a_masked_cell(wards, sets, shown):
    groups = f"SELECT sum(cost) FROM wards GROUP BY {sets}"
    assert sorted(n for (n,) in wards(groups) if n is not None) == shown
    for sql in f"{groups} HAVING sum(cost) > 0", f"SELECT * FROM ({groups}) g WHERE sum > 0":
        assert wards(f"{sql} ORDER BY 1") == [(n,) for n in shown]


def test_the_rest_of_a_query_sees_only_masked_totals(wards):
    rollup = "FROM (TABLE wards) w GROUP BY ROLLUP (ward)"
    total = f"SELECT sum(cost), shellcube.masked() {rollup} HAVING grouping(ward) = 1"
    assert wards(total) == [(None, True)]
    assert wards(f"SELECT DISTINCT max(sum(cost)) OVER () {rollup}") == [(40,)]
    assert wards(
        f"""SELECT g.* FROM (VALUES (2)) v (n), LATERAL (
              SELECT ward, n * sum(cost), sum(cost) IN (SELECT 40), generate_series(1, 1)
              {rollup} ORDER BY sum(cost) DESC NULLS LAST, ward LIMIT 1) g"""
    ) == [("a1", 80, True, 1)]


def test_no_total_of_a_row_includes_a_masked_column(wards):
    parts = "sum(cost) FILTER (WHERE {0}), sum(cost) FILTER (WHERE NOT {0})"
    pivot = f"SELECT {parts}, sum(cost) FROM wards WHERE site = 'a'"
    assert wards(pivot.format("ward = 'a3'")) == [(None, 80, None)]
    assert wards(pivot.format("sex = 'F'")) == [(40, 177, 217)]


@pytest.mark.parametrize("call", ["sum(cost)", "count(*)"])
def test_no_wider_filter_includes_a_masked_one(wards, call):
    tests = ["ward = 'a3'", "ward IN ('a1', 'a2')", "site = 'a'"]
    calls = ", ".join(f"{call} FILTER (WHERE {test})" for test in tests)
    assert wards(f"SELECT {calls} FROM wards") == [(None, 80, None)]


@pytest.mark.parametrize(
    "difference",
    [
        "sum(cost) - sum(cost) FILTER (WHERE ward <> 'a3')",
        "sum(cost) FILTER (WHERE site = 'a') - sum(cost) FILTER (WHERE ward <> 'a3')",
        "sum(cost) FILTER (WHERE ward > 'a1') - sum(cost) FILTER (WHERE ward = 'a2')",
        "sum(cost) - sum(cost) FILTER (WHERE ward = 'a1') - sum(cost) FILTER (WHERE ward = 'a2')",
        "81 * avg(cost) - sum(cost) FILTER (WHERE cost < 100)",
        "sum(cost) - sum(price) FILTER (WHERE ward <> 'a3')",
        "(SELECT facts FROM shellcube.find_members('wards', 'a1')) * 2 - count(*)",
        "count(*) - sum(cost) FILTER (WHERE ward <> 'a3')",
        # The one man fails the first test and passes the second, which must look alike.
        "count(*) - count(*) FILTER (WHERE ward <> 'a3' OR cost < 100)",
        "count(*) - count(*) FILTER (WHERE ward <> 'a3' OR cost < 200)",
    ],
)
def test_large_aggregates_of_a_row_do_not_differ_by_one_person(wards, difference):
    source = "(SELECT *, cost AS price FROM wards) w"
    assert wards(f"SELECT {difference} FROM {source} WHERE site = 'a'") == [(None,)]


def test_counts_do_not_differ_by_the_few_who_lack_a_value_or_a_fact(cluster, guest):
    cluster.create(
        'table = "doses"\nentity = "who bigint"\nmeasures = ["mg integer"]\n'
        '[dimensions]\nround = ["round integer"]'
    )
    facts = [f"{who},{turn},5\n" for who in range(1, 30) for turn in (1, 2)]
    (path := cluster.folder / "doses.csv").write_text("who,round,mg\n0,1,\n" + "".join(facts))
    cluster.load("doses", "all", path)
    cluster.run("grant", "--user", "guest", "--table", "doses")
    for counts, shown in {
        "count(*), count(mg), count(round)": (59, None, 59),
        "count(DISTINCT who), count(DISTINCT who) FILTER (WHERE round = 2)": (None, 29),
    }.items():
        assert guest.execute(f"SELECT {counts} FROM doses").fetchall() == [shown]
    people = "count(DISTINCT who) FILTER (WHERE round > %s)"
    for plan in "custom", "generic":
        with guest.transaction():
            guest.execute(f"SET LOCAL plan_cache_mode = force_{plan}_plan")
            rows = guest.execute(f"SELECT {people}, {people} FROM doses", [0, 1], prepare=True)
            assert rows.fetchall() == [(None, 29)]
    path.write_text("who,round,mg\n50,1,900\n" + "".join(f"{who},3,\n" for who in range(30)))
    cluster.load("doses", "more", path)
    counts = "count(mg), count(*) FILTER (WHERE mg < 100)"
    assert guest.execute(f"SELECT {counts} FROM doses").fetchall() == [(None, 58)]


def test_parameters_mask_no_more_than_constants(cluster, guest):
    counts = ", ".join(["count(*) FILTER (WHERE age = %s)"] * 7)
    question = (
        f"SELECT count(*) FILTER (WHERE age < %s), {counts} FROM visits",
        [90, *range(0, 35, 5)],
    )
    assert guest.execute(*question).fetchall() == cluster.query(*question)


def test_filters_that_differ_by_many_are_all_shown(cluster, guest):
    tests = ["sex = 'F'", "sex = 'M'", "smoker", "region = 'north'"]
    for filters in tests, [f"cost < {100 * n}" for n in range(8, 0, -1)]:
        counts = ", ".join(f"count(*) FILTER (WHERE {test})" for test in filters)
        sql = f"SELECT count(*), {counts} FROM visits"
        assert guest.execute(sql).fetchall() == cluster.query(sql)


def test_lists_of_members_do_not_differ_by_one_person(wards):
    for source in "members WHERE table_name = 'wards'", "find_members('wards', 'a')":
        facts = dict(wards(f"SELECT member, facts FROM shellcube.{source}"))
        assert None in (facts["a"], facts["a1"], facts["a2"])
    assert facts["a"] == 81


def test_a_total_does_not_tell_whether_a_small_group_is_in_a_cohort(wards):
    sql = """SELECT ward, count(*) FROM wards WHERE ward IN ('a1', '{}')
             AND who IN (SELECT who FROM wards WHERE cost < {}) GROUP BY ROLLUP (1) ORDER BY 1"""
    for cost in 100, 200:
        assert wards(sql.format("a3", cost)) == [("a1", 40), (None, None)]
        assert wards(sql.format("a2", cost)) == [("a1", 40), ("a2", 40), (None, 80)]


def test_no_stored_label_is_copied_to_the_audit_log(cluster, wards):
    connect = add_analyst(cluster, "seeker", "wards")
    with connect() as session:
        assert session.execute("SELECT FROM shellcube.find_members('wards', '3')").rowcount == 1
        limit(cluster, "seeker")
        compare = "SELECT member FROM shellcube.compare('wards', $$site = 'b'$$) ORDER BY 1"
        assert session.execute(compare).fetchall() == [("F",), ("M",)]
    records = audit_records(cluster, "seeker")
    texts = [record["statement"] + record.get("parameters", "") for record in records]
    assert texts and not re.findall(r"\b(a3|F|M)\b", " ".join(texts))


def test_a_share_of_the_total_comes_from_a_window(wards):
    shares = "SELECT sum(cost) / sum(sum(cost)) OVER () FROM wards GROUP BY ward ORDER BY 1"
    assert [part and float(part) for (part,) in wards(shares)] == [0.2] * 5 + [None]


@pytest.mark.parametrize(
    "condition",
    [
        COHORT,
        "cost > 600",
        "pid NOT IN (SELECT pid FROM (SELECT DISTINCT pid FROM visits WHERE lab > 245) s)",
        """pid IN (SELECT pid FROM visits a WHERE cost > 500 AND EXISTS (
             SELECT 1 FROM visits b WHERE b.pid = a.pid
               AND b.day BETWEEN a.day + 1 AND a.day + 90))""",
        """pid IN (SELECT pid FROM visits a WHERE (
             SELECT count(*) FROM visits b WHERE b.pid = a.pid AND b.cost > 500) > 1)""",
    ],
)
def test_a_cohort_is_broken_down_without_its_small_groups(cluster, guest, condition):
    sql = f"SELECT region, age, count(DISTINCT pid) FROM visits WHERE {condition} GROUP BY 1, 2"
    every = cluster.query(sql.replace("FROM visits", "FROM plain.visits"))
    expected = {row for row in every if row[-1] >= LEAST}
    assert 0 < len(expected) < len(every)
    assert set(guest.execute(sql)) == expected


def test_nothing_tells_of_a_group_that_is_left_out(guest, wards):
    guest.execute(
        """CREATE FUNCTION tell(ward text) RETURNS text IMMUTABLE COST 0.0001 LANGUAGE plpgsql
             AS $$ BEGIN ASSERT ward IS DISTINCT FROM 'a3'; RETURN ward; END $$"""
    )
    groups = "SELECT ward, sum(cost) FROM wards WHERE cost > 0 AND site = 'a' GROUP BY {}"
    for sql in (
        "{} HAVING tell(ward) > ''",
        "SELECT * FROM ({}) g WHERE tell(ward) > ''",
        "SELECT * FROM ({} ORDER BY tell(ward) LIMIT 2) g",
    ):
        for keys in "ward", "ROLLUP (ward)":
            assert sorted(wards(sql.format(groups.format(keys)))) == [("a1", 40), ("a2", 40)]
    assert (None, None) in wards(groups.format("ROLLUP (ward)"))

    notices = []
    guest.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    for cost in 136, 137:
        assert wards(f"SELECT ward, count(*) FROM wards WHERE cost > {cost} GROUP BY 1") == []
    assert len(notices) == 2 and len(set(notices)) == 1 and "left out" in notices[0]


def test_a_comparison_leaves_out_a_level_that_has_a_small_member(wards):
    compare = "SELECT member, people_a, people_b FROM shellcube.compare('wards', {}) ORDER BY 1"
    assert wards(compare.format("$$ward = 'b1'$$")) == [("F", 20, 80), ("M", 20, 81)]
    assert wards(compare.format("$$ward = 'b1'$$, $$site = 'b'$$")) == [
        ("F", 20, 40),
        ("M", 20, 40),
    ]
    assert wards(compare.format("$$ward = 'b1'$$, $$ward IN ('a3', 'b1')$$")) == []
    assert wards(compare.format("$$ward IN ('a3', 'b1')$$")) == [("F", 20, 80), ("M", 21, 80)]


def test_having_order_and_outer_queries_see_only_masked_values(guest):
    notices = []
    guest.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    groups = "SELECT count(*) n FROM visits GROUP BY region, clinic, year"
    counts = [n for (n,) in guest.execute(groups)]
    assert notices == [f"aggregates of fewer than {LEAST} participants are masked as NULL"]
    shown = [n for n in counts if n is not None]
    assert 0 < len(shown) < len(counts)
    assert guest.execute(f"{groups} HAVING count(*) < {LEAST}").fetchall() == []
    assert guest.execute(f"{groups} ORDER BY n LIMIT 1").fetchall() == [(min(shown),)]
    assert guest.execute(f"SELECT sum(n) FROM ({groups}) g").fetchall() == [(sum(shown),)]
    members = "SELECT DISTINCT facts FROM shellcube.members WHERE level = 'day'"
    assert all(n is None or n >= LEAST for (n,) in guest.execute(members))
    assert len(guest.execute("SELECT DISTINCT sex FROM visits").fetchall()) == 2


@pytest.mark.parametrize("passes", ["", "inline_functions, tie_entities"])
def test_what_cannot_be_checked_is_refused(guest, passes):
    guest.execute(f"SET shellcube.disabled_passes = '{passes}'")
    for sql in REFUSED:
        with pytest.raises(InsufficientPrivilege, match="limited to aggregates"):
            guest.execute(sql)
            pytest.fail(sql)
    guest.execute("RESET shellcube.disabled_passes")


def test_a_client_can_ask_for_the_columns(guest):
    for sql in "SELECT * FROM visits LIMIT 0", "SELECT * FROM (TABLE visits) v WHERE (0 = 1)":
        cursor = guest.execute(sql)
        assert cursor.fetchall() == [] and len(cursor.description) == len(sql_table.COLUMNS)


def test_a_refusal_does_not_depend_on_the_facts(guest):
    with guest.transaction():
        guest.execute("SET LOCAL shellcube.disabled_passes = tie_entities, partial_groups")
        outcomes = set()
        for cost in 0, 1000:
            cohort = "SELECT pid FROM visits WHERE dx NOT LIKE 'A%'"
            try:
                with guest.transaction():
                    guest.execute(
                        f"SELECT count(*) FROM visits WHERE cost > {cost} AND pid IN ({cohort})"
                    )
                outcomes.add("answered")
            except InsufficientPrivilege:
                outcomes.add("refused")
        assert len(outcomes) == 1


def test_a_cohort_of_another_table_with_text_ids_can_be_counted_and_saved(cluster, guest):
    for table in "swabs", "cultures":
        cluster.create(f'table = "{table}"\nentity = "tube text"\n[dimensions]\nk = ["k text"]')
        path = cluster.folder / f"{table}.csv"
        path.write_text("tube,k\n" + "".join(f"t{i},k{i % 2}\n" for i in range(2 * LEAST)))
        cluster.load(table, "all", path)
        cluster.run("grant", "--user", "guest", "--table", table)
    guest.execute(
        """CREATE TABLE saved AS SELECT count(*) FROM swabs
           WHERE tube IN (SELECT tube FROM cultures WHERE k = 'k1')"""
    )
    assert guest.execute("TABLE saved").fetchall() == [(LEAST,)]
    with guest.transaction():
        guest.execute("SET LOCAL shellcube.max_streamed_rows = 0")
        for test in (
            "(SELECT count(*) FROM cultures c WHERE c.tube = s.tube AND c.k = 'k1') > 0",
            "EXISTS (SELECT FROM cultures c WHERE c.tube = s.tube AND c.k <= s.k)",
        ):
            sql = f"SELECT count(*) FROM swabs s WHERE {test}"
            assert guest.execute(sql).fetchall() == cluster.query(sql)


def test_a_plan_from_before_the_limit_is_masked_too(cluster):
    few = "SELECT count(*), shellcube.masked() FROM visits WHERE day = '2023-01-02'"
    with add_analyst(cluster, "early", "visits")() as session:
        session.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; PREPARE few AS {few}")
        [(count, is_masked)] = session.execute("EXECUTE few")
        assert count > 0 and not is_masked
        limit(cluster, "early")
        try:
            assert session.execute("EXECUTE few").fetchall() == [(None, True)]
        except InsufficientPrivilege:
            session.execute("ROLLBACK")
            assert session.execute("EXECUTE few").fetchall() == [(None, True)]
