"""Loads the history and every night, with a backup after each."""

import re
from collections.abc import Iterator
from dataclasses import asdict, replace
from pathlib import Path
from typing import Any

from bench.year.site import JUDGED, WHOLE_TABLE, Cost, Site, in_turns, last_week

FIRST_WEEK = 7
LOOKS = (0, FIRST_WEEK, 30, 90, 180, 270)  # And the last night.
PASSES = 15


def _learn(site: Site, night: int) -> Cost:
    """Fits the cuboids to new statements."""
    data = replace(site.data, nights=night, statement_seed=site.data.seed + night)
    with site.connect() as session:
        for statement in data.workload["statements"]:
            if not statement["ordered"]:  # Tops would take most of the time, and teach nothing.
                session.execute(statement["sql"])
    optimize = site.change("optimize")
    site.rest()
    return optimize


def live(site: Site, backup: Path, learn_from: int) -> Iterator[dict[str, Any]]:
    """Gives each night's figures."""
    for night in range(site.data.nights + 1):
        files = site.generate(night)
        if night == 0:
            site.cluster.command("create", files / "schema.toml")
        load = site.change("load", "--batch", f"night-{night}", *files.glob("*.parquet"))
        upkeep = site.rest()
        into = "INSERT INTO visits" if night else "CREATE OR REPLACE TABLE visits AS"
        site.judge.execute(f"{into} SELECT {JUDGED} FROM read_parquet(?)", [f"{files}/*.parquet"])
        figures: dict[str, Any] = {}
        if night in (*LOOKS, learn_from, site.data.nights):
            if learn_from <= night < site.data.nights:
                figures["optimize"] = asdict(_learn(site, night))
            site.check([*WHOLE_TABLE, *last_week(night)])
            with site.scans() as scan:
                (figures["week_ms"],) = in_turns((scan, last_week(night)), turns=PASSES)
        told = site.cluster.command("backup", "--to", backup, "--keep", 1)
        copied, verified = map(int, re.findall(r"(\d+) bytes, and verified (\d+)", told)[0])
        yield figures | {
            "night": night,
            "load": asdict(load),
            "upkeep": asdict(upkeep),
            "table": site.cluster.status()["tables"][0],
            "backup": {"copied": copied, "verified": verified},
        }
