# A spreadsheet's dash for 0 was NULL once it was trimmed

**Found by** a model testing the fixes of the readers.

**How it showed.** The accounting format pads headers too, which turns trimming on. Its ` -   ` then loaded as NULL, and the mean was wrong. So it did with `--trim`.

**Cause.** The spaces that cast doubt on it were gone before it was judged.

**Fix.** Trimming leaves such a dash alone in a column of numbers.

**Cost.** An aligned file whose padded dashes mean NULL needs `--null=-`.

**Test.** `test_a_spreadsheets_dash_for_zero_is_not_taken_for_null`, in `tests/cluster/test_one_reading.py`.
