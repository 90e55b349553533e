"""Times ways to count a cohort's people by the first level of each of 140 dimensions.

Usage: PYTHONPATH=tests python experiments/explorer/comparison_forms.py CLUSTER
"""

import sys
import time
from pathlib import Path

from harness import Cluster

PEOPLE = "count(DISTINCT participant_id)"
COHORTS = {
    "ever": "stage_group = 'III'",
    "within days": """urgency = 'urgent' AND EXISTS (SELECT FROM visits b
        WHERE b.participant_id = a.participant_id AND care_setting = 'emergency'
          AND b.visit_date BETWEEN a.visit_date + 1 AND a.visit_date + 7)""",
}


def forms(session, levels, members):
    def by_sets(size, test):
        for first in range(0, len(levels), size):
            keys = ", ".join(levels[first : first + size])
            sets = f"GROUPING SETS ({keys})"
            yield f"SELECT {keys}, {PEOPLE} FROM visits WHERE {test} GROUP BY {sets}"

    def saved():
        yield f"DROP TABLE IF EXISTS pg_temp.ids; CREATE TEMPORARY TABLE ids AS {members}"
        yield from by_sets(7, "participant_id IN (TABLE ids)")

    def listed():
        (ids,) = session.execute(f"SELECT array({members})::text").fetchone()
        yield from by_sets(7, f"participant_id = ANY ('{ids}')")

    test = f"participant_id IN ({members})"
    sets = {f"{size} in a scan": by_sets(size, test) for size in (1, 7, 14, 28, 140)}
    return sets | {"7, ids in a table": saved(), "7, ids in an array": listed()}


def main(folder):
    def cpu_s():
        stats = [Path(f"/proc/{node['pid']}/stat").read_text().split() for node in nodes]
        return sum(int(stat[13]) + int(stat[14]) for stat in stats) / 100

    cluster = Cluster(folder)
    nodes = cluster.status()["nodes"]
    session = cluster.connect(options="-c shellcube.result_cache=off")
    levels = [n for (n,) in session.execute("SELECT level FROM shellcube.levels WHERE depth = 1")]
    for cohort, condition in COHORTS.items():
        members = f"SELECT DISTINCT participant_id FROM visits a WHERE {condition}"
        print(cohort, session.execute(f"SELECT count(*) FROM ({members})").fetchone())
        runs = {}
        for _ in range(3):
            for form, statements in forms(session, levels, members).items():
                began, used = time.monotonic(), cpu_s()
                for statement in statements:
                    session.execute(statement)
                took = f"{time.monotonic() - began:.2f} s, {cpu_s() - used:.2f} s of CPU"
                runs.setdefault(form, []).append(took)
        for form, times in runs.items():
            print(f"  {form}: {'; '.join(times)}", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
