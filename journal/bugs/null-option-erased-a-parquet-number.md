# `--null` erased another number in Parquet

**Found by** a model testing the readers of files.

**How it showed.** With the format `comma`, `--null 9.999` erased the double 9999 and kept 9.999. No release had this.

**Cause.** [An earlier fix](null-option-ignored-the-format.md) read the code in the schema's format, though a column of numbers has no decimal commas. Its test expected that.

**Fix.** The code has no settled mark there. It matches its own text, and a value that is its other reading refuses the batch.

Reading it with a point, as 0.4.0 did, was not built: the same option may serve CSV files in which it means 9999.

**Cost.** Such a batch needs the code written as `9999` or `9.9990`, or `--decimal`.

**Test.** `test_a_code_with_two_readings_refuses_what_it_could_mean`, in `tests/cluster/test_doubted_readings.py`.
