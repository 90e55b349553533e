# An ordinary table showed its readers what their rights hide

**Found by** the authors of derived tables, who listed it as a limit.

**How it showed.** A member with wide rights filled a table in the team's schema, and one under a policy read all of it. So did the holder of a `GRANT`. A derived table refused them, until an index or an `UPDATE` made it ordinary.

**Cause.** Only a derived table recorded which facts had gone into it.

**Fix.** One rule now holds for every table and materialized view of an analyst's or a team's. Its reader needs a grant on each column of facts that went into it, and may be under no policy that it wasn't filled under.
A table that a statement writes gets the sources of all that the statement has read, also in functions and by way of other tables. They are kept as a security label, so they commit, are copied and are backed up with no new format. Only the administrator sees or sets it.

0.4.1 said that an analyst can keep or pass on whatever they may read. So whoever wrote the rows goes on reading them, `shellcube.share` still hands them to a group, and a view lends its owner's grants. A bare `GRANT` of a table no longer passes on facts, which was already so for a derived one. Tables from earlier releases, and the administrator's, have no sources.

| Not chosen | Why |
|---|---|
| Refuse to turn a derived table ordinary while others may read it | It misses every other ordinary table, and later grants |
| Exempt the table's owner, and not its writer | A member can make any team table their own |
| Follow all that a transaction has read | Drivers keep one open, so a code list that was typed in after a query would be refused |
| Trace each column | A reader of a derived table needs them all, and a function's can't be traced |

A second model then found that a block which emptied and refilled a table, or an `UPDATE` that moved rows between partitions, lost their sources; that an index's function showed the rows; and that a group with no grant of its own couldn't refresh its view. A table now keeps its own sources in those cases, altering it needs the right to read it, and a group reads by its member's rights if its own fall short.

**Cost.** Each read of an analyst's ordinary or temporary table looks for its label. The first write from new sources costs a commit as much as a `COMMENT` does. A block or procedure counts as one statement, so even its log table gets its sources.

**Left.** A participant who later leaves a policy's list stays visible in an ordinary table that was filled under that policy. A deferred trigger's copy of a row gets no sources.

**Test.** tests/cluster/test_table_sources.py.
