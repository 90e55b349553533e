# A code for NULL overruled the declared format

**Found by** a model testing input files.

**How it showed.** With the format `comma` and the code -99.9, the weight 3,250 loaded as 3250.

**Cause.** The code counted as proof of a decimal point, and a column's own proof overruled its format. Codes were matched in four places, each by other rules.

**Fix.** `NullCodes` is the one place that matches a code by its value, and what it matches proves nothing. A column that contradicts its format now settles nothing, since the contradiction may be a code that nobody listed.

**Cost.** A file in the opposite format to its schema's needs an option, if it has a value with two readings. With a `--null` that is a number or a date, each distinct value is converted twice.

**Test.** `test_a_code_for_null_matches_itself_and_changes_nothing_else`, in `tests/cluster/test_one_reading.py`. `test_combined_spellings.py` draws combinations.
