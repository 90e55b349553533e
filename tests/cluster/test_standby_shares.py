"""A cohort that the source has shared again is still on the standby after a refresh."""

import pytest
from test_restore_namesakes import share

from backed_up import drop, load, people


@pytest.mark.parametrize("is_shared_again", [False, True])
def test_a_standby_keeps_a_cohort_that_was_shared_again(make_cluster, tmp_path, is_shared_again):
    main, standby = (make_cluster(nodes=3, disks=1) for _ in range(2))
    load(main, "visits", "one", 1, 2)
    main.run("group add", "cardio")
    share(main, "treated")
    main.run("backup", "--to", tmp_path)
    standby.run("restore", "--from", tmp_path)
    if is_shared_again:
        main.query("SELECT shellcube.share('treated', 'cardio')")
    load(main, "visits", "two", 3)
    main.run("backup", "--to", tmp_path)
    drop(standby, "visits")
    standby.run("restore", "--from", tmp_path)
    assert standby.run("group list").stdout == main.run("group list").stdout
    assert people(standby, "cardio.treated") == [1, 2]
