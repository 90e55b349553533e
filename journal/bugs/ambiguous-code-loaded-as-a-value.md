# A code with two readings loaded as a value

**Found by** a model testing the readers of files.

**How it showed.** In a file of semicolons and integers, `--null -1.000` missed -1, which loaded. No release had this.

**Cause.** A code that the column's spelling couldn't read became a word, and matched only its own text.

**Fix.** A value that is either reading of such a code refuses the batch.

**Cost.** Such a batch needs a plain code or `--decimal`. Only a column with such a code is read again.

**Test.** `test_a_code_with_two_readings_refuses_what_it_could_mean`, in `tests/cluster/test_doubted_readings.py`.
