# Renaming, dropping and widening columns

Up to 0.3.1 a table could only gain columns. Any other change meant exporting, dropping and loading it again, which lost its releases, grants and batch names.
The options below were compared by reading the code. Only the chosen ones were built, and nothing here was timed.

## Names

Runs, cubes and grants already went by columns' ids. Five things went by names: policies, retractions' conditions, shared views' text, the digests of files in partition folders, and the backends' look-up of a column.
Exchanging two names is the hard case, since each of those would then go on working, on the wrong column.

| Option | Verdict |
|---|---|
| Rewrite each text at the `alter` | The command has no SQL parser, and can't reach backups |
| Date each name by epoch | A restore of an earlier epoch uses those numbers again |
| Log the changes in the schema, with random ids, and let each text keep the last id that it saw | Chosen. A restore repeats the log as it does withdrawals |

A gateway makes a shared view by giving the columns their names of that time, inside its own transaction. Backends and policies go by a key that never changes,
since an open transaction reads an old schema under today's policies. The key has the form that 0.3.1 already kept with each foreign column, so no gateway needs a migration.

One command can't both free a name and give it out. After an unheard commit, a repeat of such an exchange would undo it.

## Dropping

The purge already rewrote slices in rounds, so it now also rewrites any run that has a dropped column. A mark may test that column: without it, `note IS NULL` would hide every row.
Builds therefore keep a dropped column while a mark reads it, and the purge then goes round again. A mark that a release needs never goes, so that drop is refused. Turning such a mark into a hidden column of flags would lift the refusal.

Every cell of a mini-cube has every measure. Building new ones before the commit would have needed room and a second path for full disks. Instead the layout loses its groups, as an empty table's has none, and the usual new layout follows.
Learned cuboids are merged again from their own files.

`DROP ... CASCADE` would have deleted each view made with `SELECT *`. The column is hidden instead, and such a view fails only when a statement reads it.

## Widening

Every stored value has 64 bits, so only PostgreSQL needs changing, and its `ALTER` refuses while a view reads the column.

| Option | Verdict |
|---|---|
| A new foreign column in place of the old | It moves to the end of `SELECT *`, and views stay on the old one |
| Cast back to the old type in every view | Views fail on the very values that the widening was for |
| Change the type in the catalog, and parse each view again as its owner | Chosen |

The first version left any view that failed to parse as it was. That is safe on the table, where both PostgreSQL and the compiler check a column's type. On another view nothing checks, and `sum(integer)` turns from `bigint` into `numeric`.
A view's column now keeps its type, through a cast, for any reader that isn't parsed again.

That was 0.4.0. Parsing again [changed views' answers](bugs/widening-changed-a-views-answer.md), so the stored trees are now retyped instead, and a shared view [records its columns](bugs/shared-view-read-another-column.md).
