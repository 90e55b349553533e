# A statement could see half of a transaction that wrote both kinds of table

**Found by** [the independent check of 0.5.0](../check-of-0.5.0.md). No earlier release had derived tables.

**How it showed.** One session repeats `BEGIN; INSERT INTO ordinary ...; INSERT INTO derived ...; COMMIT`, and another counts both tables in one statement. No fault is needed.

| Reader | Saw | Reads |
|---|---|---|
| `REPEATABLE READ`, on the writer's gateway | the derived table's row alone | 149 of 1,486 |
| `READ COMMITTED`, with three writers and three gateways | the ordinary table's row alone | 7 of 864 |

**Cause.** Derived tables are read at the statement's pinned version, and ordinary ones under PostgreSQL's snapshot. A copy only had to be *at least* as new as the version, and not even that if it had been changed on the reader's own gateway.
The same rule let a statement see half of a write to two schemas, which another gateway copies separately. And a gateway renames a derived table under no lock, so a name could be resolved before an exchange of names and the rows read after it.

**Fix** (`postgres/session/one_version.cc`).

| The statement | Does |
|---|---|
| Has a snapshot of its own | Takes a new snapshot while any copy is behind, and a new version while any is ahead, until they agree |
| Is the first of a `REPEATABLE READ` transaction | The same. The transaction's snapshot is changed in place, since PostgreSQL has no call for that |
| Is in a volatile function, so that its caller has the version | Moves to a later version of the same epoch, and so do the function's later statements |
| Calls a function, or begins such a transaction | Also waits up to 2 s for the other tables of the schemas that it names |
| Reads a table that stays on its gateway, and so has no version | Takes both while no writer of its derived tables is between its two commits |
| Can do none of this | Notes the versions at which each table had what it reads. If no version had it all, it fails with 40001 |

Tables that were last changed on the reader's gateway are never compared with each other, since PostgreSQL keeps them in step, and 0.4.1 never failed such a read. Nor are they compared with facts, whose epoch a transaction takes at its first scan.
A derived table must have, in the pinned version, the name by which the statement found it.

| Not chosen | Why |
|---|---|
| Fail whenever a copy isn't exact | A tenth of a busy table's reads would fail, and so would programs that 0.4.1 ran |
| Pin the older version that the snapshot has | The gateway would have to keep it, and its facts may be older than a load that has returned |
| Read derived tables at one version and facts at another | A join on the nodes needs one placement of both |
| Store in the state when each derived table last changed | A restore brings another history's versions. The gateway knows it from its own views |

**Cost.** A read waits for a commit of its tables that is under way, and may pin more than once. One that calls a function scans its schemas' records after each commit on its gateway.
A read that was torn now fails if it can't be mended: late in a transaction, under `SERIALIZABLE`, in a function's other schemas, or in a volatile function after a load.

**Open.** A table that stays on its gateway can still be out of step with a derived one in a `STABLE` function, or after a transaction's first statement. Failing all such reads would break programs that 0.4.1 ran, and telling the torn ones needs a local record of each commit.

**Test.** tests/cluster/test_one_version.py. `experiments/release_check` reports it as "a statement sees all of a transaction".
