# How many slices a table has

The count followed only the nodes, disks and cores. On a quiet machine, ten times the rows (100 million on
five nodes) then cost 14.2 times the CPU a query and 11.8 times the bytes. Three times the rows had cost
3.1 times the bytes.

A run has at most 2^20 rows, so each of the 32 slices had three or four. They were cut from the staged
chunks in order of arrival, so nearly every participant was in all of them. That triples the segments and
the lists of participants, and undoes storing once what never changes for a participant. Compaction leaves
full runs alone, so it never healed.

Cutting a slice's runs by participant would have mended the bytes at a first load only, and left 100,000
participants in a slice for distinct counts to mark. More slices mend both, and splitting already existed.

| When | Rule | Why |
|---|---|---|
| A table's first load | under 600,000 rows a slice, from the files' estimated rows | empty slices are replaced in the batch's own commit, so nothing is rewritten |
| Later | the controller splits at a mean of 983,040 | each slice can still be one run, and the table is rewritten once for each doubling |

With 256 slices, on another seed, 100 million rows cost 9.9 times the CPU a query and 9.9 times the bytes of
10 million. That comparison includes other changes to the scans.

A large batch after a small trial one takes the second path. With one row and then 70 million in a narrow
table, three nodes went from 32 slices to 128 of one run each within 20 s, and counts were right at each
of eight looks meanwhile.

The price is that a night writes a run for every slice, so its fixed cost now grows with the table, by
doublings. Most of that cost was the cubes' pieces, so small runs now share one. A node's 2,184 rows of a
night, in milliseconds of one thread on a busy machine:

| Slices on the node | Runs | Cubes of each run, then merged | Cubes of the joined rows |
|---|---|---|---|
| 7 | 14 | 122 to 127 | 31 to 39 |
| 52 | 39 | 237 to 246 | 41 |
