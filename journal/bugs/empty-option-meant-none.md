# An empty value counted as no option

**Found by** a model testing input files.

**How it showed.** `--replace "$UNSET"` loaded a correction beside the old batch. By reading, `--batch=$UNSET a.csv b.csv` named the batch a.csv and loaded only b.csv, and `--null=` swallowed a file likewise.

**Cause.** Commands take an empty string for an absent option, and CLI11 gives `--name=` the next word.

**Fix.** One check refuses an empty value in every command, except for `--null` and `--label`. `--name=` is an empty value.

**Cost.** A script that passed an empty value for a default must leave the option out.

**Test.** `test_an_empty_value_is_an_error` and `test_an_empty_null_swallows_no_file`, in `tests/cluster/test_misread_removals.py`.
