"""Every link between the project's Markdown pages leads to a file, and to a heading in it."""

import re
from pathlib import Path

TOP = Path(__file__).parents[2]
FOLDERS = ("docs", "journal", "experiments", "tests", "tools", "packaging")
FENCED = re.compile(r"^ *```.*?^ *```", re.DOTALL | re.MULTILINE)
LINK = re.compile(r"\]\(([^)\s:]+)\)")


def anchors(page):
    headings = re.findall(r"^#+ (.*)", FENCED.sub("", page.read_text()), re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def broken_links(page):
    for link in LINK.findall(FENCED.sub("", page.read_text())):
        name, _, anchor = link.partition("#")
        target = page.parent / name if name else page
        if not target.exists() or (anchor and anchor not in anchors(target)):
            yield f"{page.relative_to(TOP)}: {link}"


def test_no_link_is_broken():
    pages = [*TOP.glob("*.md"), *(page for name in FOLDERS for page in (TOP / name).rglob("*.md"))]
    assert TOP / "docs/guide/tutorial.md" in pages
    assert [link for page in pages for link in broken_links(page)] == []
