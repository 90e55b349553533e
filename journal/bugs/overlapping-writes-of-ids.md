# A withdrawal deleted rows by a column that only once held ids

**Found by** a model that tested the labels, which left the first case as a known issue. The others came from reading the code for the same mistake. No release had labels.

**How it showed.** A withdrawal of participant 7 exited 0, and deleted an analyst's row whose dose was 7, if:

- two overlapping transactions, or two parts of one statement, put ids and doses in an empty column;
- a column of ids was dropped and another was added under its name, or its label was removed;
- a generated column copied a column of ids that was later given doses;
- a foreign key to ids was added as `NOT VALID`;
- a table was made from a parent with ids, whose heir had doses.

Also, of two commits that labelled one column at once, the second failed with a duplicate key.

**Cause.** Each took a part for the whole. An `INSERT` gave the label if the column looked empty when it was planned. The cluster kept a label by the column's name after the gateway had dropped it. A parent's label stood for its heirs.

**Fix.** [A write only casts doubt](../doubted-ids.md#a-write-only-casts-doubt), so nothing looks at the rows. The cluster has exactly the labels that the table has. Each heir has its own label, and a write reads a generated column's again. Commits take turns to change a table's labels.

A first try let a derived table's own label overrule the doubt of the write that turned it ordinary. Four older tests caught that.
It also let a count under an entity's name undo the owner's `no ids`, which a model testing the change found.

**Cost.** A column that `INSERT` or `UPDATE` first fills with ids must be labelled by its owner, or `withdraw` fails while it has the leaver.

**Test.** tests/cluster/test_id_labels.py.
