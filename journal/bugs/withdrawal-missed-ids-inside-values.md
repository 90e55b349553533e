# A withdrawal missed shared ids inside arrays, JSON, XML, `tsvector` and `bytea`, and in some uuids

**Found by** a model testing rights.

**How it showed.** `share` refuses such a column under an entity's name, but not before there is such an entity, and 0.3.0 never did. Its rows
outlived a withdrawal. So did those of a `uuid` column, if the table's ids had braces or no hyphens.

**Cause.** A value was compared only as a whole, and a uuid only in lower and upper case.

**Fix.** Text ids are kept as hashes, so no value can be searched for them. Each stretch of its text between separators is looked up instead, at each level of
quoting. Bytes are tried as text, as a uuid and as an integer. A uuid is tried in each regular spelling, and for any other the withdrawal
also lists a hash of the standard one. The controller then deletes what was missed.

**Cost.** A row goes if its value mentions the id for any reason, such as another number in a JSON document. An irregular uuid counts twice in the
lists of the withdrawn, and [may not be found](earlier-uuid-in-mixed-case.md) if it was withdrawn with 0.3.0.

**Replaced.** [A shared table now says whose ids it holds](../shared-ids.md), and this search is gone.

**Test.** `test_the_first_entity_sets_aside_what_may_hold_its_ids` in tests/cluster/test_shared_ids.py.
