# A batch with more varied labels filled memory and disks with cells

**Found by** a model looking for other builds that trusted an estimate.

**How it showed.** Twelve dimensions had 2 members each in the first batch, and 500 in the second. With 100,000 rows in that, a node of
256 MiB reached 1,829. With a million, the load filled the machine's disk and failed.

**Cause.** Groups are chosen from the facts so far, and nothing checked them afterwards. Each had a cell for nearly every new fact.

**Fix.** A builder gives up a group that passes eight times its estimate in one run. The same node peaks at 81 MiB. A limit in the merge
alone was tried first, and came too late, since the pieces were staged by then.

**Cost.** That group's queries scanned until the table had a new layout, since nothing knew that it was gone. A file's record in the state now lists what it has given up.
The router passes over those, and the chooser makes up for them.

**Test.** `test_a_batch_that_multiplies_the_cells_of_groups_fills_no_memory_or_disk`.
