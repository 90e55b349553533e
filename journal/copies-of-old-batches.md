# How is a copy of an old compressed file known?

Releases up to 0.4.0 listed a compressed file by its packed bytes. Unpacked or packed again, it loaded a second time, with exit 0. Nothing stored says what it held, or even that it was packed.

| Option | Why not |
|---|---|
| Pack the new file again, and compare | The bytes depend on the tool, its level, the name and the time |
| Refuse every CSV file while the table has old batches | Every night's load would need `--again`, which turns off the check that works |
| Refuse a load with as many rows as an old batch | It misses one file among others, and refuses daily snapshots of one size |
| Match all rows by all columns, as `--replace-by` does | Each node would hash every column of the batch, on every load for ever |
| **Look up a few rows of each file** | |

Eight rows of a file's first piece become marks that test every column, and the nodes count the old facts under each. With an entity, a count reads one slice, and skips the runs that lack one of the row's levels.
Three misses end a file, so new facts cost three counts. Two misses are allowed, for rows that were retracted or corrected.

A row that recurs in the table proves nothing, so half of the sample must be there just once. Otherwise, and in any table with no entity, the load must also have an old batch's number of rows.
Tables that began with 0.4.1 or later, Parquet files and `--replace-by` do none of this.

**What it misses.** One file of several in a table whose rows recur or that has no entity; a file of which over a quarter has since gone; and, past 256 files in a load, those that aren't sampled.
Its cost on a large table was not measured. `test_copies_of_old_batches.py` has the cases, which 0.4.1 loads twice.
