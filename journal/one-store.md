# One store and one scan

The nodes are the limit, so p99 follows what a statement costs them. On 400 machines, 17 to 22% of their CPU went to copying and hashing, which
the benchmark couldn't see. At the year's end's density, 2.3 times the facts cost four times the CPU. This entry fixes the stored forms that the
cure needs, so that runs and removal marks can be built apart.

## Removal marks

A withdrawal, a retraction or a replacement commits *marks*, and compaction removes the marked rows later.

| Where marks could be | Against it |
|---|---|
| Inside the run | A run is named by its hash, and releases share it. Marking would be rewriting |
| Conditions in the state, as `PendingErasure` is | A replacement by key has a condition for each row. Every scan pays for all of them, and a withdrawn id stays in the state |
| A file for each run | Up to eight more files for a slice, each synced three times at a commit |
| **One file for each slice, of row positions** | A commit has to find the rows, but subtracting them from the cubes needs that anyway |

**Stored form.** A slice's shard has at most one marks file among its `files`, so placement, repair, backup and clean-up treat it as any other. Its
`File` has `rows = 0` and a new field, `marked_rows`. It is cumulative: a commit replaces it. A release names the same runs with its own marks file.

| Bytes | Content |
|---|---|
| 8 | `SCMARK01` |
| any | a `SliceMarks` message: for each run that has marks, its digest, its rows, and the lengths of its alternate kept and marked stretches, as varints |
| 8 | the XXH3 checksum of all before it |

Positions count a run's rows in stored order from 0, which is the order that `Run::Decode` gives in every version of the run format. So marks need no room
in a run, and work on `SCRUN001` too. A run that is wholly marked takes 30 bytes, and leaves as a file. With 1% marked at random, marks take 0.025 bytes a fact.
They hold no id. A file that names a run which the shard lacks, or other rows than the run has, is damaged.

**Whatever reads a run's facts applies its marks,** through `Decode`'s list of rows: a merge, a split, a new layout, a new format, a cube's build. Its output
has no marks, and the slice's marks file loses that run's entry in the same commit. Purging a run that releases share drops the rows that all of them mark. The
others' marks are carried over by the builder's order of rows, which `SortAndBuildRun` would return.

**How they reach a scan.** `CachedShard` reads and verifies the whole file once, and `Slice::Open` takes it beside the runs.

| Place | Does |
|---|---|
| `Slice::Part::removed` | a bitmap of the run's rows, empty if it has no marks. It counts in `memory_bytes` |
| `SourceScan::ScanBlock` | clears those bits from a block's first mask, before the filter. So no expression fails on a removed row, and nothing behind `Selection` knows of marks. It costs one pass over 2 KB for 16,384 rows |
| `Slice::Open` | gives a number only to an entity that has a row left, or marks the others for scans of entities. `rows()` and `entity_starts()` may stay upper bounds |
| `Roster`, `MakeCells` | read runs without a mask, so they must leave marked rows out themselves. Cells fit a slice only if they were made with its marks |

Zones and row lists stay true as supersets, and all that the cache holds of a run is shared by every version and release.

## Timestamps

Every stored value is a 64-bit integer, and a run says only whether a measure is a double. A timestamp is a measure of microseconds, and needs nothing
new in any version of the format. Whole seconds waste 20 bits a value, so `SCRUN002` gives packed integers a `step`, their greatest common divisor.
