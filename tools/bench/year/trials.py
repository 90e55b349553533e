"""What a start, releases and removals cost on the last night's table."""

import random
from collections.abc import Callable
from dataclasses import asdict
from typing import Any

from bench.year.site import JUDGED, WHOLE_TABLE, Cost, Site, in_turns, last_week

PEOPLE = 200
CORRECTIONS = 1000
RELEASES = 10
ROUNDS = 3
KEY = ("visit_date", "clinic", "cost")


def _first_query(site: Site) -> dict[str, int]:
    stored = sum(disk["bytes"] for disk in site.cluster.disks())
    site.cluster.stop_cold()
    site.cluster.up()
    site.find_members()
    with site.connect(use_cubes="off") as session:
        session.execute(last_week(site.data.nights)[0])
    return {"read": site.io_bytes("read_bytes"), "stored": stored}


def weeks(early: Site, late: Site) -> list[list[float]]:
    """What a question about last week costs at each."""
    with early.scans() as first, late.scans() as last:
        sides = (first, last_week(early.data.nights)), (last, last_week(late.data.nights))
        return [in_turns(*sides, turns=101) for _ in range(ROUNDS)]


def _marked_scans(site: Site, draws: random.Random) -> dict[str, list[list[float]]]:
    """Retracts a hundredth of the facts. A release keeps them, and reads the same runs unmarked."""
    counts = site.judge.sql(
        "SELECT visit_date, count(*) FROM visits GROUP BY 1 ORDER BY 1"
    ).fetchall()
    wanted, days = sum(facts for _, facts in counts) // 100, []
    for day, facts in draws.sample(counts, len(counts)):
        if day and facts <= wanted:
            wanted -= facts
            days.append(f"'{day}'")
    condition = f"visit_date IN ({', '.join(days)})"
    site.release("unmarked")
    site.judge.execute(f"DELETE FROM visits WHERE {condition}")
    site.change("retract", "--where", condition)
    site.check(WHOLE_TABLE)
    site.rest()
    mix = [one["sql"] for one in site.data.workload["statements"] if not one["ordered"]]
    kinds = {"the mix": mix[:60], "a plain sum": ["SELECT count(*), sum(cost) FROM visits"] * 10}
    with site.scans(release="unmarked") as plain, site.scans() as marked:
        times = {
            kind: [in_turns((plain, sql), (marked, sql), turns=7) for _ in range(ROUNDS)]
            for kind, sql in kinds.items()
        }
    site.release("unmarked", "drop")
    return times


def _withdraw(site: Site, draws: random.Random, count: int) -> Cost:
    everyone = site.judge.execute("SELECT DISTINCT participant_id FROM visits ORDER BY 1")
    people = [one for (one,) in draws.sample(everyone.fetchall(), count)]
    site.judge.execute("DELETE FROM visits WHERE participant_id IN (SELECT unnest(?))", [people])
    return site.change("withdraw", "--allow-unknown", *people)


def _correct(site: Site, draws: random.Random) -> Cost:
    """Changes a measure in some rows of one earlier night."""
    files = site.generate(draws.randint(1, site.data.nights))
    path = files / "corrections.parquet"
    site.judge.execute(
        "CREATE OR REPLACE TABLE corrections AS SELECT * REPLACE (duration_min + ? AS duration_min)"
        " FROM read_parquet(?) SEMI JOIN visits USING (participant_id) ORDER BY ALL",
        [draws.randint(1, 1000), f"{files}/*.parquet"],
    )
    sample = f"FROM corrections USING SAMPLE reservoir({CORRECTIONS} ROWS) REPEATABLE (1)"
    site.judge.execute(f"CREATE OR REPLACE TABLE corrections AS {sample}")
    site.judge.table("corrections").write_parquet(str(path))
    same = " AND ".join(f"v.{c} IS NOT DISTINCT FROM c.{c}" for c in ("participant_id", *KEY))
    site.judge.execute(f"DELETE FROM visits v USING corrections c WHERE {same}")
    site.judge.execute(f"INSERT INTO visits SELECT {JUDGED} FROM corrections")
    batch = f"corrections-{draws.getrandbits(32)}"
    return site.change("load", "--batch", batch, "--replace-by", ",".join(KEY), path)


def _retract(site: Site, which: str) -> Cost:
    ((year,),) = site.judge.execute(f"SELECT {which}(visit_year) FROM visits").fetchall()
    site.judge.execute("DELETE FROM visits WHERE visit_year = ?", [year])
    return site.change("retract", "--where", f"visit_year = {year}")


def _stored(site: Site) -> int:
    site.rest()
    table = site.cluster.status()["tables"][0]
    return int(table["run_bytes"] + table["cube_bytes"])


def _releases(site: Site, draws: random.Random, count: int) -> None:
    for number in range(count):
        site.release(f"r{number}")
        site.judge.execute(f"CREATE TABLE r{number} AS SELECT duration_min FROM visits")
        _correct(site, draws)
    for name in (f"r{number}" for number in range(count)):
        site.check(["SELECT count(*), sum(duration_min) FROM visits"], name, release=name)


def run(site: Site, quick: bool) -> dict[str, Any]:
    """If `quick`, no purge is awaited and no query runs beside, so only the answers count."""
    draws = random.Random(site.data.seed)
    removals: dict[str, Callable[[], Cost]] = {
        "withdrawing one person": lambda: _withdraw(site, draws, 1),
        f"withdrawing {PEOPLE} people": lambda: _withdraw(site, draws, PEOPLE),
        f"correcting {CORRECTIONS:,} rows": lambda: _correct(site, draws),
        "retracting the oldest year": lambda: _retract(site, "min"),
    }
    figures: dict[str, Any] = {"removals": {}}
    if not quick:
        figures["first_query"] = _first_query(site)
    for name, remove in removals.items():
        # Its CPU can't be told from that of queries, so it is done once alone and once beside them.
        alone = remove()
        purge = Cost() if quick else site.rest()
        site.check(WHOLE_TABLE)
        if quick:
            continue
        with site.busy():
            busy = remove()
        site.check(WHOLE_TABLE)
        site.rest()
        costs = {"alone": alone, "purge": purge, "busy": busy}
        figures["removals"][name] = {key: asdict(cost) for key, cost in costs.items()}
    if quick:
        _releases(site, draws, 2)
    else:
        figures["marked_scans"] = _marked_scans(site, draws)
        before = _stored(site)
        _releases(site, draws, RELEASES)
        figures["releases"] = {"before": before, "after": _stored(site)}
    figures["newest_year"] = asdict(_retract(site, "max"))
    site.check(WHOLE_TABLE)
    return figures
