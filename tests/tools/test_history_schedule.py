"""The history checker's parts for separate machines: their schedule, and what its faults allow."""

import itertools
import json
from pathlib import Path

import pytest

from history.disturb import ERA_ROUNDS, ROUND_S, kinds_for, schedule
from history.lab import Lab, role_of
from history.nemesis import LOAD_PATIENCE_S
from history.notes import RECOVERY_S, add_faults
from history.record import FORMAT, Attempt, Header, Log, Record, Statement

ERA_S = ERA_ROUNDS * ROUND_S
END_S = 300


@pytest.fixture
def lab(tmp_path):
    counts = {"node": 10, "catalog": 5, "controller": 3, "gateway": 2}
    members = [(role, number) for role, count in counts.items() for number in range(count)]
    entries = [f"[[member]]\nrole = '{role}'\nid = {number}\n" for role, number in members]
    (tmp_path / "cluster.toml").write_text("".join(entries))
    return Lab(Path("shellcube"), tmp_path, isolated=False)


def test_machines_work_out_the_same_schedule_from_a_seed(lab):
    first, again, other = (list(schedule(lab, kinds_for(lab, True), s, ERA_S)) for s in (1, 1, 2))
    assert first == again != other


@pytest.mark.parametrize("seed", range(10))
def test_a_schedule_stays_within_the_promises(lab, seed):
    kinds = kinds_for(lab, True)
    steps = sorted(schedule(lab, kinds, seed, 8 * ERA_S), key=lambda step: step.at_s)
    for role in ("node", "catalog"):
        own = [step for step in steps if role_of(step.target) == role]
        assert 1 <= len({step.target for step in own if kinds[step.kind].destroys}) <= 2
        for _, era in itertools.groupby(own, lambda step: step.at_s // ERA_S):
            assert len({step.target for step in era}) == 2
    free_at = {}
    for step in steps:
        assert step.at_s >= free_at.get(step.target, 0)
        free_at[step.target] = step.at_s + step.hold_s
        assert free_at[step.target] % ERA_S <= ERA_S - RECOVERY_S


def record_with(folder, hit, span, batches_at=range(0, END_S, 10)):
    log = Log(folder)
    log.write(Header(FORMAT, 1, log.unix_time, 0, ["gateway-0", "gateway-1"], []))
    log.write(Statement(0, "gateway-0", 0, 0, END_S))
    for epoch, time in enumerate(batches_at, 1):
        log.write(Attempt("load", "visits", f"b{epoch}", time, time, epoch))
    log.close()
    start, end = (log.unix_time + time for time in span)
    listed = folder / "faults.jsonl"
    listed.write_text(json.dumps({"kind": "kill", "target": hit, "start": start, "end": end}))
    add_faults(record := Record(folder), [listed])
    return record


@pytest.mark.parametrize(
    ("hit", "excused"),
    [
        ("node-0 node-1 catalog-0 catalog-1 catalog-2", []),
        ("gateway-1", ["gateway-1"]),
        ("node-0 node-1 node-2", ["gateway-0", "gateway-1"]),
    ],
)
def test_a_gateway_is_excused_only_by_its_own_fault_or_three_nodes(tmp_path, hit, excused):
    record = record_with(tmp_path, hit, (100, 120))

    def excused_at(time):
        bound = {window.gateway for window in record.windows if window.start <= time <= window.end}
        return sorted({*record.header.gateways} - bound)

    assert excused_at(100) == excused_at(120 + RECOVERY_S) == excused
    assert excused_at(99) == excused_at(121 + RECOVERY_S) == []
    assert not record.stalls


@pytest.mark.parametrize(("catalogs", "stalls"), [(2, True), (3, False)])
def test_loads_must_go_on_while_the_catalog_has_a_quorum(tmp_path, catalogs, stalls):
    hit = " ".join(f"catalog-{number}" for number in range(catalogs))
    gap = (100, 110 + LOAD_PATIENCE_S)
    batches_at = [time for time in range(0, END_S, 10) if not gap[0] < time < gap[1]]
    assert bool(record_with(tmp_path, hit, gap, batches_at).stalls) == stalls
