# A skipped column, or a neighbour's date, cast doubt only from the first rows

**Found by** a model following the leads of the readers.

**How it showed.** `3.251` beside a skipped column's `70,5` was refused if that stood in the first 2 MiB, and otherwise loaded with a decimal point. So did `01/02/2026` under the format `mdy`, beside a late `31/01/2026` in another column, skipped or not.

**Cause.** The [survey of all rows](doubts-only-in-the-first-rows.md) saw only the columns that are loaded, and compared only their numbers with each other.

**Fix.** It reads each CSV file's skipped columns too. One that has only numbers, or only dates, casts doubt on a column of that file which shows no format itself. So does a loaded column of dates with no format.

**Cost.** A test of each distinct value of a skipped column, up to the first in each piece that is neither a number nor a date.

**Test.** `test_a_neighbour_casts_doubt_from_any_row` and the one after it, in `tests/cluster/test_one_reading.py`.
