# Every user could read every data dictionary

**Found by** a model reading the manual.

**How it showed.** A user with no grant read a table's descriptions, and the labels in its orders and formulas, from `pg_description`.

**Cause.** The dictionary is copied into comments, which PostgreSQL shows to all.

**Fix.** The planner gives that catalog a condition, as a row policy would, and hides its statistics. `COPY` of it goes through the planner. Dropping the comments would have broken clients that show them.

**Cost.** A user with a grant of only some columns loses the table's own comment, and still has `shellcube.dictionary`.

**Test.** `test_comments_are_seen_only_with_a_grant`, in tests/explorer/test_dictionary.py.
