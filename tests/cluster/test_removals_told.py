"""A removal takes what was meant or is refused, and what is reported afterwards is true."""

import pytest
from psycopg import OperationalError
from test_restore_removals import Site, begin_in_the_latest_release

from analysts import add_analyst
from backed_up import contents, drop
from harness import free_port, wait_until
from needs import needs_latest


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return make_module_cluster(nodes=3, disks=1)


@pytest.fixture
def site(cluster, tmp_path):
    cluster.run("drop", "--table", "t", check=False)
    return Site(cluster, tmp_path)


def test_an_id_that_was_pasted_badly_is_refused(site):
    site.entity = "code text"
    site.run("create", site.schema())
    site.load("a", "code,site", [("A1", "x"), ("B2", "x"), ("b2", "x")])
    for pasted in "A1,", "'A1'", "A1\u00a0", "\u200bA1", "\u201cA1\u201d;", "a1":
        assert "no table has 1 id" in site.cluster.refusal("withdraw", "--table", "t", pasted)
    for _ in range(2):
        site.run("withdraw", "--table", "t", "b2")
        site.await_purge()
    assert site.cluster.query("SELECT code FROM t ORDER BY 1") == [("A1",), ("B2",)]


def test_a_condition_that_matches_nothing_yet_waits_for_an_earlier_load(site):
    site.run("create", site.schema())
    (first := site.folder / "first.csv").write_text("pid,site\n1,test\n")
    part = "--batch", "b", first, "--part", "1/2", "--listen", f"127.0.0.1:{free_port()}"
    with site.cluster.spawn("load", "--table", "t", *part) as load:
        wait_until(lambda: "load of batch b" in str(site.cluster.status()["changes"]))
        with site.cluster.spawn("retract", "--table", "t", "--where", "site = 'test'") as later:
            later.stderr.readline()  # It waits, or has ended.
            site.load("b", "pid,site", [(2, "york")], "--part", "2/2")
            assert load.wait() == later.wait() == 0
    assert site.cluster.query("TABLE t") == [(2, "york")]


@pytest.mark.parametrize(
    ("measures", "options", "changes"),
    [
        (["kg integer", "cm integer"], [], False),
        (["kg bigint"], [], True),
        (["mass integer"], ["--rename", "kg=mass"], True),
    ],
)
def test_a_release_says_that_its_columns_have_changed(site, measures, options, changes):
    site.run("create", site.schema("kg integer"))
    site.load("a", "pid,site,kg", [(1, "x", 1)])
    site.run("release create", "paper")
    site.run("alter", site.schema(*measures), *options)
    said = site.cluster.query("SELECT changed FROM shellcube.releases")
    site.run("release drop", "paper")
    assert said == [(changes,)]


@pytest.mark.parametrize("change", [("--rename", "kg=mass"), ("--drop", "kg")])
def test_so_does_a_release_whose_table_was_empty(site, change):
    site.run("create", site.schema("kg integer"))
    site.run("release create", "paper")
    site.run("alter", site.schema("mass integer"), *change)
    said = site.cluster.query("SELECT changed FROM shellcube.releases")
    site.run("release drop", "paper")
    assert said == [(True,)]


def test_status_counts_the_facts_of_a_restore_before_its_purge(site):
    site.run("create", site.schema("kg integer"))
    site.load("a", "pid,site,kg", [(n, f"s{n % 4}", 1) for n in range(100, 200)])
    site.run("release create", "kept")  # So the runs have those rows at every step of the purge.
    first = site.back_up()
    site.run("withdraw", "--table", "t", 100, 101)
    site.retract("site = 's1'")
    site.load("fix", "pid,site,kg", [(102, "s2", 2)], "--replace-by", "site")
    site.back_up()
    site.restore(*first, "--as-it-was")

    def is_purged():
        status = site.cluster.status()
        assert site.one("SELECT count(*) FROM t") == (98,)
        assert all(table["facts"] == 98 for table in status.get("tables") or [])
        return status.get("tables") and status["purged"]

    wait_until(is_purged, 120)
    site.run("release drop", "kept")


def test_a_new_cluster_opens_a_backup_to_analysts_only_when_told(site, make_cluster):
    site.run("create", site.schema())
    site.load("a", "pid,site", [(301, "x"), (302, "x")])
    password = site.run("user add", "ana").stdout.strip()
    site.run("grant", "--user", "ana", "--table", "t")
    site.back_up()
    site.run("withdraw", "--table", "t", 301)
    new = Site(make_cluster(nodes=3, disks=1), site.folder)
    told = new.restore().stderr
    with pytest.raises(OperationalError):
        new.cluster.connect(user="ana", password=password)
    assert "user confirm" in told
    new.run("withdraw", "--table", "t", 301)
    new.run("user confirm")
    with new.cluster.connect(user="ana", password=password) as session:
        assert session.execute("SELECT pid FROM t").fetchall() == [(302,)]

    assert "user confirm" not in site.restore("--rights", "backup").stderr
    with add_analyst(site.cluster, "bo", "t")() as session:
        assert session.execute("SELECT pid FROM t").fetchall() == [(302,)]


def test_a_users_function_is_given_no_label_of_the_withdrawn(site):
    site.run("create", site.schema())
    site.load("a", "pid,site", [(201, "stays"), (202, "stays"), (203, "secret")])
    controllers = [member["name"] for member in site.cluster.status()["controllers"]]
    site.cluster.kill(*controllers)  # So the dictionary keeps it.
    try:
        site.run("withdraw", "--table", "t", 203)
        with site.cluster.connect() as session:
            seen = []
            session.add_notice_handler(lambda notice: seen.append(notice.message_primary))
            session.execute("""CREATE FUNCTION pg_temp.tell(x text) RETURNS text IMMUTABLE STRICT
                LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE '%', x; RETURN x; END $$""")
            for sql in (
                "SELECT count(*) FROM t WHERE pg_temp.tell(site) <> ''",
                "SELECT pg_temp.tell(site), count(*) FROM t GROUP BY 1",
                """SELECT count(*) FROM (SELECT max(lower(site)) AS last FROM t GROUP BY pid) one
                   WHERE pg_temp.tell(last) <> ''""",
            ):
                seen.clear()
                assert session.execute(sql).fetchone()[-1] == 2
                assert set(seen) == {"stays"}, sql
    finally:
        site.cluster.start(*controllers)


def test_a_backup_deletes_an_interrupted_manifest(site):
    site.run("create", site.schema())
    site.back_up()
    [manifest] = (site.folder / "backup/epochs").iterdir()
    (left := manifest.with_name("9.1234.tmp")).write_bytes(manifest.read_bytes()[:-1])
    (others := manifest.with_name("notes.tmp")).write_text("mine")
    site.back_up()
    assert contents(site.folder / "backup").keys() & {left, others} == {others}


@needs_latest
def test_keep_deletes_an_earlier_releases_unpurged_backup(make_cluster, tmp_path):
    def has_label():
        return any(b"Unconsented" in one for one in contents(tmp_path / "backup").values())

    site, upgrade = begin_in_the_latest_release(make_cluster, tmp_path)
    site.run("create", site.schema())
    site.load("a", "pid,site", [(1, "x"), (2, "Unconsented")])
    site.cluster.kill("controller-0", "controller-1", "controller-2")
    site.run("withdraw", "--table", "t", 2)
    # The backup can't finish the purge while a load waits for its second part.
    (first := tmp_path / "first.csv").write_text("pid,site\n3,x\n")
    part = "--batch", "b", first, "--part", "1/2", "--listen", f"127.0.0.1:{free_port()}"
    with site.cluster.spawn("load", "--table", "t", *part) as load:
        load.stderr.readline()
        with site.cluster.spawn("backup", "--to", tmp_path / "backup") as backup:
            try:
                wait_until(lambda: (tmp_path / "backup/epochs/2").exists())
            finally:
                backup.kill()
                load.kill()
    assert has_label()
    upgrade()
    site.run("backup", "--to", tmp_path / "backup", "--keep", 1)
    assert not has_label()


@pytest.mark.parametrize("place", ["backup", "cohort"])
def test_a_withdrawal_reaches_the_past_of_a_table_with_another_name_and_type(site, place):
    site.entity = f"{place} bigint"
    site.run("create", site.schema())
    site.load("a", f"{place},site", [(1, "x"), (2, "x")])
    site.run("group add", f"of_{place}")
    with site.cluster.connect() as session:
        session.execute(f"CREATE TEMP TABLE t AS SELECT {place} FROM t")
        session.execute(f"SELECT shellcube.share('t', 'of_{place}')")
    site.back_up()
    site.run("drop", "--table", "t")
    site.cluster.create(site.schema().read_text().replace('"t"', '"u"').replace("bigint", "text"))
    site.run("withdraw", "--table", "u", "--allow-unknown", 1)
    site.run("drop", "--table", "u")
    if place == "backup":
        assert "--doubtful-withdrawals" in site.restore(check=False).stderr
        site.restore("--doubtful-withdrawals", "apply")
    table = "t" if place == "backup" else "of_cohort.t"
    assert site.cluster.query(f"SELECT {place} FROM {table}") == [(2,)]


def test_a_withdrawal_reaches_the_past_of_tables_that_were_retyped_one_by_one(
    make_cluster, tmp_path
):
    def create_with_text_ids(name):
        text = site.schema().read_text().replace('"t"', f'"{name}"')
        site.cluster.create(text.replace("bigint", "text"))

    site = Site(make_cluster(nodes=3, disks=1), tmp_path)
    site.run("create", site.schema())
    site.load("a", "pid,site", [(1, "x"), (2, "x")])
    create_with_text_ids("first")
    site.run("withdraw", "--table", "first", "--allow-unknown", "--except", "t", 2)
    site.back_up()
    site.run("drop", "--table", "t")
    create_with_text_ids("second")
    site.run("withdraw", "--table", "second", "--allow-unknown", 1)
    drop(site.cluster, "first", "second")
    assert "--doubtful-withdrawals" in site.restore(check=False).stderr
    site.restore("--doubtful-withdrawals", "apply")
    assert site.cluster.query("SELECT pid FROM t") == [(2,)]


def test_a_cohort_follows_a_retyped_table_after_its_old_type_returns(site):
    site.entity = "donor bigint"
    site.run("create", site.schema())
    site.load("a", "donor,site", [(1, "x"), (2, "x"), (3, "x")])
    site.run("group add", "of_donor")

    def share(name, table):
        with site.cluster.connect() as session:
            session.execute(f"CREATE TEMP TABLE {name} AS SELECT generate_series(1, 3) AS donor")
            session.execute(
                f"SELECT shellcube.share('{name}', 'of_donor', ids => %s::jsonb)",
                [f'{{"donor": "{table}"}}'],
            )

    share("early", "t")
    site.run("drop", "--table", "t")
    schema = site.schema().read_text()
    site.cluster.create(schema.replace('"t"', '"u"').replace("bigint", "text"))
    site.cluster.create(schema.replace('"t"', '"v"'))
    share("late", "v")
    site.run("withdraw", "--table", "u", 1)
    early = site.cluster.query("TABLE of_donor.early ORDER BY 1")
    assert early == [(2,), (3,)]
    assert site.cluster.query("TABLE of_donor.late ORDER BY 1") == [(1,), (2,), (3,)]
    site.run("drop", "--table", "u")
    site.cluster.create(schema.replace('"t"', '"u"'))
    site.run("drop", "--table", "u")
    site.cluster.create(schema.replace('"t"', '"u"').replace("donor", "sample"))
    site.run("withdraw", "--table", "u", "--allow-unknown", 2)
    assert site.cluster.query("TABLE of_donor.early ORDER BY 1") == early


@pytest.mark.parametrize("has_facts", [True, False])
def test_a_cohort_follows_its_second_table_through_two_new_entities(site, has_facts):
    first, second, giver, group = (f"{name}_{has_facts:d}" for name in ("a", "b", "giver", "g"))

    def create(table, name, kind):
        site.entity = f"{name} {kind}"
        site.cluster.create(site.schema().read_text().replace('"t"', f'"{table}"'))
        if has_facts:
            (facts := site.folder / "facts.csv").write_text(f"{name},site\n1,x\n")
            site.cluster.load(table, "a", facts)

    for table in first, second:
        create(table, giver, "bigint")
    site.run("group add", group)
    with site.cluster.connect() as session:
        session.execute(f"""CREATE TEMP TABLE cohort AS SELECT generate_series(1, 3) AS {giver};
            SELECT shellcube.share('cohort', '{group}')""")
    site.run("drop", "--table", first)
    for name in giver, f"other_{giver}":
        site.run("drop", "--table", second)
        create(second, name, "text")
    site.run("withdraw", "--table", second, 1)
    assert site.cluster.query(f"TABLE {group}.cohort ORDER BY 1") == [(2,), (3,)]
