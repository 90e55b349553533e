"""Loads the history and every night, with a backup after each."""

import re
from collections.abc import Iterator
from dataclasses import asdict, replace
from pathlib import Path
from typing import Any

from bench.year.site import JUDGED, WHOLE_TABLE, Site, last_week

FIRST_WEEK = 7
LOOKS = (0, FIRST_WEEK, 30, 90, 180, 270)  # And the last night.
PASSES = 15


def _look(site: Site, night: int) -> dict[str, Any]:
    """Learns cuboids from new statements, checks answers, and times questions about last week."""
    data = replace(site.data, nights=night, statement_seed=site.data.seed + night)
    with site.connect() as session:
        for statement in data.workload["statements"]:
            if not statement["ordered"]:  # Tops would take most of the time, and teach nothing.
                session.execute(statement["sql"])
    optimize = site.change("optimize")
    site.rest()
    site.check([*WHOLE_TABLE, *last_week(night)])
    return {"optimize": asdict(optimize), "week_ms": site.scan_ms(last_week(night), PASSES)}


def live(site: Site, backup: Path) -> Iterator[dict[str, Any]]:
    """Gives each night's figures."""
    for night in range(site.data.nights + 1):
        files = site.generate(night)
        if night == 0:
            site.cluster.command("create", files / "schema.toml")
        load = site.change("load", "--batch", f"night-{night}", files)
        upkeep = site.rest()
        into = "INSERT INTO visits" if night else "CREATE OR REPLACE TABLE visits AS"
        site.judge.execute(f"{into} SELECT {JUDGED} FROM read_parquet(?)", [f"{files}/*.parquet"])
        figures = _look(site, night) if night in (*LOOKS, site.data.nights) else {}
        told = site.cluster.command("backup", "--to", backup, "--keep", 1)
        copied, verified = map(int, re.findall(r"(\d+) bytes, and verified (\d+)", told)[0])
        yield figures | {
            "night": night,
            "load": asdict(load),
            "upkeep": asdict(upkeep),
            "table": site.cluster.status().get("tables", [{}])[0],
            "backup": {"copied": copied, "verified": verified},
        }
