# The hard mix

## The problem

No statement of `mixed` has more than three keys, and its keys come mostly from the dimensions that the schema
lists first. A workload with 4% of wide questions showed 0.2.0 spending 45% of its CPU on them, which `mixed` could
not show. `hard` was written from the job and the SQL reference, without reading the engine.

## Choices

- **Bounding an answer at any size.** A sample of 20,000 rows can't tell how many groups 1.5 billion will make. So
  `wide_groups` keeps the product of its keys' numbers of labels, NULL included, within 50,000. A fine level fits only under a
  filter on its parent. The price is that many keys mean small keys: of 3,000 statements, 738, 752 and 777 had four, five
  and six keys, and 299, 300 and 134 had seven, eight and nine. On 300,000 rows, the median of 23 answers had 4,387 rows.
- **Keys ignore the chosen visit.** `mixed` groups only by dimensions that a sampled visit has, which all but hides the
  76 that are mostly NULL. `hard` draws from all, with a Zipf exponent of 0.6.
- **Classes take turns by their shares**, so that a short run has its 4% of wide questions too.
- **The driver makes the statements.** A file of 208,006 took 356 MB, so an hour's would take gigabytes. A fixed
  bitmap of hashes rejects a session with a repeat: none of those 208,006 was one.
- **Two sections for one mix.** DuckDB answered 59 statements a second where Shellcube answered over 1,600, so checking
  each answer of a run with no repeats would take about thirty times as long as the run. `mixed` repeats 2,500 statements and checks
  all. `unrepeated` never repeats, and checks the first 2,500. If the first is much faster, something remembers statements.

That last test caught a fault at once. The rewritten driver had lost the line that turns the result cache off, and
served 6,968 a second with repeats against 2,266 without. With the line back, it served 1,626 and 1,936. A test now asks for the setting.

## First figures

One run of 0.2.0 on 1 million rows, with 1,500 statements and 32 cores that were busy with other work. The peers ran a few minutes
earlier. These show only that the classes differ: at this size, a statement's fixed costs are a large part.

| CPU, ns a fact | Nodes | Nodes and gateway | DuckDB | ClickHouse |
|---|---|---|---|---|
| `dashboard` | 4.9 | 7.3 | 71 | 44 |
| `drill_down` | 3.5 | 5.1 | 35 | 32 |
| `cohort` | 3.7 | 5.6 | 82 | 52 |
| `across_visits` | 4.6 | 6.3 | 380 | 101 |
| `ad_hoc` | 5.3 | 8.0 | 65 | 59 |
| `wide_groups` | 18 | 38 | 154 | 132 |
| `wide_top` | 142 | 241 | 366 | 784 |
| `hierarchy_top` | 17 | 20 | 168 | 164 |
| `unique_top` | 587 | 1,382 | 962 | 2,191 |
| `ascending_top` | 35 | 46 | 339 | 937 |

## The driver's memory

It used to keep every execution and every different answer until the end. Now a thread writes them as they come, and
latencies go into buckets under 1% wide. Over 7 minutes and 497,612 statements on 20,000 rows, it held 173 MB while it still wrote
answers, and 159 MB at each sample after that. A whole hour has not been run.
