# A restore brought back someone who left after the table got ids of another type

**Found by** a model testing the operator's tools.

**How it showed.** A table with integer ids was backed up, and made again with text ids. A participant withdrew, and was back when the first epoch was restored.

**Cause.** Only `create` took a namesake with the other type for the same people.

**Fix.** A restore does too. Text ids are listed as hashes, so it hashes each of the table's integers, with any number of leading zeros.

**Cost.** Such a restore reads the table's runs once more.

**Test.** `test_a_withdrawal_reaches_the_table_as_it_was_with_other_ids` in tests/cluster/test_restore_removals.py.
