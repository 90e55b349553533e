# A gateway answered without a partition, or ran a replaced trigger

**Found by** a model testing the core.

**How it showed.** One gateway inserted a row into a default partition while another added the partition for it, and both committed. So did a `DELETE` beside a new foreign key. A gateway that had been paused counted a table without its new partition, and stored a row from an old trigger function. A table that was partitioned by an enum's hash was empty on other gateways.

**Cause.** A table's stamp didn't change when it gained a child or a foreign key that referred to it. A write of rows assumed nothing of the table's functions. An enum hashes by OIDs, which differ between gateways.

**Fix.** A table's `needs` has a digest of its children, their bounds and those keys. A write assumes the stamps of a partition's ancestors, and the forms of all that its table needs. A table that is partitioned by such a hash stays on its gateway, with a warning.

**Cost.** Each commit of rows looks up its tables' dependencies. Two gateways can't add partitions to one table at once.

If a gateway can't make a partition for another reason, [the parent refuses readers](parent-answered-without-a-child.md).

**Test.** tests/cluster/test_derived_races.py.
