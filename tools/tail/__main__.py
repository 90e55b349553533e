"""Measures 250 clients' waits: quiet, during a night with a paused node, the same with slow
machines, and after a rack is lost. It exits 1 if any statement failed or was wrong."""

import argparse
import json
import sys
from contextlib import closing
from pathlib import Path

from tail import breakdown, lab, plan, report
from tail.conductor import Conductor
from tail.host import Host
from tail.meeting import Abandoned, Guest, Meeting


def address(text: str) -> tuple[str, int]:
    host, _, port = text.rpartition(":")
    return host, int(port)


def conduct(options: argparse.Namespace) -> int:
    wanted = plan.Plan(options)
    with closing(Meeting(options.conductor, wanted.hosts, options.patience)) as meeting:
        results = Conductor(wanted, meeting).run()
    results.sort(key=lambda result: plan.ROWS.index(result["row"]))
    table = "\n".join([*report.speeds(results), "", *report.machines(results), ""])
    (options.out / "table.md").write_text(table)
    print(table)
    return int(not report.is_sound(results))


def take_part(options: argparse.Namespace) -> int:
    guest = Guest(options.conductor, options.name, options.patience)
    try:
        Host(plan.Plan(options), options.name, guest).run()
    except Abandoned:
        return 1
    except Exception as error:
        guest.fail(str(error))
        raise
    return 0


def main() -> int:
    parser = argparse.ArgumentParser(prog="tail", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    defaults = argparse.ArgumentDefaultsHelpFormatter
    in_lab, on_host, on_client = (
        commands.add_parser(name, help=what, formatter_class=defaults, allow_abbrev=False)
        for name, what in (
            ("lab", "runs it all on this machine"),
            ("host", "run this on each of a cluster's hosts"),
            ("conduct", "and this on the clients' machine, which prints the table"),
        )
    )
    on_host.add_argument("--name", required=True, help="this host, as `shellcube init` knows it")
    for command in on_host, on_client:
        add = command.add_argument
        add("--conductor", type=address, required=True, metavar="HOST:PORT", help="it listens here")
        add("--cluster", type=Path, required=True, help="a copy of a new cluster's folder")
        add(
            "--data",
            type=Path,
            required=True,
            help="a new folder, for facts and the cluster's data",
        )
        add("--out", type=Path, required=True, help="a new folder, for results and logs")
    for command in in_lab, on_host, on_client:
        plan.add_options(command)
    lab.add_options(in_lab)
    add = commands.add_parser("explain", help="says where a finished run's time went").add_argument
    add("--cluster", type=Path, required=True, help="the cluster's folder")
    add("results", type=Path, help="the conductor's results.json")
    add(
        "logs",
        type=Path,
        nargs="+",
        help="the first node's host's load.log, and each gateway's log",
    )
    options = parser.parse_args()

    if options.command == "explain":
        results = json.loads(options.results.read_text())
        print(breakdown.explain(results, options.logs, plan.workers_hosts(options.cluster)))
        return 0
    options.out.mkdir(parents=True, exist_ok=True)
    if options.command == "lab":
        of_lab = argparse.ArgumentParser(allow_abbrev=False)
        lab.add_options(of_lab)
        return lab.run(options, of_lab.parse_known_args(sys.argv[2:])[1])
    return conduct(options) if options.command == "conduct" else take_part(options)


if __name__ == "__main__":
    sys.exit(main())
