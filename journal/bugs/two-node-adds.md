# A second `node add`, from another copy of the folder, takes the first one's names

**Found by** a model testing the operator's tools.

**How it showed.** One `node add --count 3` was held up while another, from a second copy of the folder, finished. Both succeeded. The new nodes then had
the slow one's addresses and empty disks, and their data was out of reach until `node add --name` was run from the other copy. Nothing was lost.

**Cause.** The check that `cluster.toml` is current is outside the commit, which overwrites a known node whether or not `--name` was given.

**Open.** For newly planned nodes, the commit should refuse a known id with another address, and the command should take them out of its `cluster.toml` again.

**Test.** `tests/cluster/test_two_node_adds.py`, expected to fail when overtaken.
