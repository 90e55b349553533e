# A later part's dry run was refused for repeating itself

**Found by** a model testing input files.

**How it showed.** `--dry-run --replace-by --part 2/2` said that its file had the same bytes as itself.

**Cause.** A trial acts as the writer, which added the files of every report but part 1's to those that it had listed already.

**Fix.** The writer passes over its own report, whatever its number.

**Cost.** None.

**Test.** `test_any_part_of_a_correction_can_be_tried_out`, in `tests/cluster/test_whole_batch.py`.
