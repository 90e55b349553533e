# One bound or code ended a skipped column's doubt

**Found by** a model testing the readers.

**How it showed.** Beside a skipped column with `70,5`, a `3.251` is refused. With one `<0,1` in that column too, it loaded as a fraction. Under `--null -1`, a `-1.0` likewise ended the doubt that a late `12/31/2026` casts on the format `dmy`.

**Cause.** A skipped column casts doubt only if it has nothing but numbers, or dates. A bound was text, and a code was known there only as it was typed.

**Fix.** A sign of comparison before a value is passed over, and the codes of `--null` match as they do in other columns.

**Cost.** Such files need `--decimal` or `--date-order`. Any other text still ends the doubt, since a note such as `1,3` shows nothing.

**Test.** `test_a_bound_among_skipped_numbers_does_not_end_their_doubt` and the next, in tests/cluster/test_one_reading.py.
