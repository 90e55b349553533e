# A correction with a misspelt key removed the facts whose key is NULL

**Found by** a model testing input files.

**How it showed.** With `--replace-by drug --missing-null --skip-unknown` and the header `durg`, the wrong fact went and the one that was meant stayed.

**Cause.** `--missing-null` filled every column but the entity.

**Fix.** The readers are told which columns are keys, and never fill one.

**Cost.** A file that means NULL keys must have the column, empty.

**Test.** `test_a_correction_needs_its_keys`, in `tests/cluster/test_misread_removals.py`.
