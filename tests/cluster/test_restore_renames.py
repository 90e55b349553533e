"""A restore never shows a column under a name that has last meant only another."""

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


def test_a_swap_that_a_load_overruled_does_not_return_with_its_retraction(sites):
    source, standby = sites
    standby.rename(*SWAP)
    source.load("two", "sys,dia")
    source.back_up()
    standby.restore(source)
    assert standby.fact() == AS_LOADED
    source.cluster.run("retract", "--table", "t", "--batch", "two")
    source.back_up()
    assert "not renamed" not in standby.restore(source)
    assert standby.fact() == AS_LOADED


def test_nor_does_it_return_with_an_earlier_epoch(sites):
    source, standby = sites
    first = source.back_up()
    standby.rename(*SWAP)
    source.load("two", "sys,dia")
    source.back_up()
    standby.restore(source)
    told = standby.restore(source, "--epoch", first)
    assert "column sys of t is not renamed to dia" in told
    assert standby.fact() == AS_LOADED


def test_a_rename_that_was_passed_over_takes_no_name_from_another_column(sites):
    source, standby = sites
    first = source.back_up()
    source.rename("sys=pressure")
    standby.rename("dia=pressure")
    standby.back_up()
    source.restore(standby)
    assert source.fact() == {"sys": 120, "pressure": 80}
    source.restore(source, "--epoch", first)
    assert source.fact() == {"sys": 120, "pressure": 80}


def test_a_rename_that_was_passed_over_cancels_no_swap(sites):
    source, standby = sites
    first = source.back_up()
    standby.rename(*SWAP)
    source.rename("sys=low")
    standby.load("two", "sys,dia")
    standby.back_up()
    source.restore(standby)
    source.back_up()
    source.restore(source, "--epoch", first)
    assert source.fact() == {"dia": 120, "sys": 80}


def test_a_swap_of_added_columns_outlasts_a_visit_to_before_them(sites):
    source, _ = sites
    first = source.back_up()
    source.cluster.run("alter", source.schema([*AS_LOADED, "pulse", "rate"]))
    source.load("two", "pulse,rate")
    source.back_up()
    source.rename("pulse=tmp", "rate=pulse", "tmp=rate")
    source.restore(source, "--epoch", first)
    source.restore(source)
    assert source.cluster.query("SELECT rate, pulse FROM t WHERE d = 'two'") == [(120, 80)]
