# `infer` wrote a schema under which its file didn't load

**Found by** a model testing input files.

**How it showed.** Where a Parquet file's instants became a text level, the load asked for the level's zone.

**Cause.** `infer` never wrote `[zones]`.

**Fix.** Such a level gets the zone of the first file.

**Cost.** None.

**Test.** `test_infer_gives_a_level_of_instants_its_zone`, in `tests/cluster/test_one_reading.py`.
