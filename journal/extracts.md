# Extracts of any size

## The problem

A scan could bring 5 million rows and 50 million values, which is 131,578 rows of 380 columns. The cap hid a cost. Rows came in pieces of 2 million values, chosen by
`entity % 4093`, and each piece scanned the whole table. At 1.5 billion facts that would be 285,000 scans.

## Pieces

| Option | Why not |
|---|---|
| A cursor on each node | State that a failure or a hedge would lose. Not built |
| One slice a request | A slice has up to a million facts, which is 3.4 GB at full width |
| Some of a slice's entities | Every piece would decode every block, for a few rows of each. Not built |
| **A range of slices, or an offset within one** | Chosen. A request stays stateless, and any holder can answer it |

Rows are in a fixed order only within one slice of one version, so such a request never follows a newer layout, and an answer from several slices that hits its limit is thrown
away. Groups that include the entity never span slices, so they come in the same way. A later piece may overflow and need the cautious compilation, after which it goes on from the same place.

The random comparison, with pieces of 20 values, found a wrong answer in the first version after 11,765 statements: an exchange lowers the request again on the nodes, and that
dropped the range. Every piece then had every group.

## Parquet

| Option | Why not |
|---|---|
| The command reads from the nodes | It would need the cluster's keys, and pass by the grants and the audit log |
| Text or binary `COPY` | A Datum and a string for each value, which the writer would hash into a dictionary again |
| Arrow in the extension | Threads and a second allocator inside PostgreSQL |
| **Packed columns in `COPY`'s messages, over several connections** | Chosen. A backend has one thread |

Labels are numbered afresh for each row group. That is the dictionary that Parquet wants, and it sends no label of a fact that the user can't read.

I didn't build the others, so the figures compare only with DuckDB. Two million facts of 380 columns, in CPU seconds, on 32 cores at a load of 50 to 135:

| Part | CPU |
|---|---|
| Nodes | 10 |
| Coordinator | 5 to 6 |
| Backends | 9 to 10 |
| The command | 15, and 11 to 21 in the kernel, mostly clearing fresh pages |
| DuckDB, from Parquet files | 125 |
| DuckDB, from its own table in memory | 151 |

[The manual](../docs/guide/extracts.md#parquet) has six million. Ten million didn't fit the disk that I had, and no run had the machine to itself, so the wall times say little.
The command's largest costs are Arrow's encoding of NULL flags and of indices. A page writer of our own could take both from the packed bits.

## Estimates

`EXPLAIN` runs the request on the first slices, up to 2 million facts. Rows and groups by participant are scaled up, and other groups go through Haas and Stokes's estimator.
On 4 million facts, the statements of `test_no_surprises.py` are each within 5%. The planner itself still uses its guesses, so that `EXPLAIN` shows the plan that would run.

## Clients

SQLAlchemy and RPostgreSQL look for `relkind = 'r'`. Storing that would send PostgreSQL to a heap that doesn't exist, and showing it would mislead `pg_dump` and empty
`get_foreign_table_names()`. So only the *test* is widened. RPostgreSQL also looks only in `current_schema()`, which for an analyst is her own, so that one look-up follows the search path.
