"""A dead node's address leads to another node, as after a change of DNS or of DHCP's leases.

Every host of an `init` cluster listens on the same port, on all of its addresses.
"""

import contextlib
import socket
import threading
from collections import Counter

from small_table import TOTALS, fill, load_small, totals


def pump(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            sink.sendall(data)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)
    source.close()


@contextlib.contextmanager
def forwarding(address, target):
    def parse(text):
        host, port = text.split(":")
        return host, int(port)

    def serve():
        with contextlib.suppress(OSError):
            while True:
                near = listener.accept()[0]
                far = socket.create_connection(parse(target))
                for ends in ((near, far), (far, near)):
                    threading.Thread(target=pump, args=ends, daemon=True).start()

    with socket.create_server(parse(address)) as listener:
        threading.Thread(target=serve, daemon=True).start()
        try:
            yield
        finally:
            listener.shutdown(socket.SHUT_RDWR)


def test_an_acknowledged_batch_has_three_real_copies(make_cluster):
    cluster = fill(make_cluster())
    cluster.wait_until_healthy()
    addresses = [cluster.member(name)["address"] for name in ("node-2", "node-1")]
    facts = cluster.folder / "first.csv"
    cluster.kill("node-2")

    with forwarding(*addresses):
        cluster.run("load", "--table", "visits", "--batch", "second", "--again", facts)
        cluster.kill("node-0", "node-1")
    cluster.wipe("node-0", "node-1")
    cluster.up()  # Node 2's disks are whole.

    assert cluster.query(TOTALS) == totals(2)
    cluster.wait_until_healthy()


def test_a_node_that_takes_a_dead_ones_address_counts_once(make_cluster):
    """Node 1 moves to the machine of node 2, which is down."""
    cluster = fill(make_cluster())
    cluster.wait_until_healthy()
    ports = [cluster.member(name)["address"].split(":")[1] for name in ("node-1", "node-2")]
    config = cluster.folder / "cluster.toml"
    before = config.read_text()
    cluster.run("down", "--name", "node-1", "node-2")
    config.write_text(before.replace(*(f"\nport = {port}\n" for port in ports)))
    cluster.run("node add", "--name", "node-1", "--no-wait")
    cluster.run("down", "--name", "controller-0", "controller-1", "controller-2")

    def copies():
        disks = [disk for number in range(5) for disk in cluster.paths(f"node-{number}")]
        files = [path for disk in disks for path in disk.glob("files-v1/*") if not path.suffix]
        return Counter(path.name for path in files)

    earlier = copies()
    load_small(cluster, "second")

    assert min(count for name, count in copies().items() if name not in earlier) >= 3
