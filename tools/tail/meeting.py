"""Keeps the hosts in step. Each follows its own copy of the plan, and tells the conductor only
what it has measured. It is told only when to go on."""

import json
import socket
import time
from collections.abc import Sequence
from typing import Any


class Abandoned(Exception):
    """Another host has failed, or gone."""


class _Line:
    def __init__(self, connection: socket.socket, patience: float) -> None:
        connection.settimeout(patience)
        self.connection = connection
        self.reader = connection.makefile()

    def send(self, message: Any) -> None:
        self.connection.sendall(f"{json.dumps(message)}\n".encode())

    def receive(self, sender: str) -> Any:
        try:
            return json.loads(self.reader.readline())
        except (OSError, ValueError) as error:
            raise Abandoned(f"{sender} has gone: see its output") from error


class Guest:
    def __init__(self, conductor: tuple[str, int], host: str, patience: float) -> None:
        deadline = time.monotonic() + patience
        while True:
            try:
                self._line = _Line(socket.create_connection(conductor), 2 * patience)
                break
            except ConnectionRefusedError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.5)
        self._line.send(host)

    def meet(self, place: str, report: Any = None) -> None:
        """Returns once the conductor lets all go on from here."""
        self._line.send([place, report])
        self._line.receive("the conductor")

    def fail(self, why: str) -> None:
        self._line.send([None, why])


class Meeting:
    """The conductor's side."""

    def __init__(self, address: tuple[str, int], hosts: Sequence[str], patience: float) -> None:
        self._lines: dict[str, _Line] = {}
        with socket.create_server(address, backlog=socket.SOMAXCONN) as server:
            server.settimeout(patience)
            while missing := set(hosts) - self._lines.keys():
                try:
                    line = _Line(server.accept()[0], patience)
                except TimeoutError:
                    raise Abandoned(f"these never came: {', '.join(sorted(missing))}") from None
                self._lines[line.receive("a host")] = line

    def gather(self, place: str) -> dict[str, Any]:
        """Waits until all have come there, and gives each one's report."""
        reports = {}
        for host, line in self._lines.items():
            reached, reports[host] = line.receive(host)
            if reached != place:
                raise Abandoned(f"{host} did not reach '{place}': {reports[host] or reached}")
        return reports

    def release(self) -> None:
        for line in self._lines.values():
            line.send(None)

    def meet(self, place: str) -> dict[str, Any]:
        reports = self.gather(place)
        self.release()
        return reports

    def close(self) -> None:
        for line in self._lines.values():
            line.reader.close()
            line.connection.close()
