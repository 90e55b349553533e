"""A refreshed standby has the policies that its source has, and no others."""

import pytest

from backed_up import drop, load

POLICY = "policy add", "p", "--table", "visits", "--group"


@pytest.mark.parametrize("edit", ["none", "replaced", "moved", "lifted"])
def test_a_standby_answers_as_its_source_after_a_change_of_policy(make_cluster, tmp_path, edit):
    main, standby = (make_cluster(nodes=3, disks=1) for _ in range(2))
    load(main, "visits", "one", 1, 2)
    password = main.run("user add", "ana").stdout.strip()
    if edit == "moved":
        for group, label, members in ("north", "b", ["ana"]), ("south", "a", []):
            main.run("group add", group, *members)
            main.run(*POLICY, group, "--where", f"d={label}")
    main.run("backup", "--to", tmp_path)
    standby.run("restore", "--from", tmp_path)

    def refresh(person):
        load(main, "visits", f"day{person}", person)
        main.run("backup", "--to", tmp_path)
        drop(standby, "visits")
        standby.run("restore", "--from", tmp_path)

    if edit == "moved":
        main.run("group leave", "north", "ana")
    else:
        main.run("group add", "south", "ana")
        main.run(*POLICY, "south", "--where", "d=a" if edit == "none" else "d=b")
    refresh(3)
    if edit == "moved":
        main.run("group join", "south", "ana")
    if edit == "lifted":
        main.run("policy remove", "p", "--group", "south")
    else:
        main.run(*POLICY, "south", "--where", "d=a")
    refresh(4)
    standby.run("user confirm")
    for cluster in main, standby:
        cluster.run("grant", "--user", "ana", "--table", "visits")
        with cluster.connect(user="ana", password=password) as session:
            assert session.execute("SELECT count(*) FROM visits").fetchone() == (4,)


def test_a_users_policy_is_not_taken_for_an_equal_one_of_a_group(make_cluster, tmp_path):
    main, standby = (make_cluster(nodes=3, disks=1) for _ in range(2))
    load(main, "visits", "one", 1, 2)
    password = main.run("user add", "ana").stdout.strip()
    main.run("group add", "south")
    main.run(*POLICY, "south", "--where", "d=b")

    def refresh():
        main.run("backup", "--to", tmp_path)
        standby.run("drop", "--table", "visits", check=False)
        standby.run("restore", "--from", tmp_path)

    refresh()
    main.run("group join", "south", "ana")
    refresh()
    main.run("policy add", "p", "--table", "visits", "--user", "ana", "--where", "d=b")
    main.run(*POLICY, "south", "--where", "d=a,b")
    refresh()
    standby.run("user confirm")
    for cluster in main, standby:
        cluster.run("grant", "--user", "ana", "--table", "visits")
        with cluster.connect(user="ana", password=password) as session:
            assert session.execute("SELECT count(*) FROM visits").fetchone() == (0,)
