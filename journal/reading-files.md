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
