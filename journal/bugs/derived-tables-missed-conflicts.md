# A derived table's commit missed what other transactions had done

**Found by** a model testing the core, and another testing the clients, with two sessions and no fault.

**Cause.** Derived tables have a commit and a mirror of their own, which lacked most of the checks that saved objects have. Each kind looked only at its own names.

| How it showed | Now |
|---|---|
| A rebuild by renaming lost a row that another gateway had just inserted | A drop, a rename or a turn to ordinary sends the stamps of the rows and the definition that it saw. The commit fails if either differs, or the table is gone |
| A commit undid another gateway's `REVOKE`, `RENAME` or `DROP` | The same |
| Rows went into a table that had meanwhile been renamed | A writer checks the name when its turn comes, and again at the commit |
| A derived and an ordinary table had one name, or a table had no schema | Each commit checks both kinds, in the state that it leaves (`cluster/saved/derived_ties.h`) |
| A view read the old table on one gateway and the new on another | An object records the id of each derived table that it names. That is part of its form, and a gateway makes it only on that table. No commit may leave such a name meaning another |
| `REPEATABLE READ` saw others' rows after its own `INSERT` | Its view leaves out the runs that came between. If the files were rewritten meanwhile, the read fails |
| It saw later rows in a table that had turned ordinary | Those are frozen for the converter's own sake, so an older snapshot gets 40001 |
| Two `SERIALIZABLE` transactions each missed the other's row | PostgreSQL is told of each read and write, for the whole table. It can't be told of an earlier writer, so a first read of a table that has changed since the pin fails |
| An index by a user under a list of participants deleted the rows that it hid | Refused, unless the copy has every row. Copying them all would have shown them to that user |
| A cursor failed once its transaction had made the table ordinary | Its scan finds the table by the transaction's drafts, and columns by their places |
| A `STABLE` function saw rows that its own statement had added | A statement that has its caller's snapshot has its drafts too |
| A table that read `shellcube.members` lacked that source | Such a statement makes an ordinary table |

| Not chosen | Why |
|---|---|
| Turn the table ordinary at any rename | dbt renames every model, so no large table would stay on the nodes |
| Have drops and renames take the table's lock in the cluster | A deadlock between gateways is seen only after a minute |
| Have the mirror lock a table to rename it, and end its readers | Readers that get 40001 lose less |

**Cost.** A drop or rename pins a version, and commits by way of the saved objects' path, which takes a second lease. It fails with 40001 beside another gateway's append.
A saved object's `needs` has new kinds of entry. A `SERIALIZABLE` transaction pins once more for each derived table that it reads.

**Test.** tests/cluster/test_derived_races.py, and test_one_version.py for the append.
