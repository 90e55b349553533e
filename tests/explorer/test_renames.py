"""A link, or an open page, keeps its columns through their renames."""

import pytest

from explorer.figures import expect_body

SCHEMA = """table = "{}"
entity = "who bigint"
measures = ["{} integer"]
[dimensions]
one = ["{} text"]
two = ["{} text"]"""


@pytest.fixture
def table(cluster, analyst, tmp_path, request):
    """Its name, and a function that gives its three columns new names."""

    def rename(*new):
        (tmp_path / "schema.toml").write_text(SCHEMA.format(name, *new))
        pairs = [f"--rename={a}={b}" for a, b in zip(columns, new, strict=True) if a != b]
        cluster.run("alter", tmp_path / "schema.toml", *pairs)
        columns[:] = new

    name, columns = request.node.name[:40], ["cost", "sex", "site"]
    cluster.create(SCHEMA.format(name, *columns))
    (tmp_path / "facts.csv").write_text("who,cost,sex,site\n1,5,F,york\n2,7,M,york\n3,9,M,hull\n")
    cluster.load(name, "all", tmp_path / "facts.csv")
    cluster.run("grant", "--user", analyst["user"], "--table", name)
    return name, rename


def test_a_link_outlasts_renames_and_the_reuse_of_its_names(page, cluster, table):
    name, rename = table
    cluster.run("release create", "spring")
    rename("price", "gender", "town")
    york = {"kind": "keep", "column": "site", "members": ["york"]}
    page.open(table=name, release="spring", rows=["sex"], measures=["Total cost"], filters=[york])
    wanted = [["Total", "12"], ["F", "5"], ["M", "7"]]
    expect_body(page, wanted)
    link = page.browser.current_url
    page.browser.get("about:blank")
    rename("fee", "kind", "town")
    rename("fee", "kind", "gender")
    page.browser.get(link)
    page.expect(page.rows, [["kind", "Total fee"], *wanted])


def test_an_open_dictionary_follows_a_rename(page, table):
    name, rename = table
    page.open(table=name, page="dictionary", column="site")
    page.shows("Members of site")
    rename("cost", "sex", "town")
    page.click("Refresh")
    page.shows("Members of town")
