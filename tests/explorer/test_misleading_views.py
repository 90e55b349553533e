"""What a page shows is what its controls, its headings and its SQL say."""

import itertools

import pytest
from selenium.webdriver import Keys

from explorer.figures import shown
from explorer.page import eventually
from explorer.site import load, new_analyst
from explorer.test_ranks_and_periods import add_table
from explorer.test_saved_cohorts import STATIN, enter, had, save, taking
from harness import wait_until

GROUPS = itertools.count()


@pytest.fixture
def analyst(cluster):
    return new_analyst(cluster)


def having(column, member, never=False):
    tests = [{"kind": "keep", "column": column, "members": [member]}]
    return {"kind": "event", "never": never, "event": {"table": "visits", "conditions": tests}}


def people(cluster, where):
    return shown(
        cluster.query(f"SELECT count(DISTINCT participant_id) FROM visits WHERE {where}")[0][0]
    )


def answer(page, reply):
    getattr(eventually(lambda: page.browser.switch_to.alert), reply)()


@pytest.fixture
def group_reads(page, cluster, analyst):
    """Saves and shares a cohort."""
    group = f"team{next(GROUPS)}"
    cluster.run("group add", group, analyst["user"])
    save(page, "treated", taking("statin"))
    page.choose("Share with", f"Share with {group}")
    page.click("Replace")
    page.shows(f"In SQL it is {group}.treated")
    return lambda: cluster.query("SELECT to_regclass(%s) IS NOT NULL", [f"{group}.treated"])[0][0]


def test_a_cohort_that_is_made_private_leaves_its_group_or_says_that_it_stays(page, group_reads):
    page.choose("Share with", "Only for me")
    page.shows("It is still shared with team")
    for reply, stays in ("dismiss", True), ("accept", False):
        page.click("Replace")
        answer(page, reply)
        page.expect(lambda: ("still shared" in page.text(), group_reads()), (stays, stays))


def test_a_save_is_not_called_done_while_its_button_takes_no_press(page, group_reads):
    page.choose("Share with", "Only for me")
    page.shows("It is still shared with team")
    page.browser.execute_script("""
        const send = fetch;
        window.fetch = async (url, options) => {
            if (options.body.includes("REPLACE VIEW") && !window.release)
                await new Promise((resolve) => (window.release = resolve));
            return send(url, options);
        };""")
    page.click("Replace")
    answer(page, "dismiss")
    wait_until(lambda: page.browser.execute_script("return !!window.release"))
    assert page.texts("form output") == ["Saving…"]
    assert page.texts("form[aria-busy=true]")
    page.browser.execute_script("release()")
    page.click("Replace")
    answer(page, "accept")
    page.expect(lambda: (page.texts("form output")[0][:6], group_reads()), ("Saved.", False))


def test_a_deleted_cohort_leaves_its_group(page, group_reads):
    page.click("treated", "Delete…")
    assert "take it away from team" in page.browser.switch_to.alert.text
    answer(page, "accept")
    page.expect(group_reads, False)


def test_no_cohort_takes_a_tables_name(page, cluster, analyst):
    enter(page, "visits", taking("statin"))
    page.shows("would take the place of the table visits")
    with cluster.connect(**analyst) as session:
        count = "SELECT count(*) FROM visits"
        assert session.execute(count).fetchall() == cluster.query(count)


@pytest.mark.parametrize("is_saved", [False, True])
def test_no_page_shows_a_guest_the_size_that_a_step_masks(page_of, cluster, analyst, is_saved):
    cluster.run("policy add", "few", "--user", analyst["user"], "--min-participants", 10)
    page = page_of(analyst)
    steps = having("sex", "F"), having("region", "island", never=True)
    size = people(cluster, "sex = 'F' AND participant_id >= 3")
    if is_saved:
        save(page, "nearly", *steps)
    else:
        page.open(page="cohorts", draft={"name": "", "steps": steps})
    page.expect(lambda: page.texts("li strong")[-1], "masked")
    page.click("Compare with everyone else")
    page.shows("A has")
    page.settle()
    assert size not in page.text()
    page.click("Cohorts", "Explore in the pivot")
    page.shows("its last step leaves out too few people")


def test_a_workbooks_sql_reads_its_release(page, cluster, analyst):
    cluster.run("release create", "spring")
    load(cluster, "later", 500)
    page.open(release="spring", measures=["Facts"])
    page.shows("Epoch")
    figure = page.download()[1][-1]
    with cluster.connect(**analyst) as session:
        *_, last = (session.execute(row[1]) for row in page.download(2) if row[0] == "SQL")
        assert last.fetchall() == [(figure,)] != cluster.query("SELECT count(*) FROM visits")


def test_the_facts_close_with_their_view(page):
    page.open(rows=["region"])
    page.click("north", "Keep only", "Total", "Show the facts")
    page.shows("The facts behind the total")
    page.browser.back()
    page.expect(lambda: "The facts behind" in page.text(), False)


@pytest.mark.parametrize(("show", "order"), [("values", "abc"), ("yearly", "cab"), ("row", "cab")])
def test_rows_are_sorted_by_what_is_shown(page, cluster, analyst, show, order):
    sizes = {"a": (40, 60), "b": (50, 50), "c": (5, 20)}
    facts = {(k, 2021 + n): size for k, both in sizes.items() for n, size in enumerate(both)}
    add_table(cluster, analyst, f"by_{show}", [["kind text"], ["year integer"]], facts)
    sort = {"measure": "People", "column": ["2022"], "descending": True}
    page.open(table=f"by_{show}", rows=["kind"], columns=["year"], show=show, sort=sort)
    page.expect(lambda: "".join(row[0] for row in page.rows()[2:]), order)


def test_a_line_follows_time_and_has_its_gaps(page, cluster, analyst):
    sizes = {("2021-01",): 1, ("2021-02",): 2, ("2021-05",): 3, ("2021-06",): 4}
    add_table(cluster, analyst, "growing", [["month text"]], sizes)
    sort = {"measure": "People", "column": [], "descending": True}
    page.open(table="growing", rows=["month"], chart="lines", sort=sort)
    script = """return [...document.querySelectorAll('.chart circle')]
        .map((dot) => [dot.cx.baseVal.value, dot.ariaLabel])"""

    def dots():
        found = sorted(page.browser.execute_script(script))
        return [(round((x - found[0][0]) / (found[1][0] - found[0][0])), name) for x, name in found]

    page.expect(dots, [(0, "2021-01: 1"), (1, "2021-02: 2"), (4, "2021-05: 3"), (5, "2021-06: 4")])


def test_values_that_are_all_missing_are_no_zero(page, cluster, analyst):
    cluster.create(
        'table = "gains"\nmeasures = ["gain integer"]\n'
        '[dimensions]\nk = ["kind text"]\ny = ["year integer"]'
    )
    rows = "kind,year,gain\na,2021,-5\na,2022,\nb,2021,\nb,2022,3\nc,2021,2\nc,2022,3\n"
    (path := cluster.folder / "gains.csv").write_text(rows)
    cluster.load("gains", "all", path)
    cluster.run("grant", "--user", analyst["user"], "--table", "gains")
    for show, change in ("yearly", "+50.0%"), ("change", "+1"):
        page.open(
            table="gains", rows=["kind"], columns=["year"], measures=["Total gain"], show=show
        )
        page.expect(lambda: [row[-1] for row in page.rows()[-3:]], ["", "", change])


def test_a_comparison_follows_its_draft(page, cluster):
    page.open(page="cohorts", draft={"name": "", "steps": [taking("statin"), having("sex", "F")]})
    page.click("Compare with everyone else", "Cohorts", "Remove step 2", "Compare")
    page.shows(f"A has {people(cluster, STATIN)} people")


def test_a_comparison_follows_a_cohort_that_another_tab_replaces(page, cluster):
    save(page, "treated", taking("statin"))
    page.click("Compare with everyone else")
    page.shows(f"A has {people(cluster, STATIN)} people")
    first = page.browser.current_window_handle
    page.browser.switch_to.new_window("tab")
    try:
        page.open(page="cohorts", draft={"name": "", "steps": [taking("insulin")]})
        eventually(lambda: page.find("Name", "input")).send_keys("treated", Keys.ENTER)
        answer(page, "accept")
        page.shows("Saved.")
    finally:
        page.browser.close()
        page.browser.switch_to.window(first)
    page.shows("A has {} people".format(people(cluster, had("drug = 'insulin'"))))
