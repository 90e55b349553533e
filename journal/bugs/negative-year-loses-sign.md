# A date in a negative year was loaded as that year AD

**Found by** a model checking the source against other projects' documents.

**How it showed.** -2000-03-24 loaded as 2000-03-24, from CSV and from a Parquet timestamp.

**Cause.** Dates are split at dashes, and empty fields were skipped.

**Fix.** A dash that follows no field is a sign, and the text is then no date.

**Cost.** None.

**Test.** `test_a_negative_year_is_refused`, in tests/cluster/test_files_as_written.py.
