# Small nodes can't answer under a policy of millions of scattered participants

**Found by** a model trying the journal's [leads](../leads.md).

**How it showed.** With every other id of 8 million consenting, an analyst's count of 1,000 facts fails with 53200 on nodes of 128 or 256 MiB. Nodes of 1,024 MiB answer.
On 128 MiB the refusal took over a minute, which was [another bug](passes-crowded-a-hash-table.md).

**Cause.** Each request carries a policy's participants as ranges of ids, at 16 bytes each. Four million take 61 MiB on every node, before the node makes its own copies.

**Open.** Each node would have to be sent only its own slices' participants, as [saved cohorts](../../docs/internals/joins.md#saved-cohorts) are. That puts a join into every
statement under such a policy, which was too large a change to make safe in the time.

**Cost.** None.

**Test.** `test_small_nodes_answer_under_it` in tests/cluster/test_scattered_consent.py, expected to fail.
