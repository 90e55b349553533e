# The withdrawn `000123` is accepted as `123`

**Found by** a model testing retries.

**How it showed.** A table was made again with integer ids, and loaded that participant with no warning.

**Cause.** A withdrawn text id is known only by the hash of its spelling.

A table with another name and the other type of id barred nobody at all, and `create` only warned.

**Fix.** A load, a shared table and a restore try each integer with every padding up to 32 digits. That works for the lists that exist. Listing the number at the withdrawal would not, and would keep the id.
The first table whose entity has a known name and the other type inherits those who left every table, whatever its own name.
At first a table that was made again unchanged also inherited from a study that it had lived beside. It no longer does.

**Cost.** Up to 32 hashes for each row of an integer table whose list has a key above 2^34, as hashes are. That was not timed. A study of other people needs another name for its entity, or a load is refused for ids that the first study withdrew.

**What is left.** Withdrawals up to 0.3.0 that some table of that time lacks still get only a warning. They look exactly like `--only`, and a bar can't be lifted.

**Test.** `test_another_name_type_and_padding_readmit_nobody` in tests/cluster/test_later_tables.py.
