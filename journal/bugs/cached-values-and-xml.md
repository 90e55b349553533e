# A sequence gave a value twice, and XML lost its declaration

**Found by** a model testing the core.

| How it showed | Cause | Fix |
|---|---|---|
| With `CACHE 10`, two committed rows had one number | A counter is saved at the commit, but a session keeps its cached values after a rollback. Another gateway handed them out | The next statement after a failed transaction empties the session's caches, if any saved sequence has one |
| Other gateways had an `xml` value without its declaration, and an `UPDATE` then broke their copies | Rows travel as text, and `xml_out` drops some of it each time | The stored text is sent |

**Cost.** Such a session also loses its `currval`s.

**Left.** `xml` inside an array or a row still loses its declaration, and a `tsquery` its parentheses around equal operators.

**Test.** tests/cluster/test_saved_alike.py.
