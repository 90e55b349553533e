# Labels of a retracted batch counted for good

**Found by** a model stressing the limits.

**How it showed.** After 14 million mistaken labels were retracted, `max(site)` failed with 54000, and later loads met the limit
of labels.

**Cause.** A purged label left a placeholder, which was still ranked, tabulated and counted.

**Fix.** A purged label becomes one NUL byte, which no load can bring. Skipping the old placeholders would have been wrong, since a real label can be
spelled as one. Images neither index nor rank it, statements send nothing for it, and loads don't count it. A top whose ranks would mostly be of such
labels, or wouldn't fit a request, is left to PostgreSQL.

**Cost.** Numbers aren't reused, so each purged label keeps one byte of the table's 1 GiB. Placeholders that 0.3.0 left count until the table's next purge.

**Test.** `tests/cluster/test_extreme_tables.py`, `LabelBook.LabelsThatAreGoneLeaveRoom` and `Dictionary.LabelsThatAreGoneAreNeitherFoundNorRanked`.
