# The generator, the workload and the checks

## Rows by number

Four hundred machines must each write their share of a batch with no coordination. So no row comes
from a running random state: each cell is a hash of the seed, the night, the row's number and the
dimension. Correlation then needs no memory either. A dimension that follows another hashes the
leader's member, and one that is constant for a participant hashes the participant.

Files are ordinary Parquet, with Snappy and dictionaries in order of first appearance. Handing Arrow
each level's whole dictionary would have been simpler, but every file would then share one numbering
of labels, which real files don't, and a loader could profit from it. A million rows take 10 s of user time
and 184 MB. Ten million took 9.7 s on 16 threads.

## Filters that agree

Independent filters on correlated, mostly NULL dimensions select nothing, and an engine that prunes
answers an empty question at no cost. That would flatter Shellcube, above all on the wide ad hoc
class. So each session starts from one real visit, drawn from a 20,000-row sample that the workload
generates for itself, and every filter but a list of codes admits that visit. At 300,000 rows, none of
the first 100 statements of any mixed class had an empty answer.

## Checking every answer

The first plan was a canonical digest that both engines would produce. It founders on floating point:
DuckDB averages decimals as doubles, and rounding to any number of digits puts some value on a
boundary. A tolerant checksum would have needed the same logic in C++ and in Python.

Shellcube's answers are deterministic, so the driver hashes their raw text instead, and keeps the rows
the first time that a statement gives a hash. Python compares those few thousand answers with DuckDB's
in full, with the code that the tests use. An answer that differs once in a million runs gets a hash
of its own, and is compared too. Against plain PostgreSQL, on a busy machine, the driver ran 52,000
statements of 20 rows in a second, with 1.0 s of CPU including 250 connections.

When DuckDB isn't being timed, it answers from the Parquet files in place. That costs about 1.2 s of CPU
a statement at 10 million rows on a busy machine, twice as much as from its own table, but needs no
memory or disk for a copy, so 100 million rows can be checked.

## Limiting memory

| Option | Why not |
|---|---|
| Each engine's own setting, or `RLIMIT_AS` | Neither bounds the page cache, where mapped and `pread` data lives. |
| Dropping files from the cache in turn | Tried in [mapped-files.md](mapped-files.md): the evictor fell behind, and no two runs had equal caches. |
| A cgroup | Not built. It needs root or delegation, and the peers run inside the benchmark's own process, beside its answers. |
| Occupying the rest of the machine | Chosen. It needs no privilege and treats every engine alike, but takes the whole machine. |

The holders are first in line to be killed, and a trial that loses one is marked as past the limit. With
4 GiB allowed, files and processes together held about 4.5 GiB, because `MemAvailable` keeps some cache
back.

The first real limit showed what the evictor had hidden. Version 0.1.0 served 556 queries a second on 30
million rows with all the memory, 41 in 8 GiB and 6.5 in 4 GiB, reading 310 MB a query. On 60 million
in 5 GiB it served 0.35 and left 238 statements unanswered after a minute, where ClickHouse served 7.

## Ten times the rows

A workload is drawn for its table's size, so each size's own would differ in its statements. `growth`
asks the larger table's statements of both. From 10 to 100 million rows, version 0.1.0 cost 14.2 times
the CPU a query and 11.8 times the bytes. Going to 30 million had cost 3.1 times, and hidden this.

## Distinct counts at full size

Distinct participants don't add across parts cut by row number. Shipping each group's participants
to one machine would move billions of ids. But finding a row's participant takes four hashes, so a
machine can walk all 1.5 billion row numbers and generate only its own participants' rows. The table
that is loaded stays cut by row, as real files are; only the checker uses the other cut.

## Trusting the judges

Before Shellcube could answer anything, the random queries were run on DuckDB against an ordinary
PostgreSQL table: about 1,700 agreed and none differed. That needs DuckDB's `integer_division` and
PostgreSQL's order of NULLs, a macro for `width_bucket`, and anchored regular expressions. Forms where
the two may rightly differ, such as ties in `mode`, are judged by PostgreSQL alone. ClickHouse's
versions of the workload were compared with DuckDB's once too. That caught `min(...) FILTER`, which
gives it 1970 where SQL gives NULL, so those statements have their own text.
Its `quantileExact` still picks the neighbouring rank now and then, for the same work.

## The sections

| `--sections` | Measures |
|---|---|
| `unrepeated` | 250 clients who never pause or repeat a statement. The first `--statements` answers are checked |
| `mixed` | the same clients, repeating those statements |
| `cost` | CPU, while all clients run each of those once, and then four run 20 of each class. Shellcube repeats a class until it has used three seconds |
| `alone`, `one_client` | each class, with 250 clients or one |
| `sweep` | latency against load |
| `cache`, `avx2`, `cold` | the mix with the result cache on, with only AVX2, or straight after a restart |
| `nightly`, `growth` | the mix after 100 small batches, or on a tenth of the rows |
| `tight` | the mix with only `--tight-gib` of memory. It occupies the rest, so use an idle machine with no swap |
| `study` | the clients on cohort studies |

Shellcube first runs other statements for `--warm-up` seconds, and then `shellcube optimize`, unless `--no-learning` is given.
Each peer runs as many statements at once as it has cores.
DuckDB's table is sorted by year, region and drug, and ClickHouse's by date. ClickHouse is queried uncompressed, which is quickest, but its size is with its default, LZ4.

## The data

The table has 380 columns: a participant, 8 measures, and 140 correlated dimensions of up to three levels and 50,000 leaves. Of those, 76 are mostly NULL, and 47 never change for a participant.
One region and one compound each hold 35% of the rows, and other members follow Zipf's law. The history runs from 2016 to 2026, with 30 visits for each participant on average. Of a night's rows, 15% are up to a year late.

That is the `ordered` shape, whose schema lists the most popular dimensions first. `--shape shuffled` has no such order, and other sizes, skews and shares of NULLs.

## The classes

Dimensions have Zipf popularity, and members are chosen in proportion to their rows. These are the classes of `hard`:

| Class | Share | A session |
|---|---|---|
| `dashboard` | 36% | one of 40 pages: 4 to 8 tiles under a period and changing filters |
| `drill_down` | 30% | descends one to three hierarchies |
| `cohort` | 12% | participants with any of 20 to 800 codes |
| `across_visits` | 8% | participants who meet up to three criteria: ever, often, before, never |
| `ad_hoc` | 10% | up to seven filters and three keys, or expressions, statistics and windows |
| `wide_groups` | 1.5% | 4 to 9 keys, and every group |
| `wide_top` | 1.5% | the top 100 to 10,000 by count, over 6 to 8 keys |
| `hierarchy_top` | 1% | the top 10 to 100 of 14,000 leaves or more |
| `last_week` | | one or two keys over the last seven days |

**`day`** is `hard` with one statement in a hundred from studies, in equal shares:

| Class | A statement |
|---|---|
| `own_function` | aggregates an analyst's PL/pgSQL function of two measures |
| `id_list` | lists 2,000 to 200,000 participants |
| `saved_cohort` | saves a cohort with index dates, and asks about its later visits |
| `person_averages` | subtracts two averages for each participant |
| `matching` | matches two controls to each case, by sex and year of birth |
| `stratified_sample` | takes the dearest tenth of each sex and year of birth, and breaks down all their visits |
| `small_cells` | counts the small cells of a breakdown by day and three more levels, over the last 7 to 30 days |
| `two_ranks` | ranks the last 3 to 7 days' visits within two unrelated partitions |

`saved_cohort` and the next three start from about one fact in 10,000. **`mixed`** is kinder: its sessions repeat, and none has over three keys.

## The lab

`tail lab` runs the main job on one machine. Each of 24 nodes has a network namespace, a link of 1 Gbit/s and a core. Each gateway's link has 10 Mbit/s for each node, as 400 nodes would have behind 4 Gbit/s.
Nodes share cores if there are too few, and slowing one then slows its neighbours. The lab can't show the fan-out of 400 nodes, a network's delay, or a lack of memory.

On many hosts or in the lab, no machine needs the whole table: each host answers for its own participants, and the conductor merges that.
So statements with many groups aren't checked. `results.json` has each member's metrics and threads' CPU time, every five seconds.
