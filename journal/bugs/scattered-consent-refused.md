# Small nodes can't answer under a policy of millions of scattered participants

**Found by** a model trying the journal's [leads](../leads.md).

**How it showed.** With every other id of 8 million consenting, an analyst's count of 1,000 facts fails with 53200 on members of 256 MiB. Members of 1,024 MiB answer.
On 128 MiB a million participants are answered, but with 4 million, scattered or not, neither an answer nor a refusal came in 40 s. That was one run each, on a busy machine.

**Cause.** A gateway lists a policy's participants whole, and each request carries them as ranges of ids. Which of those steps is refused, and why the smallest members wait, was not traced.

**Open.** No fix was tried, for lack of time. The list would have to be read in pieces, and each node sent only its own part.

**Cost.** None.

**Test.** tests/cluster/test_scattered_consent.py, expected to fail. The wait on 128 MiB has no test.
