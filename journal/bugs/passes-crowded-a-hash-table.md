# Grouping in passes or shares took quadratic time

**Found by** a model testing SQL, and by one tracing the wait under [a policy of millions](scattered-consent-refused.md).

**How it showed.** Grouping 8 million facts by a cost passed every timeout, and took 1.7 s with the cost multiplied. On nodes of 128 MiB, an analyst under a policy
of 4 million participants waited 73 s for an answer, or 77 s for a refusal, while the gateway listed them.

**Cause.** A pass picks its keys by the top bits of their product with a constant. The hash tables that number keys used the same bits of the same product, so a pass's keys
all had their homes in one stretch of the table.

**Fix.** The tables use another factor. Of four that were tried on strided keys, picked or not, it made the fewest probes.

**What failed on the way.** The wait was first put down to the gateway's memory, and the participants were listed a slice at a time. But that gateway had 32 GiB.

**Cost.** None known.

**Test.** tests/cluster/test_crowded_hash_tables.py, and `test_the_smallest_nodes_answer_if_it_has_no_gaps` in tests/cluster/test_scattered_consent.py.
