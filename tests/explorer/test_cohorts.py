"""Building, saving, sharing and comparing cohorts."""

import math

import pyarrow.parquet as pq
import pytest
from psycopg import errors
from selenium.webdriver import Keys

from explorer.figures import PEOPLE, expect_body, label, lines, shown
from explorer.site import NOTE, new_analyst
from harness import generate, wait_until

STATINS = "participant_id IN (SELECT participant_id FROM visits WHERE drug = 'statin')"
STATIN_EVENT = {
    "table": "visits",
    "conditions": [{"kind": "keep", "column": "drug", "members": ["statin"]}],
}
STATIN_COHORT = {"name": "", "steps": [{"kind": "event", "never": False, "event": STATIN_EVENT}]}
COMPARE = """SELECT level, member, people_a, people_b, difference
    FROM shellcube.compare('visits', %s, %s)"""
LEVELS = ["region", "visit_year", "sex", "drug", "urgency", "is_fasting", "code", NOTE]


@pytest.fixture(scope="module")
def facts(cluster):
    with cluster.connect() as session:
        rows = session.execute("TABLE visits")
        names = [column.name for column in rows.description]
        return [dict(zip(names, row, strict=True)) for row in rows]


def who(facts, **members):
    return {fact["participant_id"] for fact in facts if members.items() <= fact.items()}


def differences(facts, a, b, levels=LEVELS):
    """For each level and member, its people in each cohort and their standardized difference."""
    people = {}
    for fact in facts:
        for level in levels:
            if fact[level] is not None:
                people.setdefault((level, label(fact[level])), set()).add(fact["participant_id"])
    found = {}
    for key, ids in people.items():
        p, q = len(ids & a) / len(a), len(ids & b) / len(b)
        spread = math.sqrt((p * (1 - p) + q * (1 - q)) / 2)
        difference = (p - q) / spread if spread else (p - q) and (p - q) * math.inf
        if p or q:
            found[key] = (len(ids & a), len(ids & b), pytest.approx(difference))
    return found


def compared(page):
    """The page quotes a label that is spelt like a total."""
    rows = page.rows("Comparison")[1:]
    assert "Total" not in [member for member, *_ in rows]
    return [["Total" if member == '"Total"' else member, *rest] for member, *rest in rows]


def test_the_count_after_each_step(page, facts):
    def expect(*cohorts):
        page.expect(lambda: page.texts("li strong"), [shown(len(each)) for each in cohorts])

    page.click("Cohorts", "Ever had…")
    page.pick("Add a condition", "statin")
    page.pick("Add a condition", "north")
    page.click("Never had…")
    page.pick("Add a condition", "warfarin", nth=1)
    treated, barred = who(facts, drug="statin", region="north"), who(facts, drug="warfarin")
    expect(who(facts), treated, treated - barred)

    page.click("within days")
    page.pick("Add a condition", "insulin", nth=1)
    page.find("To day", "input").send_keys(Keys.BACKSPACE * 2, "30", Keys.TAB)
    insulin = {
        (f["participant_id"], f["visit_date"].toordinal()) for f in facts if f["drug"] == "insulin"
    }
    for side, sign in (("after", 1), ("before", -1)):
        page.choose("Before or after", f"days {side} it")
        near = {
            fact["participant_id"]
            for fact in facts
            if (fact["drug"], fact["region"]) == ("statin", "north")
            for days in range(31)
            if (fact["participant_id"], fact["visit_date"].toordinal() + sign * days) in insulin
        }
        expect(who(facts), near, near - barred)


def test_a_shared_cohort_filters_a_colleagues_pivot_and_sql(page_of, cluster):
    author, colleague = new_analyst(cluster), new_analyst(cluster)
    cluster.run("group add", "cardio", author["user"], colleague["user"])
    page = page_of(author)
    page.open(page="cohorts", draft=STATIN_COHORT)
    page.choose("Share with", "Share with cardio")
    page.find("Name", "input").send_keys('On "statins"', Keys.ENTER)
    page.shows("Saved.")
    (name,) = page.texts("output code")
    wait_until(lambda: cluster.query("SELECT to_regclass(%s)", [name], gateway=1)[0][0])
    with cluster.connect(1, **colleague) as session:
        people = session.execute(f"SELECT count(*) FROM {name}").fetchall()
    assert people == cluster.query(f"SELECT {PEOPLE} FROM visits WHERE {STATINS}")
    page.click("Start again", 'On "statins"', "Edit")
    page.shows("drug is statin")

    page = page_of(colleague)
    page.open(page="cohorts", rows=["sex"])
    page.click('On "statins"', "Explore in the pivot")
    expect_body(page, lines(cluster, "sex", where=STATINS))

    page = page_of(author)
    page.click("Cohorts")
    for action, left in (("Stop sharing…", 1), ("Delete…", 0)):
        page.click('On "statins"', nth=left)
        page.click(action)
        page.browser.switch_to.alert.accept()
        page.expect(lambda: len(page.texts("aside button")), left)


def test_saving_never_replaces_a_view_that_was_made_in_sql(page, cluster, analyst):
    with cluster.connect(**analyst) as own:
        own.execute("CREATE VIEW mine AS SELECT 7::bigint AS participant_id")
        page.open(page="cohorts", draft=STATIN_COHORT)
        page.shows("mine")
        page.find("Name", "input").send_keys("mine", Keys.ENTER)
        page.shows("already exists")
        assert own.execute("TABLE mine").fetchall() == [(7,)]


def test_a_cohort_is_compared_with_everyone_else(page, facts):
    page.open(page="cohorts", draft=STATIN_COHORT)
    page.click("Compare with everyone else")
    a = who(facts, drug="statin")
    b = who(facts) - a
    page.shows(f"A has {len(a):,} people, and B has {len(b):,} people")
    wanted = differences(facts, a, b)
    ranked = sorted((abs(difference.expected) for *_, difference in wanted.values()), reverse=True)
    rows = compared(page)
    assert rows[0][:2] == ["statin", "drug"]
    for row, size in zip(rows[1:15], ranked[1:15], strict=True):
        in_a, in_b, difference = wanted[row[1], row[0]]
        shares = [shown(in_a), f"{in_a / len(a):.1%}", shown(in_b), f"{in_b / len(b):.1%}"]
        assert row[2:7] == [*shares, f"{math.copysign(size, difference.expected):+.3f}"]


def test_two_cohorts_are_compared(page, cluster, analyst, facts):
    with cluster.connect(**analyst) as session:
        session.execute("""CREATE VIEW southern AS
            SELECT DISTINCT participant_id FROM visits WHERE region = 'south'""")
    page.open(page="compare", cohort=STATIN_COHORT)
    page.choose("Cohort B", f"{analyst['user']}.southern")
    a, b = who(facts, drug="statin"), who(facts, region="south")
    page.shows(f"A has {len(a):,} people, and B has {len(b):,} people")
    wanted = differences(facts, a, b)
    rows = compared(page)
    assert rows[0][:2] == ["statin", "drug"]
    for member, level, in_a, _, in_b, _, difference, _ in rows:
        *people, size = wanted[level, member]
        assert [in_a, in_b, difference] == [*map(shown, people), f"{size.expected:+.3f}"]


def test_a_null_id_in_a_saved_table_leaves_everyone_else(page, cluster, analyst, facts):
    with cluster.connect(**analyst) as own:
        own.execute("CREATE TABLE picks (participant_id) AS VALUES (1::bigint), (2), (NULL)")
    step = {"kind": "saved", "never": False, "name": f"{analyst['user']}.picks"}
    page.open(page="compare", cohort={"name": "picks", "steps": [step]})
    page.shows(f"A has 2 people, and B has {len(who(facts)) - 2:,} people")


def test_sql_compares_any_two_cohorts_on_every_dimension(cluster, facts):
    def compare(*conditions):
        rows = cluster.query(COMPARE, conditions)
        sizes = [abs(difference) for *_, difference in rows]
        assert sizes == sorted(sizes, reverse=True)
        return {row[:2]: row[2:] for row in rows}

    a, b = who(facts, drug="statin", sex="F"), who(facts, urgency="immediate")
    condition = "drug = 'statin' AND sex = 'F' -- women"
    assert compare(condition, "urgency LIKE 'imm%'") == differences(facts, a, b)
    assert compare(condition, None) == differences(facts, a, who(facts) - a)
    most = who(facts, region="north")
    assert compare("region = 'north'", None) == differences(facts, most, who(facts) - most)
    assert {row[2::2] for row in cluster.query(COMPARE, ["false", None])} == {(0, None)}


def test_a_comparison_keeps_to_grants_and_policies(cluster, facts):
    account = new_analyst(cluster, "--columns", "participant_id,sex,drug")
    policy = "north", "--user", account["user"], "--table", "visits", "--where", "region=north"
    cluster.run("policy add", *policy)
    north = [fact for fact in facts if fact["region"] == "north"]
    a = who(north, drug="statin")
    with cluster.connect(**account) as session:
        rows = session.execute(COMPARE, ["drug = 'statin'", None])
        wanted = differences(north, a, who(north) - a, ["sex", "drug"])
        assert {row[:2]: row[2:] for row in rows} == wanted
        with pytest.raises(errors.InsufficientPrivilege):
            session.execute(COMPARE, ["urgency = 'soon'", None])


def test_a_guest_saves_breaks_down_and_compares_a_cohort(page_of, cluster, facts):
    account = new_analyst(cluster)
    cluster.run("policy add", "few", "--user", account["user"], "--min-participants", 10)
    page = page_of(account)
    page.open(page="cohorts", draft=STATIN_COHORT, rows=["sex"])
    page.shows("After step 1")
    page.find("Name", "input").send_keys("Treated", Keys.ENTER)
    page.shows("Saved.")
    page.click("Treated", "Explore in the pivot")
    expect_body(page, lines(cluster, "sex", where=STATINS))
    a = who(facts, drug="statin")
    with cluster.connect(**account) as session:
        found = {row[:2]: row[2:] for row in session.execute(COMPARE, ["drug = 'statin'", None])}
    levels = {level for level, _ in found}
    assert "sex" in levels and "region" not in levels
    assert found == differences(facts, a, who(facts) - a, levels)

    page.open(page="cohorts", draft=STATIN_COHORT)
    page.click("Compare with everyone else")
    page.shows("Levels that have a member of too few people are left out")
    rows = compared(page)
    assert {row[1] for row in rows} == levels
    for member, level, in_a, _, in_b, *_ in rows:
        assert [in_a, in_b] == [shown(people) for people in found[level, member][:2]]


def test_a_guest_sees_no_small_count_of_a_cohort(page_of, cluster, facts):
    account = new_analyst(cluster)
    cluster.run("policy add", "few", "--user", account["user"], "--min-participants", 10)
    page = page_of(account)
    island = {"kind": "keep", "column": "region", "members": ["island"]}
    step = {"kind": "event", "never": False, "event": {"table": "visits", "conditions": [island]}}
    page.open(page="cohorts", draft={"name": "", "steps": [step]})
    page.expect(lambda: page.texts("li strong"), [shown(len(who(facts))), "masked"])

    # The cohort has some of the island's three people.
    assert who(facts, drug="statin") & who(facts, region="island")
    page.open(within=STATIN_COHORT, rows=["region"])
    _, *regions = lines(cluster, "region", where=STATINS)
    expect_body(page, [["Total", "masked"], *(row for row in regions if row[0] != "island")])
    page.shows("Groups of fewer than 10 participants are left out")

    page.open(within={"name": "", "steps": [step]}, rows=["sex"])
    page.shows("No group is large enough to show")


def test_a_comparison_covers_all_140_dimensions(cluster, tmp_path):
    files = generate(tmp_path, 3000)
    cluster.create((tmp_path / "schema.toml").read_text().replace('"visits"', '"wide"'))
    cluster.load("wide", "history", *files)
    facts = pq.read_table(files).to_pylist()
    firsts = cluster.query("SELECT levels[1] FROM shellcube.dimensions WHERE table_name = 'wide'")
    assert len(firsts) == 140
    a = who(facts, urgency="soon")
    rows = cluster.query(COMPARE.replace("visits", "wide"), ["urgency = 'soon'", None])
    wanted = differences(facts, a, who(facts) - a, [level for (level,) in firsts])
    assert {row[:2]: row[2:] for row in rows} == wanted
