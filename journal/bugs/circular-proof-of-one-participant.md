# Two participants were taken for one, by a circular proof

**Found by** a model testing the planner. Reading the proof, and composed statements, gave three more forms.

**How it showed.** `c.pid = coalesce(b.pid, a.pid)` ran as `c.pid = a.pid`. A `LATERAL` union of two outer ids, or a `LATERAL` join whose sides were tied to different outer tables, likewise lost every pair of different participants.

**Cause.** A value had one source, and a subquery one outer table, chosen from several on the assumption that all were one participant. The equality was then used to prove that assumption. The proof for exchanges was a copy, with the same flaw.

**Fix.** A value has a set of sources, and an operator's proof lists the outer sources that it assumed to be one. `logical/join_proof.cc` uses a tie only once each side's sources, and all that they assume, are in one class. It repeats that until nothing changes. Both proofs use it.

**Cost.** Such statements compare different participants, so they are exchanged or finished by PostgreSQL. Where other equalities tie the tables, they stay as they were.

**Test.** `tests/cluster/test_composed_statements.py`: "either of two ids" and the five after it.
