# The withdrawn `000123` is accepted as `123`

**Found by** a model testing retries.

**How it showed.** A table was made again with integer ids, and loaded that participant with no warning.

**Cause.** A withdrawn text id is known only by the hash of its spelling.

**Open.** No fix has been tried. A load would have to try each padding of an integer, or a withdrawal to list the number too.

**Test.** `test_an_id_with_leading_zeros_stays_withdrawn_as_an_integer`, in tests/cluster/test_open_bugs.py, expected to fail.
