"""Times the explorer in Chromium, from a key or a click until its answer is painted.

Usage: PYTHONPATH=tests python experiments/explorer/timings.py CLUSTER SEED

The cluster must have the generator's table. Use a new seed each time, or the result cache answers.
"""

import json
import random
import statistics
import sys
import urllib.parse

from selenium.webdriver import Keys

from explorer.figures import PEOPLE, shown
from explorer.page import Page, start_browser
from explorer.site import exploring
from harness import Cluster

TIME = """
const [action, part, value, done] = arguments;
const began = performance.now();
if (action === "type") {
  document.querySelector(".sidebar input").select();
  document.execCommand("insertText", false, value);
}
if (action === "menu") document.querySelector("[role=menuitem]").click();
if (action === "link") location.hash = value;
new MutationObserver((changes, observer) => {
  if (!changes.some(({target}) => target.matches(`${part}[aria-busy=false]`))) return;
  observer.disconnect();
  requestAnimationFrame(() => setTimeout(() => done(performance.now() - began)));
}).observe(document.body, {subtree: true, attributeFilter: ["aria-busy"]});"""


def measure(page, cluster, draw):
    def timed(*arguments):
        return page.browser.execute_async_script(TIME, *arguments)

    def follow(**view):
        return timed(
            "link", ".outcome", urllib.parse.quote(json.dumps({"table": "visits", **view}))
        )

    def member(level):
        sql = f"SELECT {level}, {PEOPLE} FROM visits WHERE {level} NOTNULL GROUP BY 1 ORDER BY 1"
        return draw.choice(cluster.query(sql))

    def event():
        level = draw.choice(tops)
        kept = {"kind": "keep", "column": level, "members": [member(level)[0]]}
        return {"table": "visits", "conditions": [kept]}

    def cohort(**more):
        return {"name": "", "steps": [{"kind": "event", "never": False, "event": event(), **more}]}

    def search():
        took = timed("type", ".search-list", member(draw.choice(tops))[0][: draw.randint(2, 6)])
        page.press(Keys.ESCAPE)
        page.settle()
        return took

    def drill():
        level = draw.choice(tops)
        follow(rows={"levels": [level]}, columns={"levels": ["visit_year"]}, top=1000)
        name, people = draw.choice([row for row in page.rows()[2:12] if row[0] != "(missing)"])[:2]
        follow(
            rows={"levels": [level]},
            columns={"levels": ["visit_year"]},
            sort={"measure": "People", "column": [], "descending": True},
        )
        page.click(name, nth=-1)
        took = timed("menu", ".outcome", "")
        ((wanted,),) = cluster.query(f"SELECT {PEOPLE} FROM visits WHERE {level} = %s", [name])
        assert page.rows()[1][1] == people == shown(wanted)
        return took

    def wide(*columns):
        left_out = {"kind": "exclude", "column": "site", "members": [member("site")[0]]}
        return follow(
            rows={"levels": ["provider"]}, columns={"levels": columns}, filters=[left_out]
        )

    def compare(**cohorts):
        took = follow(page="compare", **cohorts)
        assert "people" in page.text() or "is empty" in page.text()
        return took

    deep = """SELECT levels[1] FROM shellcube.dimensions JOIN shellcube.levels ON level = levels[1]
        WHERE cardinality(levels) > 1 AND data_type = 'text' ORDER BY 1"""
    tops = [level for (level,) in cluster.query(deep)]
    soon = {"from": 0, "to": 90, "side": "after"}
    for name, count, step in (
        ("search", 30, search),
        ("drill-down", 15, drill),
        ("40,000 members", 3, wide),
        ("40,000 members by 11 years", 3, lambda: wide("visit_year")),
        ("a cohort against the rest", 7, lambda: compare(cohort=cohort())),
        ("two cohorts", 7, lambda: compare(cohort=cohort(), other=cohort())),
        ("a cohort with days", 7, lambda: compare(cohort=cohort(near={"event": event(), **soon}))),
    ):
        times = [step() for _ in range(count)]
        print(
            f"{name}: median {statistics.median(times):.0f} ms, worst {max(times):.0f}", flush=True
        )


def main(folder, seed):
    cluster = Cluster(folder)
    cluster.status()
    with exploring("--cluster", folder) as address, start_browser(folder) as browser:
        page = Page(browser, address, None)
        page.open()
        page.sign_in("shellcube", urllib.parse.urlsplit(cluster.url()).password)
        page.shows("Epoch")
        measure(page, cluster, random.Random(seed))


if __name__ == "__main__":
    main(*sys.argv[1:])
