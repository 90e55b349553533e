# The starting design, and what building it taught

These decisions were made before any code. Each has its reason, and what became of it.

| Decision | Reason | What building it showed |
|---|---|---|
| Slice by participant, then fragment by hierarchy | A 35% member costs every disk the same, and distinct counts add across slices | Held. It also made cohorts one small mechanism: a value for each participant of a slice. Placing by hierarchy alone has not been built to compare. |
| Real PostgreSQL as the gateway | No home-made protocol satisfies every client | Held. In a profile of the mixed workload at 10 million rows, its backends took 5% of the machine and scans 64%. |
| etcd for commits, witnesses for reads | Queries must not wait on the catalog | Held. See `witnesses.md`. |
| Immutable, content-named files | Repair, moves and clean-up are alike for all data | Held, and went further: runs, cube deltas, dictionaries and the state are all "shards" to the same code. |
| Bit planes as both index and data | Smallest layout, and coarse filters read little | Held. See `row-sets.md`. |
| Fragmenting on three dimensions halves the work | Measured on a trial with 3% of rows chosen and filters on the first dimensions | **Did not hold** on weak filters over 140 dimensions. See `row-order.md`. |
| Lists of rows are the fastest filter | The same trial | Not for weak filters. See `row-sets.md`. |
| Exact floating-point sums | No plan or merge order may change an answer | Cheap once doubles are cut into integer limbs. See `scan-kernels.md`. |

## What changed

**Hierarchy codes belong to a run, not to the table.** The design had one writer assign each member an ordinal within its parent, with codes packed per file. But once a file packs its own codes, the global ordinals do nothing: the file needs a table from its codes to something anyway, and that may as well be the label. So the only global numbering is of text labels, one column at a time. Nodes hold no dictionary, and "10 mg" under two compounds is one SQL value with no extra step. The cost is a table of labels in each run, and translating a filter once for each run.

Two other ways were considered and not built. A codebook for the whole table would make that translation cost all members rather than those in the run, a million at worst. Naming a label by its 64-bit hash would need no writer at all, but would make each run's label tables four times larger, and a collision would block a load for good.

**Fixed-width ordinals waste too many bits.** One clinic with 500 sites makes every code nine bits longer. Here a member owns a *range* of prefixes, and each level's shift minimises the length of its own prefixes plus the padding below. A million leaves under very uneven parents take at most 22 bits, where 20 is the least possible.

**Runs number their own participants.** The design had dense ordinals for a slice, which makes each run depend on those before it, so a substitute node would need the slice's history to take a load. Instead a node joins the runs' lists when it opens the slice. Compaction, splitting, withdrawal and retraction are then all: decode, drop rows, build.

**Every value is a 64-bit integer.** Doubles are encoded to sort as integers, so ranges, minima, keys and percentiles have one implementation. Conditions reach nodes with SQL's third truth value already resolved. The price is that a `numeric` value, and one row's arithmetic on it, must fit 64 bits when scaled.

**`query` comes before `cube` in the source**, since a cube answers with the same expressions and partial results as a scan.
