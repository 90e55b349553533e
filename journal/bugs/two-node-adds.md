# A second `node add`, from another copy of the folder, takes the first one's names

**Found by** a model testing the operator's tools.

**How it showed.** One `node add --count 3` was held up while another, from a second copy of the folder, finished. Both succeeded. The new nodes then had
the slow one's addresses and empty disks, and their data was out of reach until `node add --name` was run from the other copy. Nothing was lost.

**Cause.** The check that `cluster.toml` is current is outside the commit, which overwrites a known node whether or not `--name` was given.

**Fix.** Without `--name`, the commit refuses a known node that has another address. A repeat of the command's own commit has the same one.
The command then takes its entries out of `cluster.toml` again, or `status` would advise `node add --name`, which does the same harm.
If it is killed just before that, they stay, and the file must be replaced with the current one.

**Cost.** None.

**Test.** `tests/cluster/test_two_node_adds.py`.
