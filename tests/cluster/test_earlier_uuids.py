"""A shared `uuid` column loses those whom an earlier release withdrew, however they were spelt."""

import uuid

import pytest

from analysts import add_analyst
from harness import LAST, wait_until
from needs import needs_last

pytestmark = needs_last

HYPHENED = ["a0eebc999c0b-4ef8bb6d6bb9-bd380a11", "{B0EE-BC999C0B4EF8BB6D6BB9BD38-0A11}"]
MIXED = ["c0eeBC99-9c0b-4Ef8-bb6d-6bb9bd380A11", "d0eeBC99-9c0b-4Ef8-bb6d-6bb9bd380A11"]
STAYS = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a12"


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    cluster = make_module_cluster(start=False)
    present, cluster.program = cluster.program, LAST / "bin/shellcube"
    cluster.up("--nodes", 3, "--disks", 1)
    cluster.create('table = "visits"\nentity = "token text"\n[dimensions]\nsex = ["sex text"]')
    connect = add_analyst(cluster, "ana")
    cluster.run("group add", "team", "ana")
    with connect() as ana:
        ana.execute("CREATE TABLE cohort (token uuid)")
        ana.execute("INSERT INTO cohort SELECT unnest(%s::uuid[])", [[*HYPHENED, *MIXED, STAYS]])
        ana.execute("SELECT shellcube.share('cohort', 'team')")
    cluster.run("withdraw", "--table", "visits", *HYPHENED, *MIXED)
    assert cluster.query("SELECT count(*) FROM team.cohort") == [(5,)]
    cluster.down()
    cluster.program = present
    cluster.up()
    wait_until(lambda: not any(is_shared(cluster, one) for one in HYPHENED))
    return cluster


def is_shared(cluster, token):
    return (uuid.UUID(token),) in cluster.query("TABLE team.cohort")


def test_hyphens_may_be_anywhere(cluster):
    with cluster.connect() as admin:
        admin.execute("CREATE TABLE again AS TABLE ana.cohort")
        admin.execute("SELECT shellcube.share('again', 'team')")
        left = {row[0] for row in admin.execute("TABLE team.again")}
    assert uuid.UUID(STAYS) in left and left.isdisjoint(map(uuid.UUID, HYPHENED))
    assert is_shared(cluster, STAYS)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only that spelling's hash was kept")
def test_cases_may_be_mixed(cluster):
    assert not is_shared(cluster, MIXED[0])


def test_withdrawing_again_finds_mixed_cases(cluster):
    cluster.run("withdraw", "--table", "visits", MIXED[1])
    assert not is_shared(cluster, MIXED[1]) and is_shared(cluster, STAYS)
