# Open: a statement can see half of a transaction that writes both kinds of table

**Found by** [the independent check of 0.5.0](../check-of-0.5.0.md). No earlier release had derived tables.

**How it shows.** One session repeats `BEGIN; INSERT INTO ordinary ...; INSERT INTO derived ...; COMMIT`, and another counts both tables in one statement. No fault is needed.

| Reader | Saw | Reads |
|---|---|---|
| `REPEATABLE READ`, on the writer's gateway | the derived table's row alone | 149 of 1,486 |
| `READ COMMITTED`, with three writers and three gateways | the ordinary table's row alone | 7 of 864 |

Nothing is lost, and every statement that began after the commit had returned saw both. No statement saw half of what a transaction wrote to two ordinary tables.

**Cause,** inferred and not traced. Derived tables are read at the statement's pinned version, and ordinary ones under PostgreSQL's snapshot. The cluster commits first, and a statement that finds its gateway's copy behind takes a later snapshot but keeps its pin.

**Test.** None in the suite. `experiments/release_check` reports it as "a statement sees all of a transaction".
