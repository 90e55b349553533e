# A recoded column was taken for the mark of a match

**Found by** a model testing queries.

**How it showed.** The optional side of an outer join recoded a column twice, with long `CASE`s. Where that gave NULL, the side's `1 AS has` was NULL too, though the row matched.

**Cause.** Steps mark such a side's rows with a computed `true`, and took any computed column on top of it for that mark. There had been no other until [large recodings were computed once](recoded-column-triples-at-each-step.md), so no release has the bug.

**Fix.** The column counts as the mark only if its value is that constant.

**Cost.** None.

**Test.** `tests/cluster/test_recoded_steps.py`.
