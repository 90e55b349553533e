"""A restore gives each column the name that it had in that epoch."""

import pytest

from backed_up import drop


class Site:
    """Its table's first fact has 120 in the first measure, and 80 in the second."""

    def __init__(self, cluster, folder):
        self.cluster, self.folder = cluster, folder

    def schema(self, measures):
        path = self.folder.with_suffix(".toml")
        listed = ", ".join(f'"{name} integer"' for name in measures)
        path.write_text(f'table = "t"\nmeasures = [{listed}]\n[dimensions]\nd = ["d text"]\n')
        return path

    def fact(self):
        with self.cluster.connect() as session:
            rows = session.execute("SELECT * FROM t WHERE d = 'one'")
            fact = dict(zip((one.name for one in rows.description), rows.fetchone(), strict=True))
        return {name: value for name, value in fact.items() if name != "d"}

    def load(self, batch, measures):
        path = self.folder.with_suffix(".csv")
        path.write_text(f"d,{measures}\n{batch},120,80\n")
        self.cluster.load("t", batch, path, "--missing-null")

    def rename(self, *renames):
        for rename in renames:
            old, new = rename.split("=")
            schema = self.schema(new if name == old else name for name in self.fact())
            self.cluster.run("alter", schema, "--rename", rename)

    def back_up(self):
        self.cluster.run("backup", "--to", self.folder)
        return self.cluster.query("SELECT shellcube.epoch()")[0][0]

    def restore(self, source, *options):
        drop(self.cluster, "t")
        return self.cluster.run("restore", "--from", source.folder, *options).stderr


SWAP = "sys=tmp", "dia=sys", "tmp=dia"
AS_LOADED = {"sys": 120, "dia": 80}


@pytest.fixture(scope="module")
def clusters(make_module_cluster):
    return [make_module_cluster(nodes=3, disks=1) for _ in range(2)]


@pytest.fixture
def sites(clusters, tmp_path):
    """A source and its standby."""
    source, standby = (Site(one, tmp_path / f"site{place}") for place, one in enumerate(clusters))
    for cluster in clusters:
        cluster.run("drop", "--table", "t", check=False)
    source.cluster.run("create", source.schema(AS_LOADED))
    source.load("one", "sys,dia")
    source.back_up()
    standby.cluster.run("restore", "--from", source.folder)
    return source, standby


def test_no_historys_later_renames_are_repeated(sites):
    source, standby = sites
    first = source.back_up()
    source.load("two", "sys,dia")  # A rename takes no epoch.
    source.rename("sys=pressure")
    source.back_up()
    standby.rename(*SWAP)
    standby.back_up()
    for site in sites:
        site.restore(standby)
        assert site.fact() == {"dia": 120, "sys": 80}
        site.restore(source, "--epoch", first)
        assert site.fact() == AS_LOADED
        site.restore(source)
        assert site.fact() == {"pressure": 120, "dia": 80}
