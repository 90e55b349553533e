"""Ids that are typed into shared views, and the constants that only look like them."""

import psycopg
import pytest

from backed_up import contents
from harness import wait_until

GOES, NAME = 7391846205, "O'Gone"
SCHEMA = """table = "{}"
entity = "{}"
measures = ["n integer"]
[dimensions]
site = ["site integer"]"""
# They are shared in this order. Participant 2 goes too.
STAYING = {
    "typed": f"SELECT id FROM visits WHERE id IN ({GOES}, 5)",
    "left_out": f"SELECT count(*) FROM visits WHERE id NOT IN (2, {GOES}, 6) AND site IN (1, 2)",
    "two_lists": f"""SELECT 'é' AS e, id = ANY ('{{{GOES},6}}') AS a, id IN (2, 5) AS b,
        id IN ({GOES}, 5, 6) AS c FROM visits""",
    "outer_join": f"""SELECT k, id NOT IN ({GOES}, 6) AS a
        FROM (VALUES (2), (3)) v(k) LEFT JOIN visits ON site = k""",
    "renamed": f"""WITH w AS (SELECT id AS who, n FROM visits GROUP BY 1, 2)
        SELECT n FROM w WHERE EXISTS (SELECT WHERE who IN ({GOES}, 5))""",
    "everybody": "SELECT id AS who, site AS place FROM visits",
    "through": f"SELECT who FROM team.everybody WHERE who IN ({GOES}, 5) AND place = 2",
    "of_text": "SELECT n FROM notes WHERE pid IN ('O''Gone', 'O''Stay')",
    "look_up": """WITH sites(id, name) AS (VALUES (1, 'North'), (2, 'South'))
        SELECT name, count(*) FROM visits JOIN sites ON sites.id = site GROUP BY 1""",
    "siblings": """SELECT count(*) FROM visits JOIN (VALUES (5), (6)) v(k) ON k = id
        UNION ALL SELECT count(*) FROM visits JOIN (VALUES (1), (2)) v(k) ON k = site""",
    "computed": "SELECT site FROM visits WHERE id % 3 = 2 AND id > 2 GROUP BY 1",
    "counted": "SELECT site FROM visits GROUP BY 1 HAVING count(DISTINCT id) = 2",
    "sampled": "SELECT count(*) FROM visits WHERE substr(md5(id::text), 1, 1) IN ('2', 'a')",
    "other_people": "SELECT n FROM notes WHERE pid = '2'",
}
GOING = {
    "alone": f"SELECT n FROM visits WHERE {GOES} = id",
    "emptied": f"SELECT n FROM visits WHERE id IN (2, {GOES})",
    "as_text": f"SELECT n FROM visits WHERE id::text IN ('{GOES}', '5')",
    "joined": f"SELECT n FROM visits JOIN (VALUES ({GOES}), (5)) v(id) USING (id)",
    "in_values": f"SELECT n FROM visits WHERE id IN (VALUES ({GOES}), (5))",
    "unnested": f"SELECT n FROM visits, unnest(ARRAY[{GOES}, 5]) k WHERE k = id",
    "split": f"SELECT n FROM visits WHERE id = ANY (string_to_array('{GOES},5', ',')::bigint[])",
    "united": f"SELECT count(*) FROM (SELECT id FROM visits UNION SELECT {GOES}) s",
    "chosen": f"SELECT CASE id WHEN {GOES} THEN 1 END AS arm FROM visits",
    "grouped": f"SELECT id IN ({GOES}, 5) AS arm, count(*) FROM visits GROUP BY 1",
    "greatest": f"SELECT site FROM visits GROUP BY 1 HAVING max(id) = {GOES}",
    "gathered": f"SELECT site FROM visits GROUP BY 1 HAVING {GOES} = ANY (array_agg(id))",
    "placed": f"SELECT array_position(ARRAY[{GOES}, 5], id) AS place FROM visits",
    "decimal": f"SELECT n FROM visits WHERE id IN ({GOES}.0, 5)",
    "lowered": "SELECT n FROM notes WHERE lower(pid) IN ('s-17', 'x')",
    "prefixed": f"SELECT n FROM visits WHERE 'P' || id = 'P{GOES}'",
    "in_json": f"SELECT n FROM visits WHERE '[{GOES}, 5]' @> to_jsonb(id)",
    "from_json": f"""SELECT n FROM visits
        WHERE id::text IN (SELECT jsonb_array_elements_text('[{GOES}, 5]'))""",
    "by_pattern": f"""SELECT n FROM visits
        WHERE id IN (SELECT regexp_split_to_table('{GOES}; 5', '[; ]+')::bigint)""",
    "matched": f"SELECT n FROM visits WHERE id::text ~ '^({GOES}|5)$'",
    "only_ids": f"SELECT id FROM (VALUES ({GOES}), (5)) v(id)",
    "of_a_cohort": f"SELECT id FROM team.cohort WHERE id <> {GOES}",
}


def share(session, name, sql):
    session.execute(f"CREATE VIEW {name} AS {sql}")
    session.execute("SELECT shellcube.share(%s, 'team')", [name])


def add_table(cluster, table, entity, *rows):
    cluster.create(SCHEMA.format(table, entity))
    (path := cluster.folder / "facts.csv").write_text(
        "\n".join([f"{entity.split()[0]},site,n", *rows, ""])
    )
    cluster.load(table, "first", path)


@pytest.fixture(scope="module")
def site(make_module_cluster, tmp_path_factory):
    """The cluster, what its withdrawal said, and a folder of backups from before and after."""
    cluster = make_module_cluster(nodes=3, disks=1)
    cluster.run("group add", "team")
    add_table(cluster, "visits", "id bigint", f"{GOES},1,1", "2,1,1", "5,2,1", "6,2,1", "8,1,1")
    add_table(cluster, "notes", "pid text", f"{NAME},1,1", "O'Stay,1,2", "2,1,3", "S-17,1,4")
    with cluster.connect() as session:
        session.execute("CREATE TABLE cohort AS SELECT id FROM visits")
        session.execute("SELECT shellcube.share('cohort', 'team')")
        for name, sql in (STAYING | GOING).items():
            share(session, name, sql)
    cluster.run("backup", "--to", backups := tmp_path_factory.mktemp("backups"))
    epoch = cluster.status()["epoch"]
    said = cluster.run("withdraw", "--table", "visits", GOES).stderr
    said += cluster.run("withdraw", "--table", "visits", 2).stderr
    said += cluster.run("withdraw", "--table", "notes", NAME, "S-17").stderr
    cluster.run("backup", "--to", backups)
    return cluster, said, ["--from", backups, "--epoch", epoch]


def texts(cluster):
    return dict(
        cluster.query("SELECT viewname, definition FROM pg_views WHERE schemaname = 'team'")
    )


def names_them(text):
    return str(GOES) in text or "Gone" in text


@pytest.mark.parametrize("name", STAYING)
def test_a_shared_view_answers_as_its_authors_after_a_withdrawal(site, name):
    cluster, *_ = site
    shared, own = (sorted(cluster.query(f"TABLE {one}"), key=str) for one in (f"team.{name}", name))
    assert shared == own != []
    assert not names_them(texts(cluster)[name])


def test_a_view_that_cannot_do_without_the_id_is_taken_back(site):
    cluster, said, _ = site
    assert texts(cluster).keys() == STAYING.keys()
    assert [name for name in STAYING | GOING if f"team.{name} was taken" in said] == [*GOING]


def test_no_later_share_brings_the_id_back(site):
    cluster, *_ = site
    with cluster.connect() as session:
        with pytest.raises(psycopg.Error, match="has been withdrawn"):
            session.execute("SELECT shellcube.share('alone', 'team')")
        session.execute("SELECT shellcube.share('typed', 'team')")
    assert not names_them(texts(cluster)["typed"])


def test_no_backup_keeps_a_typed_id(site, tmp_path):
    cluster, *_ = site
    wait_until(lambda: cluster.status()["purged"], 120)
    cluster.run("backup", "--to", tmp_path)
    assert not any(names_them(str(stored)) for stored in contents(tmp_path).values())


def test_no_restore_brings_the_id_back(site, make_cluster):
    (standby := make_cluster(nodes=3, disks=1)).run("restore", *site[2])
    wait_until(lambda: texts(standby).keys() == STAYING.keys())
    assert not any(map(names_them, texts(standby).values()))


def test_a_view_keeps_an_id_while_a_table_that_it_reads_has_it(make_cluster):
    cluster = make_cluster(nodes=3, disks=1)
    cluster.run("group add", "team")
    for table in "visits", "labs":
        add_table(cluster, table, "id bigint", f"{GOES},1,1", "5,1,1")
    listed = f"SELECT count(*) FROM {{}} WHERE id IN ({GOES}, 5)"
    with cluster.connect() as session:
        share(session, "of_labs", listed.format("labs"))
        share(session, "of_both", listed.format("(TABLE visits UNION ALL TABLE labs) s"))
    both = "TABLE team.of_labs UNION ALL TABLE team.of_both"
    cluster.run("withdraw", "--table", "visits", "--only", GOES)
    assert sorted(cluster.query(both)) == [(2,), (3,)]
    cluster.run("withdraw", "--table", "labs", "--only", GOES)
    assert sorted(cluster.query(both)) == [(1,), (2,)]
    assert not any(map(names_them, texts(cluster).values()))


def test_a_view_that_is_taken_back_keeps_no_text_for_the_views_on_it(make_cluster):
    cluster = make_cluster(nodes=3, disks=1)
    cluster.run("group add", "team")
    add_table(cluster, "visits", "id bigint", f"{GOES},1,1", "5,2,3")
    with cluster.connect() as session:
        share(session, "base", f"SELECT n, 'a' AS word FROM visits WHERE id <> {GOES}")
        session.execute("DROP VIEW base; CREATE VIEW mine AS TABLE team.base")
        with cluster.connect() as holder:
            holder.execute("BEGIN; LOCK team.base IN ACCESS SHARE MODE")
            cluster.run("withdraw", "--table", "visits", GOES)
            held = f"held by PostgreSQL's processes [{holder.info.backend_pid}]"
            wait_until(
                lambda: cluster.status()["purged"] or held in cluster.run("status").stdout, 120
            )
            assert not cluster.status()["purged"]
        wait_until(lambda: cluster.status()["purged"], 120)
        texts = f"SELECT viewname FROM pg_views WHERE strpos(definition, '{GOES}') > 0"
        assert session.execute(texts).fetchall() == []
        with pytest.raises(psycopg.errors.UndefinedTable):
            session.execute("TABLE mine")
        share(session, "base", "SELECT n, 'b' AS word FROM visits")
        assert session.execute("TABLE mine").fetchall() == [(3, "b")]


def test_no_earlier_epoch_is_read_through_the_shorter_list(make_cluster):
    cluster = make_cluster(nodes=3, disks=1)
    cluster.run("group add", "team")
    add_table(cluster, "visits", "id bigint", f"{GOES},1,1", "5,1,1", "6,1,1")
    with cluster.connect() as session:
        share(session, "others", f"SELECT count(*) FROM visits WHERE id NOT IN ({GOES}, 5)")
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM visits")
        cluster.run("withdraw", "--table", "visits", GOES)
        with pytest.raises(psycopg.errors.SerializationFailure, match="a withdrawal has changed"):
            session.execute("TABLE team.others")
        session.execute("ROLLBACK")
        assert session.execute("TABLE team.others").fetchall() == [(1,)]
