# A spreadsheet's zero was read as NULL

**Found by** a model going through the defaults for reading files.

**How it showed.** ` -   `, which an accounting format shows for 0, loaded as NULL with a note. Means were then too high.

**Cause.** Any dash among numbers was a mark of a missing value.

**Fix.** A dash with spaces on both sides is refused until it is passed to `--null`. Trimming takes those spaces first, so with `--trim` it is still NULL.

**Cost.** Files of fixed widths that mean NULL by it need the option.

**Test.** `test_a_spreadsheets_dash_for_zero_is_not_taken_for_null`, in `tests/cluster/test_one_reading.py`.
