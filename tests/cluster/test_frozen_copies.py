"""The copies of tables that 0.3.1 made for releases are migrated into those tables."""

from test_backup_folder import run_by
from test_lost_disks import CONTROLLERS
from test_marks import Visits

from harness import RELEASED, wait_until
from needs import needs_released


def wait_for_migration(cluster, copies=1):
    def migrated():
        names = [member["name"] for member in cluster.status()["controllers"]]
        return sum(cluster.log(name).count("into its table") for name in names)

    wait_until(lambda: migrated() >= copies)


@needs_released
def test_releases_keep_their_facts_through_the_migration(make_cluster):
    cluster = make_cluster(start=False)
    present = cluster.program
    visits = Visits(run_by(cluster, RELEASED / "bin/shellcube"), 1)
    first, second, third = (visits.load(rows) for rows in (300, 200, 400))
    visits.release("one")
    visits.retract(second)
    visits.release("two")
    visits.load(100, replaced=first)
    wait_until(lambda: cluster.status()["purged"], 180)
    visits.load(3000)  # People who had left the dictionary come back under other numbers.
    run_by(cluster, present)
    cluster.kill(*CONTROLLERS)
    visits.withdraw(30)
    visits.retract_where()
    visits.retract(third)
    visits.check()
    cluster.start(*CONTROLLERS)
    wait_for_migration(cluster, copies=2)
    visits.withdraw(30)
    for release in "one", "two":
        visits.check()
        visits.drop_release(release)
    visits.check_purge()
