# A code for NULL cast doubt only from the first rows

**Found by** a model testing the readers.

**How it showed.** Under the format `dmy`, `01/02/2026` was refused if another column had `--null 12/31/9999` in the first 2 MiB, and loaded as 1 February if that came later. A late `-99,9` likewise let `3,251` load as 3251.

**Cause.** The survey of all rows gathered a code only in a column with a format, and let only columns without one doubt their neighbours. Mending that changed nothing, since the CSV reader also dropped each word of `--null` before the survey could see it.

**Fix.** The reader reports which of those words each column had. In a column that shows nothing else, they doubt the file's other columns, as they do in the first rows.

**Cost.** Such a file now needs `--date-order` or `--decimal`, wherever its code is.

**Test.** `test_a_neighbours_code_counts_alike_in_any_row`, in `tests/cluster/test_one_reading.py`.
