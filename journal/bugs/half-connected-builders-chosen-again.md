# Two half-connected nodes failed a load again and again

**Found by** a model testing nights under faults.

**How it showed.** Among 40 nodes that were listed rack by rack, two each couldn't reach one other rack. A load repeated "only 41 of 44 staged rows are here"
while `status` was healthy.

**Cause.** Before a plan each node called only the next seven ids, which were in its own rack or the next. Both builders of a cube then lacked some
pieces, and every later try chose the same two.

**Fix.** Those calls go to racks in turn. Seven calls can't find every broken link, so before cubes are built again each node also calls the builders that it
would feed. Nodes to blame are passed over, and after three choices the nodes that still can't reach a builder don't feed. Later tries at learned cuboids, and new
layouts, do the same.

**Cost.** A round of calls before such a build, on links that it would open anyway. Each round that finds a broken link takes 2 to 10 s.

**Test.** `tests/cluster/test_broken_links.py`, and `ChooserTest` in `tests/unit/cluster/chooser_test.cc`.
