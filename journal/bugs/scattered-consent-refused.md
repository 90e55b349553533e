# Small nodes can't answer under a policy of millions of scattered participants

**Found by** a model trying the journal's [leads](../leads.md).

**How it showed.** With every other id of 8 million consenting, an analyst's count of 1,000 facts fails with 53200 on nodes of 128 or 256 MiB. Nodes of 1,024 MiB answer.
On 128 MiB the refusal took over a minute, which was [another bug](passes-crowded-a-hash-table.md).

**Cause.** Each request carries a policy's participants as ranges of ids, at 16 bytes each. Four million take 61 MiB on every node, before the node makes its own copies.

**Fix.** If a request with a long list of participants doesn't fit, the gateway asks for a stretch of the ids at a time. No participant is in two, so the partial answers merge as those of different slices do.

**What was rejected.** Sending each node only its own slices' participants: a small table has one slice, whose node would get them all.

**Cost.** A scan for each stretch, where the statement used to be refused. A join that exchanges rows or reads a saved cohort can't be cut so, and may still get 53200.

**Test.** `test_small_nodes_answer_under_it` in tests/cluster/test_scattered_consent.py. `test_small_nodes_join_a_saved_cohort_under_it` there is expected to fail.
