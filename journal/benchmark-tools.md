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
