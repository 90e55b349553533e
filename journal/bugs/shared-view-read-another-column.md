# A shared view read another column, or couldn't be made

**Found by** a model testing rights and sharing, and one that checked a record of clients' requests.

**How it showed.** In three ways.

- After two renames, the table was dropped and created again. The view of the gross cost came back as one of the net cost.
- A column was renamed, and its name reused, while `share` waited for the catalog. The shared copy read the new column.
- The table gained a column that a code list also had. A rebuilt gateway found the view's `USING` ambiguous.

**Cause.** Only the text was stored, with the id of the table's last change as of the commit. That undid renames and drops within one table, but no addition or widening, and said nothing of a later table.

**Fix.** The backend that writes the text also records each column's name, type and key. Every `alter`, `drop` and restore notes the columns' present names, by which a later table is matched.
A gateway makes the columns look as recorded while it parses, and then [retypes](widening-changed-a-views-answer.md) the tree.

**A trap.** PostgreSQL writes some views with lists of aliases, which go by place. Those record every column, and aren't made on a table with another order. Hiding a column in the middle would also have let `pg_get_viewdef` read past an array.

**Cost.** `Shared.sources` is new, and takes about 50 bytes for each column that a view reads. For an earlier release's view it is inferred from the text at the upgrade, with the types of that time.
If such a view has become ambiguous, and only one fact table has the name, that column is taken to be the later one.

**Test.** `tests/cluster/test_column_histories.py`.
