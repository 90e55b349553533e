# A parent answered without a child that the gateway couldn't make or attach

**Found by** a model testing the core. No release had it.

**How it showed.** One gateway counted a partitioned table's rows, and another counted none, with no error. [Two ways to get there](parents-missed-their-partitions.md) are closed. Others remain, such as a child with a type that the administrator has made on one gateway.

**Cause.** A gateway noted the failure only in the child's record, which no reader of the parent looks at.

**Fix.** That record now lists the parents that are without it. A statement that uses one of them, or an ancestor that leads to it, fails with 55000. Nothing is noted in the parent's own record, so nothing has to be cleared when the child is mended or dropped.

**Cost.** A statement on saved tables probes one more index, which is empty unless something is unmade.

**Test.** `test_a_parent_that_lacks_a_child_refuses_readers` and the next in tests/cluster/test_saved_copies.py.
