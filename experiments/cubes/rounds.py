"""How long `optimize` should take on 400 one-core nodes with 1.5 billion facts, by the costs that
the chooser expects. Each round has three steps, and each step waits for its last node.

    cube_choose --facts 1.5e9 --nodes 400 --list cuboids.txt ...
    rounds.py cuboids.txt
"""

import sys
from collections import namedtuple

FACTS, NODES, DISTRICTS = 1.5e9, 400, 12
WIRE_NS = 15  # For a byte, at each end, as in a virtual machine's tunnel.
DECODING_S, OPENING_S = 2.5, 0.5  # In each round of people, and of totals.

Cuboid = namedtuple("Cuboid", "of_people build_ns merge_ns cells bytes on_a_node in_a_district")


def rounds(rest, first_ns, growth, most_ns):
    while rest:
        now, later, left_ns = [], [], first_ns
        for cuboid in rest:
            is_due = left_ns > 0 and cuboid.of_people == rest[0].of_people
            (now if is_due else later).append(cuboid)
            left_ns -= cuboid.build_ns * is_due
        yield now
        rest, first_ns = later, min(growth * first_ns, most_ns)


def steps(cuboids):
    """The seconds of each, and of all three if every node did the same."""
    scan = DECODING_S if cuboids[0].of_people else OPENING_S
    firsts, lasts = [], []
    for one in cuboids:
        cell_bytes = one.bytes / max(one.cells, 1)
        cell_s, wire_s = (60 + 25 * cell_bytes) / 1e9, WIRE_NS * cell_bytes / 1e9
        scan += (one.build_ns - one.merge_ns) * FACTS / NODES / 1e9
        scan += one.on_a_node * (cell_s / 3 + wire_s)
        merge_s = cell_s * 2 / 3 + wire_s
        firsts.append(one.on_a_node * NODES / DISTRICTS * merge_s + 3 * one.in_a_district * wire_s)
        lasts.append(one.in_a_district * DISTRICTS * merge_s)
    mergers = NODES // DISTRICTS
    firsts.sort(reverse=True)
    even = scan + sum(firsts) / mergers + sum(lasts) / NODES
    return scan, sum(firsts[::mergers]), max(lasts), even


with open(sys.argv[1]) as lines:
    chosen = [Cuboid(*map(float, line.split())) for line in lines]
sent = sum(one.on_a_node * one.bytes / max(one.cells, 1) for one in chosen)
print(f"each node sends {sent / 1e9:.2f} GB")
for policy in (250, 4, 4000), (250, 4, 8000), (500, 1000, 10**9):
    timed = [(len(some), *steps(some)) for some in rounds(chosen, *policy)]
    print(
        f"{policy}: {sum(sum(one[1:4]) for one in timed):.0f} s,",
        f"or {sum(one[4] for one in timed):.0f} if even;",
        *("{}: {:.0f}+{:.0f}+{:.0f}".format(*one) for one in timed),
    )
