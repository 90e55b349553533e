# A format outweighed the signs against it

**Found by** a model testing the readers of files.

**How it showed.** Under a `point` that `infer` wrote, a German file of semicolons loaded 3,250 as 3250. Under `comma`, a file of commas loaded "12,000" beside 850 as 12. No release had this.

**Cause.** [An earlier fix](another-column-settled-a-mark.md) let a format hold among the other mark's delimiter, so that `[formats]` would be remedy enough.

**Fix.** There, a format holds only if every value has its mark. The other mark, or a bare integer, doubts it.

Doubting by the delimiter alone, as 0.4.0 did, was not built: no schema could then load `%.3f` among semicolons. So a column of nothing but values such as 1.234 follows its format.

**Cost.** Such a file needs `--decimal`, as it did in 0.4.0.

**Test.** `test_the_other_marks_delimiter_and_one_more_sign_cast_doubt`, in `tests/cluster/test_doubted_readings.py`.
