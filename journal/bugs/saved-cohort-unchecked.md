# A saved cohort's file had no checksum

**Found by** a model following leads.

**How it showed.** One changed bit gave a sum that was 4 too high, in every later statement.

**Cause.** The rows were read back unverified, and the nodes kept them under the name of the right ones.

**Fix.** Each block has a checksum in memory. A file that fails a read is forgotten, so the next statement reads the rows from PostgreSQL
again.

**Cost.** 8 bytes of memory for 128 rows.

**Test.** `test_a_damaged_saved_cohort_is_read_again` in `tests/cluster/test_gateway_files.py`.
