"""Runs the table on this machine. Each host is a network namespace, with a limited link and cores
of its own, as far as those go. It needs root."""

import argparse
import os
import subprocess
import sys
import tempfile
from collections.abc import Sequence
from pathlib import Path

INSIDE = "SHELLCUBE_IN_TAIL_LAB"
CONDUCTOR = "10.61.0.1"
CATALOG_HOSTS = 5
CONTROLLERS = 3
PORT = 7300


def add_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--nodes", type=int, default=24)
    add("--racks", type=int, default=8)
    add("--gateways", type=int, default=2)
    add("--node-mbit", type=float, default=1000)
    add(
        "--gateway-mbit",
        type=float,
        default=10,
        help="for each node. 10 is as 400 nodes behind 4 Gbit/s. Clients' traffic isn't limited",
    )
    add("--packet-bytes", type=int, default=1500, help="the smaller, the more CPU a byte takes")
    add("--out", type=Path, required=True, help="a new folder, for results and logs")


def _run(line: str) -> None:
    subprocess.run(line.split(), check=True)


def _address(network: int, number: int) -> str:
    return f"10.61.{network + number // 250}.{number % 250 + 1}"


def _plug_in(host: str, number: int, mbit: float | None, packet_bytes: int) -> None:
    inner, outer = f"ip -n {host}", f"link{number}"
    _run(f"ip netns add {host}")
    _run(f"ip link add {outer} type veth peer name own netns {host}")
    _run(f"ip link set {outer} master switch gso_max_size {packet_bytes} up")
    _run(f"{inner} link set own gso_max_size {packet_bytes} up")
    _run(f"{inner} link set lo up")
    _run(f"{inner} address add {host}/16 dev own")
    if mbit:
        queue = f"tbf rate {mbit}mbit burst 128k latency 50ms"
        _run(f"tc qdisc add dev {outer} root {queue}")
        _run(f"tc -n {host} qdisc add dev own root {queue}")


def _bypass(gateway: str, number: int) -> None:
    """A link of its own between a gateway and the clients."""
    name = f"clients{number}"
    _run(f"ip -n {CONDUCTOR} link add {name} type veth peer name clients netns {gateway}")
    for here, link, there in (CONDUCTOR, name, gateway), (gateway, "clients", CONDUCTOR):
        _run(f"ip -n {here} link set {link} up")
        _run(f"ip -n {here} route add {there}/32 dev {link} src {here}")


def _cores(nodes: Sequence[str]) -> tuple[dict[str, list[int]], list[int]]:
    """Each node's, and those that all the other hosts share: at least a fifth."""
    cores = sorted(os.sched_getaffinity(0))
    own = cores[: max(min(len(nodes), len(cores) * 4 // 5), 1)]
    of_nodes = {node: [own[index % len(own)]] for index, node in enumerate(nodes)}
    return of_nodes, cores[len(own) :] or cores


def run(options: argparse.Namespace, plan_words: Sequence[str]) -> int:
    if INSIDE in os.environ:
        return _run_inside(options, plan_words, Path(os.environ[INSIDE]))
    with tempfile.TemporaryDirectory() as folder:
        Path(folder).chmod(0o755)  # PostgreSQL may run under another account.
        # Every process ends with the shell, which also collects the orphans.
        apart = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-c"]
        again = [*apart, '"$@"; exit $?', "-", sys.executable, "-m", "tail", *sys.argv[1:]]
        return subprocess.run(again, env=os.environ | {INSIDE: folder}).returncode


def _run_inside(options: argparse.Namespace, plan_words: Sequence[str], home: Path) -> int:
    catalog = [_address(1, number) for number in range(CATALOG_HOSTS)]
    gateways = [_address(2, number) for number in range(options.gateways)]
    nodes = [_address(3, number) for number in range(options.nodes)]
    of_nodes, shared = _cores(nodes)
    roles = {host: "catalog" + " controller" * (i < CONTROLLERS) for i, host in enumerate(catalog)}
    roles |= dict.fromkeys(gateways, "gateway threads=4 memory_mib=4096")
    for number, host in enumerate(nodes):
        roles[host] = f"threads=1 memory_mib=2048 rack=r{number * options.racks // len(nodes)}"
    listing = "".join(f"{host} {words} listen={host}\n" for host, words in roles.items())
    (home / "hosts.txt").write_text(listing)
    oldest = options.build[0][1] / "shellcube"
    init = [oldest, "init", "--cluster", home / "cluster", home / "hosts.txt"]
    subprocess.run(init, check=True, stdout=subprocess.DEVNULL)

    Path("/run/netns").mkdir(exist_ok=True)
    _run("mount -t tmpfs none /run/netns")
    _run("ip link add switch up type bridge")
    limits = dict.fromkeys(nodes, options.node_mbit)
    limits |= dict.fromkeys(gateways, options.gateway_mbit * len(nodes))
    for number, host in enumerate([CONDUCTOR, *roles]):
        _plug_in(host, number, limits.get(host), options.packet_bytes)
    for number, host in enumerate(gateways):
        _bypass(host, number)

    def start(host: str, role: list[str], out: Path) -> subprocess.Popen[bytes]:
        cores = ",".join(map(str, of_nodes.get(host, shared)))
        words = ["ip", "netns", "exec", host, "taskset", "-c", cores, sys.executable, "-m", "tail"]
        words += [*role, "--conductor", f"{CONDUCTOR}:{PORT}", "--cluster", str(home / "cluster")]
        words += ["--data", str(home / host), "--out", str(out), *plan_words]
        # Linux shares a core equally between sessions, and heeds niceness only within one.
        return subprocess.Popen(words, start_new_session=True)

    hosts = [start(host, ["host", "--name", host], options.out / "hosts" / host) for host in roles]
    code = start(CONDUCTOR, ["conduct"], options.out).wait()
    return max(code, *(host.wait() for host in hosts))
