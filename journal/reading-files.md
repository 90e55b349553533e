# Reading files

Figures are from the generator's 380 columns on a 32-core Zen 5 machine that was busy with other
work (load average 25 to 110). So they are CPU times, which that disturbs less than wall times.

## Codes, not values

Ten million rows are 3.7 billion level values. The whole load has about 160 CPU-seconds, so even one
hash look-up a value would spend it all. Everything in the reader follows from doing per-row work
only on small integers: a Parquet chunk's dictionary indices are kept as they are, a dimension's
paths are found by a table indexed by (parent, code), and only the entries that some row uses are
checked, converted or numbered. That last part is also a matter of correctness, since a data frame's
unused categories must neither refuse a batch nor enter the dictionary.

| Reader, `--dry-run` of 10 million rows | User CPU |
|---|---|
| Parquet's `ColumnReader` with `ReadBatchWithDictionary` (`experiments/parquet-column-reader`) | 18.8 to 21.6 s |
| Pages decoded here, with NULLs kept as a bitmap and spread by `Expand` | 11.7 to 13.2 s |
| Also gathers in the path table, and top levels used as their own members | 10.8 s (under `perf`) |

I expected strings to dominate the first version. They were about 5%. The cost was NULLs:
`ColumnReader` widens one bit a row to 16, checks their range, and leaves the caller to spread the
values. Decoding pages directly also removed a wart. A writer may abandon its dictionary in
mid-chunk, `ColumnReader` doesn't say when, and the first version had to spy on its page reader.
Arrow still decompresses and decodes every value; only the definition levels are read here.

A piece is a range of rows of one row group, read column by column with nothing shared. pyarrow's
default row group has a million rows, so whole groups would leave most cores idle on a file of a few
million, and hold 600 MB each. The price is that each piece reads the chunk's bytes and its dictionary
again.

## Idle cores

On a quiet machine staging took 2.1 s for about 1 s of work on each core. Samples by the tenth of a
second showed what a flat profile had hidden: for 0.6 s one thread was unmapping the others' 3.7 GB as
they ended, while the loader waited to join them. Now it starts the build without waiting.

## CSV

| 1 million rows, 1.9 GB, all text quoted | User CPU | Of which one thread must do |
|---|---|---|
| Arrow's chunker; columns read from one parsed 32 MiB block | 24.0 s | 3.3 s of lexing |
| Rows cut by quote parity; 256 KiB windows turned into columns in cache | 13.8 s | 0.2 s of scanning |

Counting quotes is wrong for a file with `5" needle` in an unquoted field, which Arrow accepts. But
the same pass can prove that every opening quote follows a delimiter, a line break or its twin, and
then parity is exactly the lexer's state. Blocks that fail the proof go to Arrow's chunker.

Arrow's final parse accepts a quote that never closes, and takes the rest of the file as one value.
In a last text column that would lose rows silently, so the last block gets a line break and an
ordinary parse, and anything left over is an error.

## What is ambiguous

- `""` is NULL, like an empty field. PostgreSQL would read an empty string, but writers that quote
  everything write NULL so, and the two files must give the same facts.
- Spaces around text are kept, with a warning. Trimming would be kinder to typed files, but would
  make answers differ from any other engine's on the same file.
- A row of only delimiters is blank where there is an entity, since it can't be a fact. Without one
  it can, and dropping it would make `count(*)` wrong.
- Day and month, or `1,234`, are settled by the file's first 2 MiB, never value by value. Otherwise
  `13/01` and `01/13` would both pass in one column.

## Inference

A parent is a column that the child's value predicts. Two traps showed before any test. Rows of one
participant agree on everything constant for them, so in a sample a postcode "determines" sex: only
pairs of rows from different participants count. And "10 mg" under many compounds determines nothing,
so a column's left neighbour is also accepted on weaker signs. With both, all 140 of the generator's
dimensions come out exactly from a million rows, in 1.9 s. The thresholds were set before that run,
but the weaker signs were chosen knowing the generator's style of columns, so other data will fare worse.

## A second look at CSV

CSV costs ten times as much a row as Parquet, which is the widest gap in loading. A `--dry-run` of 500,000
rows (950 MB) on four cores, at a load of about 30, alternately:

| Fields become columns by | CPU seconds |
|---|---|
| appending each one that isn't empty | 7.5, 7.9 |
| listing those without a branch, then copying; columns reserved after the first window | 6.0, 6.9 |

Hashing each field while its window is in cache, with no copy at all, looked better and was slower: on
the first pieces it took 1.5 and 2.2 s of user time against 1.2. Each window visits 380 hash tables, and
they don't stay in cache between visits. Arrow's parser is now a quarter of the whole, so a tokenizer
of our own could gain no more than that.

## A third look at CSV

That last guess was wrong about the whole, since a tokenizer of our own also removes the copy. Separators are
found by vector masks, and only fields that aren't empty are listed. Each is looked up as it is written, quotes
and all, in a table that holds its first 24 bytes, so quotes, spaces and words for NULL are dealt with once
for each distinct field. Whatever the masks can't vouch for still goes to Arrow, and a property test holds the
two to the same result. A plain file's blocks are read by all the threads, and only finding the last whole row is
serial.

A `--dry-run` of a million rows (1.9 GB), one run each, on a machine at a load of 38 to 75:

| | User seconds, on 24 cores | User and system, on 3 |
|---|---|---|
| Arrow's parser, and columns of copied text | 11.1, 11.2 | 7.6 + 0.7 |
| Fields looked up in the order of the text | 9.4 | |
| A row's slots asked for first, and small tables kept sparse | 6.7, 7.7 | 4.4 + 0.7 |
| The same, with the tables in huge pages | 6.7 | 4.3 + 1.2 |
| The same rows from Parquet | | 0.8 + 0.3 |

I had estimated 2 ns a look-up, and the first try took about 30: the 380 tables miss the cache, as they did before.
Prefetching a row at a time is what made it pay. Huge pages gained nothing, and on 24 cores cost 3 s of clearing.

So CSV now costs under five times what Parquet does, for ten times the bytes. Look-ups are still 37%, at 175 a
row. It stopped there because the peers are far behind. Loading that file into a table took DuckDB 107 CPU seconds,
and ClickHouse, given the benchmark's column types, also 107. Our whole load, with three copies
and the cubes, took 18 on AVX2. Each is one run on the busy machine, and the peers were not tuned for CSV.

## Files from real tools

Thirty-five files of the same 60 rows were written by LibreOffice, R, pandas, DuckDB and `psql`, and loaded. Our own
test spellings had missed all of these:

| File | Was | Is |
|---|---|---|
| R's `write.table`, with `\"` in a value | loaded, with the quotes moved | refused |
| R's `NA` or `psql`'s `\N` in text | a label, unless a number was missing too | `NA` is NULL where all text has quotes; `\N` is refused |
| A list of text ids in Windows-1252 | those with accents matched nobody, with a note | refused, or read with `--encoding` |
| "Unicode text", and Windows-1252 | refused, with no option | read; the second with `--encoding` |
| pandas' and R's default row numbers | refused | ignored |
| DuckDB's partition folders | refused | read |

Windows-1252 isn't guessed, since nearly any bytes are valid in it, and a wrong guess would store wrong labels.

On the Star Schema table, `infer` found the customer, supplier, part and calendar hierarchies at once. It also made a
dimension of price and revenue, since one nearly settles the other, called the week of the year a measure, and missed
`lo_custkey`. Those were mended by rules about names, after seeing them, so that table is no longer a fair test.

## A kernel that was slow only on AVX2

`SHELLCUBE_SIMD` took effect when a run was first opened, so it had never applied to a loader. Once it did, a third of
the loader's time on Parquet was Highway's `Expand`, which AVX2 has no instruction for. The scans already had a
version with byte tables. With that, 10 million rows took the loader 17.8 s of user time against 23.9,
in one run each, at loads of 89 and 56.
