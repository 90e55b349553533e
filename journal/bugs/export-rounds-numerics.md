# An export rounded numerics in silence

**Found by** a model listing what the manual admits.

**How it showed.** A numeric with no declared scale was rounded to 18 places. An average of 0 and 1 lost its last two digits, and 1e-25 became 0.

**Cause.** Parquet needs one scale for a column, and the gateway chose it before it had seen a value.

**Fix.** The gateway sends each value as it is. `export` counts their digits, and if one doesn't fit, it reads to the end, rolls back, and runs the statement again with the nearest scale that holds them all, or else with text. Numbers of over 20 whole digits, which were refused, go the same way.

Three other ways were weighed. A refusal would stop every export of a proportion. Text for all would change the type of each sum. `decimal(76,38)` is still not enough for a product of averages, and few readers take it.

**Cost.** Such an export takes up to twice as long, and its type depends on its values, unless the column is cast. The stream's format is now 2, so `export` must be of the gateway's release.

**What is no bug.** A failed `\copy` keeps its earlier lines because `psql` writes that file, as it does for any server, and it exits with the error. A killed `export` leaves a hidden file with no footer, which no reader opens. If the kill falls between the footer and the rename, that file is whole.

**Test.** `test_an_export_rounds_no_numeric` and `test_an_export_that_runs_again_has_its_effects_once`, in `tests/cluster/test_extracts.py`.
