# Files that loaded as other facts

Eighteen kinds of file gave wrong facts or a wrong schema in 0.2.0 with exit status 0. They are the cases of
`tests/cluster/test_misread_files.py`. This revises "What is ambiguous" in
[reading-files.md](reading-files.md).

## Doubts belong to distinct values

Checks of the first 2 MiB, as for `\N`, miss what comes later, and checks of every row would cost what the reader has
saved. But a reader already handles each distinct value once. So it attaches a doubt to the value, and `load`, `infer`
and `withdraw` refuse a row that uses it. That one mechanism covers a bare `NA`, a folder named `NULL`, possible
escapes, Spark's old calendar, and quotes that swallow rows. The last needs no look at the rows: a value in column c of
w has swallowed some exactly if its first line has w - 1 - c delimiters, its last c, and the others w - 1.

| Choice | Not taken | Why |
|---|---|---|
| A mark among numbers is NULL | refusing it, as before | it can be nothing else, and an inferred schema then loads its own file |
| A bare `NA` in text is refused | NULL where the file's numbers have it too | Namibia beside a missing weight would be lost silently |
| `None` and `-` in text stay labels | refusing them | they are as often meant, as in a severity of None |
| Table formats are refused | reading Delta's log | deletion vectors make even the live files wrong, and each format would need a reader |
| A long header ends in a hash | a mapping in the schema | no stored format changes, and two headers with one start stay apart |

My first rule for codes took a word such as "version" or "cd" anywhere in a name, and at the end of any word. Reading
the list again showed that it would make text of `extraversion` and `cd4`. Now only the last word counts, and where the
name says nothing, `2.1` beside `2.10` is a question to the user. Writing a sample again in 76 ways showed two more
silent cases in `infer`, `$1250.50` as text and day numbers as integers, and each now gets a note.

Rules about words are in English, with a few other languages' words for "total". A sentinel such as -999 can't be told
from a value, and needs `--null`. Nor can a total with no word in it be told from a fact whose levels are NULL, unless
the table has an entity.

## Sentinels and totals, after all

The last paragraph was too quick. Neither can be told from one value, but both show in a whole file, so they are judged once every row is read.
A verdict for each piece would have refused a clean file whenever a short last piece lacked the neighbours.

| Choice | Not taken | Why |
|---|---|---|
| A run of nines is doubted only if it is far from every other value | doubting each -999 | balances and platelet counts have real ones |
| A lone 999 or -99 gets a note | refusing it | in a few rows it is as likely real |
| The candidate for a total is a measure's largest value | the first and last rows | `ROLLUP` puts it anywhere, and pieces are read in any order |
| 1, 2, 3 with a NULL level gets a note | refusing it | it is what anybody's first small file holds |
| Among commas, backslashes are doubted unless a quote or another backslash shows that they are plain | always, as among tabs | `C:\new` beside `C:\data` is an ordinary CSV file |

The thresholds are reasoned, and were not fitted to any collection of real files. A sample written again in 78 ways showed no silent misreading by `load` or `infer`.

## One large row group

Each piece read its columns' whole chunks. Arrow's page reader skips a page by reading it, so a buffered stream would
not have helped, and a mapped file would turn a truncation into a signal. Instead the pieces share an index of page
headers, the dictionary, and pages that span pieces. Only that was built.

Medians of five `--dry-run`s, taken alternately on 8 cores of a Zen 5 machine at a load of 35 to 70. Reads include one
pass for the batch's identity.

| File | CPU seconds, 0.2.0 | Now | MB read, 0.2.0 | Now |
|---|---|---|---|---|
| 8 million rows in one group, from pyarrow (58 MB) | 2.29 | 1.04 | 3,640 | 116 |
| The same from DuckDB (42 MB) | 10.38 | 2.92 | 2,509 | 82 |
| The same in groups of 100,000 rows | 0.94 | 0.92 | 158 | 158 |
| 2 million rows of 380 columns, Parquet | 3.13 | 3.19 | 776 | 801 |
| 300,000 such rows, CSV | 3.17 | 3.15 | 1,152 | 1,152 |
| 3 million rows of CSV with distinct text ids | 4.09 | 4.19 | 156 | 156 |

The last four rows include all the new checks. A page of millions of rows is decompressed once, but each piece still
decodes it from its start.
