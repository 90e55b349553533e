"""Sessions that are open while the audit file is taken away record in the next one."""

import os
import subprocess

import psycopg
import pytest

from analysts import add_analyst, add_table, audit_records


@pytest.fixture(scope="module")
def three(make_module_cluster):
    cluster = make_module_cluster(nodes=3, disks=1)
    add_table(cluster, "study")
    return cluster


def replace(path):
    was = path.stat()
    path.rename(path.with_suffix(".1"))
    path.touch()
    os.chown(path, was.st_uid, was.st_gid)


WAYS = {
    "compressed": lambda path: subprocess.run(["gzip", "--force", path], check=True),
    "moved": lambda path: path.rename(path.with_suffix(".old")),
    "deleted": lambda path: path.unlink(),
    "truncated": lambda path: os.truncate(path, 0),
    "replaced": replace,
}


@pytest.mark.parametrize("way", WAYS)
def test_the_next_statement_is_recorded_under_the_files_name(three, way):
    with add_analyst(three, way, "study")() as session:
        session.execute("SELECT count(*) FROM study")
        for path in list(three.folder.glob("logs/gateway-0/audit-*.jsonl")):
            WAYS[way](path)
        assert len(session.execute("TABLE study").fetchall()) == 2
    assert [record["statement"] for record in audit_records(three, way)] == ["TABLE study"]


def test_no_fact_leaves_while_the_folder_is_gone(three):
    logs = three.folder / "logs/gateway-0"
    with add_analyst(three, "ana", "study")() as session:
        session.execute("SELECT count(*) FROM study")
        away = logs.rename(logs.with_name("away"))
        with pytest.raises(psycopg.errors.IoError, match="audit log"):
            session.execute("TABLE study")
        away.rename(logs)
        assert len(session.execute("TABLE study").fetchall()) == 2
