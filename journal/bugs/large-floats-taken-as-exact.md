# Whole 32-bit floats past 2^24 were taken as exact

**Found by** a model testing with public files.

**How it showed.** Eight float ids became five participants, and 1.1e10 loaded as 11000000512.

**Cause.** The limit of exact integers was that of a double, whatever the float's width.

**Fix.** `IsRoughFloat` uses the cell's own width. Such a value is refused as an integer, date, text or listed id, and is a
`numeric` in its shortest form.

**Cost.** None.

**Test.** `test_a_large_float_is_no_id_code_or_date`, in tests/cluster/test_files_as_written.py.
