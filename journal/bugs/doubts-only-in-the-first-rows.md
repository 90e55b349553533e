# Only a file's first rows could cast doubt on a decimal mark

**Found by** a model testing the fixes of the readers.

**How it showed.** A rare assay, empty in the first 2 MiB, loaded `3,250` among semicolons as 3250 under the format `point`. 0.4.0 refused it. An integer `12.000` that came after 2 MiB of `850` loaded as 12, in 0.4.0 too. So did `3,250` beside another column's code `-99,9`.

**Cause.** An earlier fix had made the delimiter cast doubt only with a second sign, and looked for that in the first block alone. The survey of all rows knew nothing of delimiters, bare integers, or which file a column was in. A code's comma counted only in its own column.

**Fix.** The survey gathers the same signs from every row, by the same tests, and judges them for the whole batch. A code's decimal comma casts doubt on a neighbour's `3,250`. At first it did on `3.250` too, which the seeded spellings showed to be a false refusal. Its point doesn't, since programs write that as it was given to them.
Reading each file twice was the first idea, and would have slowed every file that `%.3f` wrote. A skipped column is still seen only in the first 2 MiB, since nothing else parses it.

**Cost.** A test of each distinct number in a column whose mark nothing has settled.

**Test.** `test_a_doubt_counts_past_a_files_first_rows` and `test_a_neighbours_decimal_comma_casts_doubt_on_a_format`, in `tests/cluster/test_one_reading.py`.
