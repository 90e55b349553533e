# A table made again with text ids readmitted the withdrawn

**Found by** a model testing 0.3.1.

**How it showed.** `alter` refuses to change an entity's type. After `drop` and `create`, the same files loaded a withdrawn participant with no warning.

**Cause.** Entities of two types count as different people, and lists keep integers as they are but text as hashes.

**Fix.** A table with a dropped one's name and entity name inherits its list in either type. Keys are copied as they are, since a hash
can't be converted, and a load tries each id both as text and as an integer. Under another name it may be another study,
so `create` warns, and `--bar-withdrawn` bars them. Hashes can't remove facts that an integer table already has, and the command says so.

**Cost.** A load into a table with any withdrawal looks each id up twice or three times. That was not timed.

**Test.** `test_a_table_made_again_with_the_other_type_of_id_bars_them_too` in tests/cluster/test_later_tables.py, and the one after it.
