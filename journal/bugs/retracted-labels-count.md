# Labels of a retracted batch count for good

**Found by** a model stressing the limits.

**How it showed.** After 14 million mistaken labels were retracted, `max(site)` failed with 54000, and later loads met the limit
of labels.

**Cause.** A purged label leaves a placeholder, which is still ranked, tabulated and counted.

**Open.** Not tried yet.

**Cost.** None.

**Test.** tests/cluster/test_extreme_tables.py, expected to fail.
