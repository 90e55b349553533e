"""Operators change rights at once, while analysts read and members fail.

Each answer must fit a state of its user between the last change that was confirmed before the
statement began, and the last that began before it ended.
"""

import contextlib
import math
import random
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace

import psycopg

from analysts import add_analyst
from harness import wait_until
from small_table import ROWS, fill

REGIONS = frozenset(["r0", "r1", "r2", "r3"])
OF_GROUP = frozenset(["r0", "r1", "r2"])
SOURCES = ["visits", "host.lent", "team.shared_view", "team.shared_table"]
CHANGES = 15  # For each user, in each phase.
DENIED = "denied"


@dataclass(frozen=True)
class Rights:
    grant: bool = False
    member: bool = False
    regions: frozenset | None = None

    def answer(self, source):
        if not (self.member or (self.grant and source == "visits")):
            return DENIED
        shown = (self.regions or REGIONS) & (OF_GROUP if self.member else REGIONS)
        return {region: ROWS // 4 for region in (REGIONS if "table" in source else shown)}


@dataclass
class Change:
    rights: Rights
    began: float
    confirmed: float = math.inf
    is_shown: bool = True  # Otherwise the command warned that a gateway did not answer.


def next_change(chance, user, rights):
    kind = chance.choice(["grant", "member", "policy", "policy"])
    if kind == "grant":
        command = "revoke" if rights.grant else "grant"
        return replace(rights, grant=not rights.grant), [
            command,
            "--user",
            user,
            "--table",
            "visits",
        ]
    if kind == "member":
        command = ["group leave", "--lift-policies"] if rights.member else ["group join"]
        return replace(rights, member=not rights.member), [*command, "team", user]
    if rights.regions and chance.random() < 0.3:
        return replace(rights, regions=None), ["policy remove", "p", "--user", user]
    regions = chance.sample(sorted(REGIONS), 2)
    where = ["--table", "visits", "--where", "region=" + ",".join(regions)]
    return replace(rights, regions=frozenset(regions)), ["policy add", "p", "--user", user, *where]


def operate(cluster, user, history, chance):
    for _ in range(CHANGES):
        rights, command = next_change(chance, user, history[-1].rights)
        history.append(change := Change(rights, time.monotonic()))
        change.is_shown = "does not answer" not in cluster.run(*command).stderr
        change.confirmed = time.monotonic()


def read(connect, isolation, reads, stop):
    """Notes each answer, and each refusal for lack of a grant."""
    chance = random.Random(isolation)
    while not stop.wait(0.05):
        with contextlib.suppress(psycopg.OperationalError), connect() as session:
            while not stop.wait(0.002):
                if isolation and not session.info.transaction_status:
                    session.execute(f"BEGIN ISOLATION LEVEL {isolation}")
                source, began = chance.choice(SOURCES), time.monotonic()
                sql = f"SELECT region, count(*) FROM {source} GROUP BY 1"
                try:
                    answer = dict(session.execute(sql, prepare=True))
                except psycopg.errors.InsufficientPrivilege as error:
                    session.execute("ROLLBACK")
                    if "policies have changed" in str(error):
                        continue
                    answer = DENIED
                reads.append((source, began, time.monotonic(), answer))


def is_possible(history, source, began, ended, answer):
    # A gateway that was not told of a grant may still refuse it.
    first = max(
        at
        for at, change in enumerate(history)
        if change.confirmed <= began and (change.is_shown or answer != DENIED)
    )
    return any(
        change.began <= ended and change.rights.answer(source) == answer
        for change in history[first:]
    )


def test_every_answer_is_that_of_the_rights_of_its_moment(make_cluster):
    cluster = fill(make_cluster(nodes=3, disks=1, gateways=2))
    host = add_analyst(cluster, "host", "visits")
    connects = {user: add_analyst(cluster, user) for user in ("ana", "bo")}
    cluster.run("group add", "team", "host")
    cluster.run("grant", "--group", "team", "--table", "visits")
    with host() as session:
        session.execute(
            """CREATE VIEW lent AS TABLE visits; CREATE VIEW shared_view AS TABLE visits;
               CREATE TABLE shared_table AS SELECT region FROM visits;
               GRANT USAGE ON SCHEMA host TO PUBLIC; GRANT SELECT ON lent TO team;
               SELECT shellcube.share('shared_view', 'team'),
                 shellcube.share('shared_table', 'team')"""
        )
    cluster.run("group leave", "team", "host")
    where = ["--table", "visits", "--where", "region=" + ",".join(OF_GROUP)]
    cluster.run("policy add", "theirs", "--group", "team", *where)

    histories = {user: [Change(Rights(), -math.inf, -math.inf)] for user in connects}
    reads, stop = {user: [] for user in connects}, threading.Event()
    chances = {user: random.Random(user) for user in connects}
    faults = [[], ["gateway-1"], ["catalog-0", "catalog-3"]]
    with ThreadPoolExecutor(16) as pool:
        readers = [
            pool.submit(read, lambda c=connect, g=gateway: c(g), isolation, reads[user], stop)
            for user, connect in connects.items()
            for gateway in (0, 1)
            for isolation in ("", "READ COMMITTED", "REPEATABLE READ")
        ]
        try:
            for victims in faults:
                operators = [
                    pool.submit(operate, cluster, user, histories[user], chances[user])
                    for user in connects
                ]
                if victims:
                    cluster.restart(*victims)
                for operator in operators:
                    operator.result()
            wait_until(lambda: all(len(seen) > 1000 for seen in reads.values()))
        finally:
            stop.set()
    for reader in readers:
        reader.result()
    for user, seen in reads.items():
        wrong = [one for one in seen if not is_possible(histories[user], *one)]
        assert not wrong, (wrong[:3], histories[user])
    kinds = Counter(answer == DENIED for seen in reads.values() for *_, answer in seen)
    assert kinds[True] and kinds[False]
