"""The pivot's moves, its states, and what can be taken away from it."""

import pytest
from selenium.webdriver import ActionChains, Keys

from explorer.figures import PEOPLE, expect_body, figures, lines, shown
from explorer.page import eventually
from explorer.site import CODES, NOTE, NOTES, add_stays, load
from harness import wait_until

TOP = "SELECT code, sum(cost) FROM visits GROUP BY 1 ORDER BY 2 DESC NULLS LAST, 1 LIMIT 5"
YEARS = [2021, 2022, 2023]
BY_YEAR = ", ".join([PEOPLE, *(f"{PEOPLE} FILTER (WHERE visit_year = {year})" for year in YEARS)])


def test_totals_count_each_person_once(page, cluster):
    page.pick("Add to rows", "region")
    page.pick("Add to columns", "visit_year")
    heading = ["region", "Total", *map(str, YEARS)]
    page.expect(page.rows, [heading, *lines(cluster, "region", BY_YEAR)])
    total, *parts = figures(cluster, "region")
    assert total[1] < sum(people for _, people in parts)


def test_statistics_and_named_measures_in_the_schemas_order(page, cluster):
    page.open(rows=["urgency"], measures=["Mean cost", "Median cost", "urgent_cost"])
    page.pick("Add a value", "visits_per_person")
    measures = f"""avg(cost), round(percentile_cont(0.5) WITHIN GROUP (ORDER BY cost)::numeric, 2),
        sum(cost) FILTER (WHERE urgency = 'immediate'), count(*)::float / {PEOPLE}"""
    total, immediate, routine, soon = lines(cluster, "urgency", measures)
    expect_body(page, [total, routine, soon, immediate])
    assert page.rows()[0][1] == "Mean cost (GBP)"


def test_members_expand_on_both_axes(page, cluster):
    page.open(rows=["region"], columns=["visit_year"])
    page.click("Expand (missing)", "Expand birch")
    clinics = lines(cluster, "clinic", BY_YEAR, "region IS NULL")[1:]
    rooms = lines(cluster, "room", BY_YEAR, "region IS NULL AND clinic = 'birch'")[1:]
    regions = lines(cluster, "region", BY_YEAR)
    tree = regions + clinics[:2] + rooms + clinics[2:]
    expect_body(page, tree)
    page.click("Swap axes")
    page.expect(lambda: page.rows()[3][1:10], [line[1] for line in tree[:9]])
    page.click("Collapse (missing)", "Swap axes")
    expect_body(page, regions)


def test_hierarchies_nest_with_subtotals(page, cluster):
    page.open(rows=["sex", "is_fasting"])
    total, women, men = lines(cluster, "sex")
    of_women, of_men = (lines(cluster, "is_fasting", where=f"sex = '{s}'")[1:] for s in "FM")
    expect_body(page, [total, women, *of_women, men, *of_men])
    page.click("Collapse F")
    expect_body(page, [total, women, men, *of_men])


def test_drilling_rolling_up_back_and_forward(page, cluster):
    page.open(rows=["region"])
    page.click("south", "Drill down to clinic")
    clinics = lines(cluster, "clinic", where="region = 'south'")
    expect_body(page, clinics)
    page.click("(missing)", "Drill down to room")
    rooms = lines(cluster, "room", where="region = 'south' AND clinic IS NULL")
    expect_body(page, rooms)
    page.browser.back()
    expect_body(page, clinics)
    page.browser.forward()
    page.browser.refresh()
    expect_body(page, rooms)
    page.click("room 0", "Roll up to clinic", "ash", "Roll up to region")
    expect_body(page, lines(cluster, "region"))


def test_excluding_keeps_missing_members_and_namesakes(page, cluster):
    page.open(rows=["region"], measures=["Facts"])
    page.click("east", "Exclude", "Expand north", "ash", "Exclude", "Collapse north")
    where = "region IS DISTINCT FROM 'east' AND (region = 'north' AND clinic = 'ash') IS NOT TRUE"
    expect_body(page, lines(cluster, "region", "count(*)", where))


def test_filters_by_members_and_ranges(page, cluster):
    page.open(rows=["sex"])
    page.pick("Add a filter", "drug")
    page.click("statin", "insulin")
    page.press(Keys.ESCAPE)
    page.pick("Add a filter", "cost (GBP)")
    page.shows("Up to and including")
    page.press(Keys.TAB, "10.5", Keys.TAB, "50", Keys.ENTER)
    where = "drug IN ('statin', 'insulin') AND cost BETWEEN 10.5 AND 50"
    expect_body(page, lines(cluster, "sex", where=where))


def test_top_rows_keep_the_whole_total_and_can_be_sorted(page, cluster):
    page.open(rows=["code"], measures=["Total cost"])
    page.choose("Top", "Top 5 by Total cost")
    total = cluster.query("SELECT 'Total', sum(cost) FROM visits")
    top = cluster.query(TOP)
    expect_body(page, [[code, shown(cost)] for code, cost in total + top])
    page.click("Total cost (GBP)", "Sort smallest first")
    expect_body(page, [[code, shown(cost)] for code, cost in total + top[::-1]])


@pytest.mark.parametrize(
    ("show", "cell"),
    [
        ("Share of total", lambda total, row, at: f"{row[at] / total[1]:.1%}"),
        ("Share of row", lambda total, row, at: f"{row[at] / row[1]:.1%}"),
        ("Share of column", lambda total, row, at: f"{row[at] / total[at]:.1%}"),
        ("Change from previous", lambda total, row, at: f"{row[at] - row[at - 1]:+,}"),
        ("% change from previous", lambda total, row, at: f"{row[at] / row[at - 1] - 1:+.1%}"),
    ],
)
def test_shares_and_changes_between_periods(page, cluster, show, cell):
    page.open(rows=["drug"], columns=["visit_year"])
    page.choose("Show", show)
    rows = figures(cluster, "drug", BY_YEAR)
    wanted = [[cell(rows[0], row, at) for at in (3, 4)] for row in rows[1:4]]
    page.expect(lambda: [line[3:] for line in page.rows()[2:5]], wanted)


def test_days_are_compared_with_those_a_year_before(page, cluster):
    days = ["2021-03-01", "2021-03-02", "2022-03-02", "2023-03-01"]
    kept = {"kind": "keep", "column": "visit_date", "members": days}
    page.open(rows=["visit_date"], measures=["Total cost"], filters=[kept])
    page.choose("Show", "% change on the year")
    costs = dict(figures(cluster, "visit_date", "sum(cost)"))
    changes = {days[2]: f"{costs[days[2]] / costs[days[1]] - 1:+.1%}"}
    expect_body(page, [[day, changes.get(day, "")] for day in ["Total", *days]])


def test_only_one_of_two_calendars_goes_back_a_year(page, cluster, analyst):
    add_stays(cluster, analyst["user"])
    levels = ["birth_year", "stay_year"]
    page.open(table="stays", rows=levels, measures=["Total cost"], show="yearly")
    page.expect(lambda: [row for row in page.rows()[1:] if row[1]], [["2022", "+100.0%"]] * 2)


@pytest.mark.parametrize(("chart", "mark"), [("Bars", "rect"), ("Lines", "circle")])
def test_charts_have_a_mark_for_each_cell(page, cluster, chart, mark):
    page.open(rows=["sex"], columns=["visit_year"])
    page.click(chart)
    cells = cluster.query(f"SELECT sex, visit_year::text, {PEOPLE} FROM visits GROUP BY 1, 2")
    step = 1 if chart == "Bars" else -1
    script = f"return [...document.querySelectorAll('{mark}[aria-label]')].map((e) => e.ariaLabel)"
    page.expect(
        lambda: sorted(page.browser.execute_script(script)),
        sorted(f"{', '.join(keys[::step])}: {people:,}" for *keys, people in cells),
    )


def test_a_heat_map_shades_parts_and_not_totals(page, cluster):
    page.open(rows=["region"])
    page.click("Heat map")
    parts = figures(cluster, "region")[1:]
    page.expect(lambda: page.texts("[style*=color-mix]"), [shown(people) for _, people in parts])
    assert page.texts("[style*=' 100%,']") == [shown(max(people for _, people in parts))]


def test_the_facts_behind_a_cell_and_a_total(page, cluster):
    page.open(rows=["region"], columns=["sex"], measures=["Total cost"])
    source = "FROM visits WHERE region = 'island' AND sex = 'F'"
    ((cost,),) = cluster.query(f"SELECT sum(cost) {source}")
    eventually(lambda: page.find(shown(cost), "[role=gridcell]").click())
    page.click("Show the facts")
    columns = "participant_id::text, region, concat(clinic), room, sex, concat(cost)"
    wanted = sorted(cluster.query(f"SELECT {columns} {source}"))
    page.expect(lambda: sorted(tuple(row[:6]) for row in page.rows("Facts")[1:]), wanted)
    page.click("Close")
    page.click("Total", "Show the facts", nth=-1)
    page.shows("500 of 40,000 facts")


def test_a_level_of_30000_members_from_the_keyboard(page, cluster):
    page.open(columns=["sex"], measures=["Facts"])
    page.shows("Epoch")
    page.press("/", "code")
    page.settle()
    page.press(Keys.ENTER)
    page.shows("Look up in the dictionary")
    page.press(Keys.ENTER)
    page.shows("C00000")
    grid = page.find("Pivot", "[role=grid]")
    assert grid.get_attribute("aria-rowcount") == str(CODES + 2)
    for _ in range(30):
        if page.browser.switch_to.active_element != grid:
            page.press(Keys.TAB)
    ActionChains(page.browser).key_down(Keys.CONTROL).send_keys(Keys.END).key_up(
        Keys.CONTROL
    ).perform()
    page.shows("C29999")
    assert len(page.rows()) < 60
    page.press(Keys.HOME, Keys.UP, Keys.ENTER)
    page.shows("Keep only")
    page.press(Keys.ENTER)
    expect_body(page, lines(cluster, "code", "count(*), count(*)", "code = 'C29998'"))


def test_expanding_drilling_and_filtering_from_the_keyboard(page, cluster):
    page.open(rows=["region"])
    regions, clinics = lines(cluster, "region"), lines(cluster, "clinic", where="region = 'east'")
    eventually(lambda: page.find("Pivot", "[role=grid]").send_keys(Keys.DOWN, " "))
    expect_body(page, regions[:2] + clinics[1:] + regions[2:])
    page.press(Keys.ENTER)
    page.shows("Drill down")
    page.press(Keys.ENTER)
    expect_body(page, clinics)
    page.expect(lambda: page.browser.switch_to.active_element.aria_role, "grid")
    page.find("region is east").send_keys(Keys.ENTER)
    page.shows("counted over the whole table")
    page.press("sou")
    page.expect(lambda: page.texts("[role=dialog] [role=option] span"), ["south"])
    page.press(Keys.ENTER, Keys.ESCAPE, Keys.ESCAPE)
    expect_body(page, lines(cluster, "clinic", where="region IN ('east', 'south')"))
    assert not page.texts("[role=dialog]")


def test_labels_stay_text_in_the_page_the_sql_and_the_workbook(page, cluster):
    column = '"{}"'.format(NOTE.replace('"', '""'))
    page.open(rows=[NOTE])
    expect_body(page, lines(cluster, column))
    counts = figures(cluster, column)
    assert page.download() == [[NOTE, "People"], *counts]
    for note, people in counts[1:]:
        page.click(note, "Keep only", nth=-1)
        expect_body(page, [["Total", shown(people)], [note, shown(people)]])
        page.browser.back()
    page.click("Bars")
    page.expect(lambda: len(page.texts("rect[aria-label]")), len(NOTES))
    page.click("Swap axes", "Lines")
    page.expect(lambda: len(page.texts("circle[aria-label]")), len(NOTES))
    assert not page.texts("main img, main script")
    assert page.browser.title == "Shellcube explorer"


def test_an_empty_view_and_a_damaged_link_say_so(page):
    page.open(rows=["sex"], filters=[{"kind": "keep", "column": "drug", "members": ["tea"]}])
    page.shows("No facts match")
    page.browser.get(page.browser.current_url[:-9])
    page.shows("This link is damaged")


def test_a_link_pinned_to_a_release_and_its_sql_outlast_a_load(page, cluster):
    cluster.run("release create", "spring")
    ((epoch,),) = cluster.query("SELECT shellcube.epoch()")
    before = lines(cluster, "sex", "count(*)")
    page.open(rows=["sex"], measures=["Facts"])
    page.shows(f"Epoch {epoch}")
    later = load(cluster, "second", 500)
    page.click("Refresh")
    expect_body(page, lines(cluster, "sex", "count(*)"))
    page.shows(f"Epoch {later}")
    page.choose("Release", "Release spring")
    page.browser.refresh()
    expect_body(page, before)
    page.shows(f"Epoch {epoch}")
    printed = cluster.run("sql", "-qAt", input=page.sql()).stdout.split()
    assert {shown(int(line.split("|")[-1])) for line in printed} == {n for _, n in before}


def test_a_load_between_the_two_requests_of_a_top_mixes_no_epochs(page, cluster, analyst):
    with cluster.connect(**analyst) as own:
        own.execute("""SELECT pg_advisory_lock(1); CREATE VIEW gated AS
            SELECT generate_series(0, 5999) AS participant_id FROM pg_advisory_xact_lock(1)""")
        step = {"kind": "saved", "never": False, "name": f"{analyst['user']}.gated"}
        everyone = {"name": "gated", "steps": [step]}
        page.open(rows=["code"], measures=["Total cost"], top=5, within=everyone)
        wait_until(lambda: cluster.query("SELECT 1 FROM pg_locks WHERE NOT granted"))
        before = cluster.query(TOP)
        epoch = load(cluster, "third", 5000)
    assert dict(cluster.query(TOP)).keys() != dict(before).keys()
    expect_body(page, [[code, shown(cost)] for code, cost in cluster.query(TOP)], headings=2)
    page.shows(f"Epoch {epoch}")
