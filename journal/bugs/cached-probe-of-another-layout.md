# A cached probe of the old layout was used with the new one

**Found by** a model testing clients.

**How it showed.** After a compaction, 37% of the logarithms of participants' second visits were NULL.

**Cause.** The result cache's key had the epoch and not the version. Ties follow the stored order, so the look-up came from one choice of
rows and the scan from another.

**Fix.** The key has the version if the request has steps, a limit on ungrouped rows or a sample.

**Cost.** Those answers are computed again after any new version.

**Test.** `test_a_cached_probe_is_not_used_with_another_layout` in `tests/cluster/test_one_layout.py`.
