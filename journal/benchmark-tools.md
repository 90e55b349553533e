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
