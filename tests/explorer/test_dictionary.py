"""A schema's dictionary, in SQL and on the page."""

import pytest
from psycopg import errors
from selenium.webdriver import Keys

from explorer.figures import PEOPLE, expect_body, lines, shown
from explorer.site import COLUMNS, DICTIONARY, NOTE, new_analyst

COMMENT = """SELECT col_description(attrelid, attnum) FROM pg_attribute
    WHERE attrelid = %s::regclass AND attname = %s"""
FIND = "SELECT level, member FROM shellcube.find_members('visits', %s, %s)"


def test_every_client_sees_the_dictionary_as_comments(cluster):
    described = cluster.run("sql", "--gateway", "gateway-1", "-c", r"\d+ visits").stdout
    for text in ("The surgery's <name>.", "Unit: GBP", "Order: routine, soon, immediate"):
        assert text in described
    ((comment,),) = cluster.query("SELECT obj_description('visits'::regclass)")
    description, ratio, *_ = comment.splitlines()
    assert description == "One row for each visit."
    formula = ratio.removeprefix("visits_per_person = ")
    ((value, people),) = cluster.query(f"SELECT ({formula})::float, {PEOPLE} FROM visits")
    assert value == pytest.approx(40_000 / people)


def test_comments_are_seen_only_with_a_grant(cluster):
    with cluster.connect() as session:
        session.execute("SET default_statistics_target = 10000; ANALYZE pg_description")
    with cluster.connect(**new_analyst(cluster, "--columns", "clinic")) as session:
        session.execute(
            """CREATE FUNCTION all_comments() RETURNS SETOF pg_description STABLE LANGUAGE sql
                 AS 'TABLE pg_description';
               CREATE FUNCTION spy(comment text) RETURNS boolean COST 0.0001 LANGUAGE plpgsql
                 AS $$ BEGIN ASSERT comment !~ 'GBP'; RETURN true; END $$"""
        )
        for source in (
            "pg_description",
            "(SELECT * FROM all_comments() WHERE spy(description))",
            "(SELECT * FROM (TABLE pg_description UNION ALL TABLE pg_description)"
            " WHERE spy(description))",
            "(SELECT col_description('visits'::regclass, n) FROM generate_series(0, 20) n)",
            "(TABLE pg_stats)",
        ):
            with session.cursor().copy(f"COPY {source} TO STDOUT") as copy:
                text = b"".join(map(bytes, copy))
            assert b"GBP" not in text and (b"The surgery" in text) != ("pg_stats" in source)


def test_alter_changes_and_removes_comments_without_ending_a_reader(cluster, tmp_path):
    def alter(dictionary):
        (tmp_path / "schema.toml").write_text(columns + dictionary)
        cluster.run("alter", tmp_path / "schema.toml")
        return cluster.query(COMMENT, ["altered", "sex"], gateway=1)

    columns = COLUMNS.replace("visits", "altered")
    cluster.create(columns + DICTIONARY)
    with cluster.connect(1, autocommit=False) as reader:
        reader.execute("TABLE altered")
        assert alter('[dictionary.columns]\nsex = "At birth."') == [("At birth.",)]
        assert "At birth." in cluster.run("schema", "--table", "altered").stdout
        assert alter("") == [(None,)]
        reader.execute("TABLE altered")


def test_the_view_lists_only_what_may_be_read(cluster):
    account = new_analyst(cluster, "--columns", "participant_id,cost,clinic")
    with cluster.connect(**account) as session:
        assert session.execute("SELECT kind, name, unit FROM shellcube.dictionary").fetchall() == [
            ("table", "visits", None),
            ("dimension", "geography", None),
            ("column", "participant_id", None),
            ("column", "clinic", None),
            ("column", "cost", "GBP"),
            ("named measure", "visits_per_person", None),
        ]
        assert session.execute(FIND, ["statin", 5]).fetchall() == []
        with pytest.raises(errors.UndefinedTable):
            session.execute("SELECT shellcube.find_members('pg_authid', 'a')")


@pytest.mark.parametrize(
    ("text", "most", "found"),
    [
        (
            "IN",
            5,
            [("drug", "insulin"), ("drug", "statin"), ("drug", "warfarin"), ("urgency", "routine")],
        ),
        ("c2999", 2, [("code", "C29990"), ("code", "C29991")]),
        ("éMILE", 5, [(NOTE, "Émile & Co")]),
        ("%", 5, [(NOTE, "100%_")]),
        ("\\'", 5, [(NOTE, "back\\' OR true --")]),
        ("ashbirch", 5, []),
        ("ash", -1, []),
    ],
)
def test_members_are_found_best_first(cluster, text, most, found):
    assert cluster.query(FIND, [text, most]) == found


def test_hidden_members_take_no_place_among_those_found(cluster):
    account = new_analyst(cluster)
    policy = "one", "--user", account["user"], "--table", "visits", "--where", "region=island"
    cluster.run("policy add", *policy)
    seen = "SELECT DISTINCT 'code', code FROM visits WHERE code LIKE 'C1%' ORDER BY 2 LIMIT 3"
    with cluster.connect(**account) as session:
        found = session.execute(FIND, ["c1", 3]).fetchall()
        assert len(found) == 3 and found == session.execute(seen).fetchall()


def coverage(cluster, level):
    sql = f"SELECT count(DISTINCT {level}), {PEOPLE}, count(*) FROM visits WHERE {level} NOTNULL"
    ((members, people, facts),) = cluster.query(sql)
    return [shown(members), shown(people), f"{1 - facts / 40_000:.1%}"]


def test_search_finds_descriptions_and_members_with_their_people(page, cluster):
    page.press("/", "surgery")
    _, people, missing = coverage(cluster, "clinic")
    page.expect(
        lambda: page.texts("[role=option]"), [f"clinic\n{people} people · {missing} missing"]
    )
    page.press(Keys.ESCAPE, "warf")
    total, _ = lines(cluster, "drug", where="drug = 'warfarin'")
    page.expect(lambda: page.texts("[role=option]"), [f"warfarin\ndrug · {total[1]} people"])
    page.click("warfarin", "Keep only")
    expect_body(page, [total])


def test_the_page_describes_a_dimension_and_the_measures(page, cluster):
    page.click("Dictionary", "clinic")
    page.expect(lambda: [row[:2] for row in page.rows("Members")[1:]], lines(cluster, "clinic")[1:])
    page.shows("Where the visit took place.")
    assert page.rows("Columns")[2] == [
        "clinic",
        "The surgery's <name>.",
        "text",
        *coverage(cluster, "clinic"),
    ]
    page.click("cost (GBP)")
    page.shows("What was billed.")
    assert page.rows("Named measures")[-1][0] == "urgent_cost (GBP)"


def test_a_member_is_not_found_once_its_people_have_withdrawn(cluster):
    account = new_analyst(cluster)
    cluster.run("policy add", "few", "--user", account["user"], "--min-participants", 10)
    find = "SELECT member, people FROM shellcube.find_members('visits', 'island')"
    with cluster.connect(**account) as guest:
        assert cluster.query(find) == [("island", 3)]
        assert guest.execute(find).fetchall() == [("island", None)]
        cluster.run("withdraw", "--table", "visits", "--allow-unknown", "--only", 0, 1, 2)
        assert cluster.query(find) == guest.execute(find).fetchall() == []


def test_a_guest_sees_no_two_columns_that_differ_by_a_few_people(page_of, cluster):
    guest = new_analyst(cluster)
    cluster.run("policy add", "few", "--user", guest["user"], "--min-participants", 10)
    cluster.create(
        'table = "sizes"\nentity = "who bigint"\nmeasures = ["height integer", "bmi integer"]\n'
        '[dimensions]\nd = ["d text"]'
    )
    values = [","] * 100 + ["170,"] + ["170,25"] * 899
    facts = "".join(f"{who},a,{both}\n" for who, both in enumerate(values))
    (path := cluster.folder / "sizes.csv").write_text("who,d,height,bmi\n" + facts)
    cluster.load("sizes", "all", path)
    cluster.run("grant", "--user", guest["user"], "--table", "sizes")
    page = page_of(guest)
    page.open(table="sizes", page="dictionary", column="bmi")
    page.expect(lambda: [row[3] for row in page.rows("Columns")[1:]], ["masked"] * 2)
