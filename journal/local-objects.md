# What becomes of an object that only one gateway has, when what it reads changes on another?

A view that names an id, a table of hidden ids, an operator and the administrator's objects are not [saved](saved-objects.md), but may depend on what is. A gateway takes up a new definition by dropping its copy and all that depends on it.
It made such a view again from its old text. So after two columns had exchanged names it read the wrong one, and after its table was renamed it was dropped. Any other kind stopped the schema's changes there, and with them the purge.

| Option | Verdict |
|---|---|
| Refuse to make such objects | No. They worked in 0.4.1 |
| Tell the cluster of them, and refuse the other gateway's change | No. Behind one URL nobody chooses their gateway, two such objects on two gateways would block everybody, and a lost gateway would block for good. A restore changes definitions anyway |
| Alter each copy in place | No. It needs a difference for every kind of `ALTER`, across any number of missed commits |
| Rewrite the OIDs in stored query trees | No. Columns' numbers and types change too |
| **Give objects and columns lasting ids, and let PostgreSQL write the text under the new names** | Built. The others were only reasoned about |

The renaming happens in a subtransaction that is rolled back, once for each local object. A dropped column is marked as dropped there too, since PostgreSQL writes a function's columns, and `t AS q (x, y)`, by place.
If an object can't be made again in full, the whole attempt is undone and repeated with that one left on the old copy. That costs a second fill in a rare case, and spares the code that would put a half-replaced object back.
It never moves to a namesake: PostgreSQL would have dropped it with the table, so an error is nearer the truth than another table's rows.

The price is that a local table is copied whenever something that it depends on is redefined elsewhere, and its readers get five seconds.

## What went wrong

- A *saved* view on a local one has the same fault, since the other gateway can't make it and so can't rewrite its text. Such a rename is now refused with 2BP01.
- The test of a derived table that turns ordinary failed, and the first guess was a race between the two mirrors. It was an older bug: a table that was made on one gateway and dropped on another within a second stayed on the first. Its mirror compared two states, and both lacked the table.
- A second model found that a local *partition* of a saved table gave each gateway other rows, and fell off its parent when that gained a column. A parent now leaves the cluster with its child.
