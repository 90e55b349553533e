# `share` took another entity's ids by their column's name

**Found by** a model that tested the labels, which left it as a known issue. Releases since 0.4.0 go by the name, as their manuals say.

**How it showed.** `CREATE TABLE t (pid) AS SELECT sid FROM samples` was shared with no `ids`. Withdrawing participant 7 deleted sample 7 from the copy, and withdrawing sample 7 left it. Counts or row numbers under that name went too.
A table that was made from a shared one went by names as well. It lost the wrong rows even if `ids` had been given, and kept the ids of a column with any other name.

**Cause.** `share` never read the source's label, and the shared table had none.

**Fix.** A name still declares a column that nothing belies, as the manuals promise. `share` refuses one whose label says that it has another entity's ids, figures, or values computed from ids, and prints the `ids` to give. It also refuses an `ids` that leaves out known ids.
Each gateway labels the shared table's columns from its record, so copies of it are traced as any others.

Taking the label in place of refusing was rejected: an `ids` that the author hadn't written would turn off the check of the other columns.

**Cost.** A script that gives an entity's name to a level, a measure or a computed value, and shares it as ids, must now say so with `ids`.

**Test.** tests/cluster/test_id_labels.py.

**A regression.** The check also refused a column whose label named a dropped table, which 0.4.1 shares by its name. CI showed that in `test_a_deletion_that_makes_no_epoch_is_seen_though_the_table_is_shared_again`.
Such a label no longer counts against the name. **So the bug remains if the other entity's table has been dropped,** since a label keeps only the table's name. It has no test.
