# Joins by participant

**Problem.** A join of two fact tables, or of a saved cohort with an index date, sent a row for each participant or fact through the gateway, and was refused at about
10 million facts. Each table was dealt to the ring by itself, from an offset that depended on its id, and split by its own size. So slice 37 of two tables was
on different nodes, or didn't exist in one.

The options below that have no figures were weighed by argument, and not built.

**Method.** Five nodes with three threads and 2 GiB each, on a 32-core machine whose load average was 45 to 96 from other work, so CPU time says more than wall time.
`visits` has 50 million rows over 50 million ids, in 128 slices, and `labs` 10 million. `cohort` is an unlogged PostgreSQL table of all 50 million ids with one integer. The statement is a
left join on the id with one inequality, and three aggregates. Its cuboid was written by hand, since the planner didn't yet make steps. Repeated times are means of five.

## Tables that are out of line

| Option | Verdict |
|---|---|
| Keep one shard for all of a family's slices, so that they can't part | Each table's loads, locks, compaction and backups would become the family's. A load with a node down would still put one table's file on a substitute |
| Wait until the tables are in line | Joins would stop for as long as a split or a move takes |
| Fall back to joining in PostgreSQL | It is refused at just the sizes where moves are slow |
| **Name every table's files in the request, and let a node read what it lacks from its holders** | Chosen. One mechanism covers moves, substitutes, lost files and tables of other families. Placement is then only a matter of speed |

Where depths differ, the unit is the finer slice. The coarser one would be 128 slices of a large table at once if the other had never been split.

| `labs` joined to `visits` | Seconds | Nodes' CPU seconds | Borrowed |
|---|---|---|---|
| In line | 0.23 | 1.0 | 0 |
| The same rows in 32 slices, placed by themselves | 0.59 to 0.70 | 2.2 to 2.4 | 138 MB |

Nothing borrowed is kept between statements. That would save up to that difference, for a state that passes, and would be one more place for a withdrawal to reach.

Text entities are sliced by their labels' numbers. Putting them in line needs one dictionary for the family, or a new stored format that slices by the text's hash, and a rewrite
of existing tables. Neither was built. Supplying rows under the first table's numbers was written, and taken out unused: an id that
the dictionary lacks has no number from which an answer could show it.

## Getting a cohort to the nodes

| Option | Verdict |
|---|---|
| In the request, as lists are | Every node gets all of it each time, and a request holds 48 MiB |
| Load it as a fact table | A commit and three synced copies for each change, and a transaction's own changes can't be shown |
| Push each slice's rows to its holders | The gateway must track who has what through hedges, the tree, moves and restarts |
| **Nodes fetch their slices' rows from the gateway, by the rows' digest** | Chosen. Whoever is asked fetches what it lacks, so no other part knows of it |

| Cohort of 50 million | Seconds | Backend's CPU | Gateway's | Nodes' |
|---|---|---|---|---|
| PostgreSQL's own serial scan of it | 2.8 | | | |
| First join, chunks fully sorted by hash | 12.4 to 13.6 | | | |
| Chunks ordered by counting 14 bits of the hash | 11.2 | 4.2 | 4.5 | 51 |
| And opening a slice doesn't hash its last run's entities | 8.9 | 4.5 | 3.0 | 24 |
| Repeated, before that last change | 0.88 | 0 | 0.03 | 6.8 |
| Repeated, after it | 0.44 | 0 | 0.01 | 3.7 |
| `visits` in the cohort's place, before and after | 0.59, 0.34 | 0 | 0.01 | 4.8, 3.3 |

The executor also got faster between the two, and the machine's load varied, so the last row is the yardstick: a repeated cohort went from 1.4 times a fact table's CPU to 1.1.

Once the planner made steps, `cohort` with `NOT EXISTS` over `visits` and a date window took 9.5 s the first time and then 0.43 s, with 3.0 s of the nodes' CPU, and equalled DuckDB's count.
The same statement with `visits` on both sides took 0.12 s and 0.7 s of CPU. That is not the same work, since it has one source and 63% of the participants, but it is what a cohort written as a
subquery of the same table can cost. The gap was not looked into.

A run takes 8 bytes a row, and an opened slice 20 more. An eighth of these nodes' memory holds the runs of a fifth of the cohort but not all of them opened, so the shelf lets go of opened slices
first, and that is why opening mattered. With eight clients each node is asked for all three of its replicas, whose runs just about fill the shelf: three rounds of 24 statements fetched 126, 52 and 16
million rows again. None was read from PostgreSQL again.

## Knowing that a table hasn't changed

| Option | Verdict |
|---|---|
| Read it, and compare digests | It spares the nodes, but not the backend's 4.5 s. It remains for rows that have no key |
| The snapshot's bounds | Any commit by any of 300 analysts would count as a change |
| Pages' log positions | Temporary and unlogged tables have none, and every page must be read |
| Statistics counters | They are late, and may be turned off |
| Executor and utility hooks | Each way of writing needs its own case: `COPY`, routing to partitions, cascades, refreshes |
| **The locks that a transaction holds when it commits** | Chosen. Every way of writing takes one |

PostgreSQL exports a backend's own lock table only in builds with assertions, so a writing transaction reads the shared one, once, as it commits.

## When a saved cohort is read again

Just before it commits, a transaction records itself as a writer of each table on which it holds a write lock. The version is the number of a table's writers, and
is given only to a snapshot that sees them all. So every change counts, by any session, trigger or partition.

Where a key might not identify the rows, they are read again for each statement. That applies to subqueries that aren't plainly immutable, to row security, to `SERIALIZABLE` transactions and old snapshots, and to very long lists of values. If the rows turn out the same, the nodes don't fetch them again.

A gateway keeps up to 256 cohorts, in as many bytes as its `memory_mib`, until two hours pass without use. A node keeps their rows in an eighth of its memory, until 30 minutes do.
