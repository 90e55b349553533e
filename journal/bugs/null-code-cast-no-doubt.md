# A code for NULL cast no doubt on a format

**Found by** a model testing the readers of files.

**How it showed.** Under `dmy`, 12/31/9999 matched the code 9999-12-31, and 02/01/2026 beside it loaded as 2 January. Under `point`, -99,9 matched its code and 3,250 loaded as 3250. No release had this.

**Cause.** Since [codes stopped settling a reading](null-code-overruled-a-format.md), they were dropped before a format was checked.

**Fix.** A date in the other order doubts the format of a column that shows none. A number does so only where its mark would be taken to group thousands, since pandas writes -99.9 among decimal commas. The survey of the batch does the same, for later rows and Parquet's strings.

**Cost.** A file that really mixes the two needs an option.

**Test.** `test_a_code_in_the_other_format_casts_doubt`, in `tests/cluster/test_doubted_readings.py`.
