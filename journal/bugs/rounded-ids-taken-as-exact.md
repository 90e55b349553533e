# Ids that SAS rounded loaded as exact

**Found by** a model using the loader as an analyst would.

**How it showed.** `1.2346E8` merged four participants into one.

**Cause.** Any short exponent form without `E+` was taken for R's or Java's exact one.

**Fix.** A capital E is refused unless it is Java's `1.0E7`, and so is a form no shorter than the integer, which R never writes.
Stata's `1.23e+08` is refused as an id unless the column has other ids as long, written in full.

**Cost.** Java's exact `1.5E7` is refused for an integer.

**Test.** `test_ids_that_sas_or_stata_rounded_are_refused`, in tests/cluster/test_files_as_written.py.
