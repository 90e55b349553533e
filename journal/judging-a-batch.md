# One verdict for a batch, and formats in the schema

Twelve kinds of input were misread or wrongly refused by 0.3.1. This revises [misread-files.md](misread-files.md). The tests are
`test_whole_batch.py`, `test_misread_times.py`, `test_stray_rows_and_files.py` and the last two of `test_infer.py`.

| How it showed | Cause |
|---|---|
| With `--part`, `12.000` loaded as 12 beside `1,50`; one Parquet column took both date orders | Each part judged its own files, and nothing judged date orders |
| `27.02.1960` made `3/5/2024 12:00:00 AM` the 3rd of May | Any column's proof counted for every other |
| A padded, withdrawn id came back under `--trim` | Only the CSV reader saw the option |
| A repeat with a corrected `--date-order` or folder kept the wrong values | A batch was known by its bytes alone |
| Midnight fell in the month before; Berlin's 31 January became the 30th; a gap became 1677; Polars' folders were refused | Timestamps were rendered and compared as text with no zone, and with no time at midnight |
| `1001-01-001` became a date; dashes became a participant; a failed job's files counted; a row id filled a level | No rule for them |

## Who judges

Each part sends what it has seen in its report, and part 1 merges that and gives each part a verdict.

| Option | Outcome |
|---|---|
| Each part judges, and part 1 again | Not built. A part alone refuses a real -999 whose neighbours are in another part |
| Part 1 judges, and fails for all | Not built. One bad file of 400 would make every part feed again, and an existing test has a refused part run again alone |
| Part 1 judges, refuses the parts at fault, and waits for them | Chosen. The cost is that a sentinel is reported only once every part is in |

## Where guesses go

`infer` writes each column's date order or decimal mark under `[formats]`, and `load` uses it where a file proves nothing. A night's file of one
date, such as `05/01/2027`, never proves anything.

| Option | Outcome |
|---|---|
| A format overrules the file | Not built. A table inferred from a German export would refuse a plain one |
| A format settles only what is ambiguous, and not in a file that departs from another column's | Chosen |
| `load` never asks other columns | Not built. 0.3.1's manual promises it, and columns that one program wrote do agree |
| Other columns count only for dates of the same separator, padding and time, with a note | Chosen, and [later removed](bugs/another-column-settled-a-mark.md) |

## Identity

A batch keeps 32 bits for each part's options, or for all if they agree. The words themselves would make a better message, but `--label` can hold
a participant's id, which the state must not keep. They stay out of the fingerprint, by which restores and 0.2.0's batches are matched. A batch with no
digest is an earlier release's, and any options repeat it, with a note.

## Timestamps, until they have a type

[They now have one](timestamps.md).
They are read in the zone that Arrow or pandas recorded, which gives the days and labels of the same frame's CSV. UTC with an offset would sort by instant, but
`::date` of that text is the wrong day. In the hour that a clock repeats, local labels sort by the clock. Refusing them in text altogether would have stopped
tables that load today. `TimeOf` and `CellType::zone` hold what `timestamp` and `timestamptz` measures will need.

## Cost

CPU seconds of three `--dry-run`s of each release, taken in turns on four cores of a busy machine. The file has 2 million new rows: an id, a skewed label, a date,
a timestamp as text and two measures. The changes were timed only together.

| File | 0.3.1 | Now |
|---|---|---|
| CSV | 3.75, 3.88, 3.66 | 3.80, 3.85, 3.59 |
| Parquet | 4.15, 4.32, 3.56 | 3.12, 2.84, 2.83 |

A sample written again in 75 ways showed no silent misreading by `load`.

## What is still a guess

The thresholds are reasoned, and were fitted to no collection of files.

| Was open | Now | Not taken |
|---|---|---|
| A first id with no digit was refused as a second header, so `other,a` couldn't load | An odd id needs a second sign: it is a word such as "Participant", or another cell asks a question or names its column, and the last row's doesn't | Dropping the rule, which lets surveys' second headers load |
| `(2 rows),,` and `EOF,,` loaded, as did a header past a Parquet file's first piece | Refused. A Parquet file that is all text goes through CSV's search, and its own entry point is gone | Refusing any last row with only an id, which is a fact that is all NULL |
| `a (1).csv` and `a.csv.TMP` loaded | The first is refused only beside `a.csv`, and neither if it is an argument | Refusing by the name alone: browsers number different downloads so |
| -1 loaded, and `--null -1` took it from every column | `[nulls]` in the schema, for one column. `infer` points out a few whole negatives below values of 4 or more | `infer` listing them itself: a wrong guess would lose real values in silence |
| One instant had a label for each zone, and another from a folder | `infer` makes times measures. A text level refuses Parquet's instants until it has a zone, and then writes every spelling in that | UTC for all, whose `::date` is the wrong day |
| A text id of each row filled its level | `infer` puts it under `skip`, if it is named like an id and participants have several | Skipping any text that never repeats, which would drop names and notes |

Nothing in a file tells these from facts, so they are limits, which the manual states: an undeclared sentinel such as -1, a subtotal with no word and no grand total,
a header or footer of free text, a failed job's files that have no mark, and two spellings of a time in a text level that has no zone.

## The defaults, gone through again

After 0.4.0, each default that changes or skips a value was asked whether a user could mean something else by it.

| Default | Verdict |
|---|---|
| Another column settles a format; a column's values overrule its format | Removed |
| `1.234` has a decimal point outside semicolons | Removed for [ids and keys](bugs/grouped-id-withdrew-another.md). Doubted too for `1.250` beside `850`, which no program writes for fractions. Kept elsewhere, since `%.3f` writes it. So a German sheet of tabs that shows no such sign [still needs a format](bugs/grouping-point-with-no-sign.md) |
| `-1`, `0`, a rare 999 and 1900-01-01 load | No bug. Each is a valid fact, and loads as it is written |
| Averages, bare subtotals and free text load as facts | Kept. They are rows that fit the table, and each further guess refuses real facts |
| A failed job's unmarked files load | Kept. Those that equal its repeat's are refused by their bytes, and the others look just like an appending job's |
| A quoted empty string is NULL | Kept. Writers that quote every field write NULL so. PostgreSQL means an empty string, which only Parquet can bring |
| `-`, `?` and `None` among numbers are NULL, with a note | Kept, since no number is written so, but for [a padded dash](bugs/accounting-zero-read-as-null.md) |
| A total needs to match its sum only to nine digits | Kept, though it can refuse a huge real value. A tighter test would load totals that were summed before rounding |
| `N/A` and padded text are labels; two spellings of a time are two labels in text | No bug. Text is kept as written, and a zone makes such a level one of times |
| `_*` and `.*` files are skipped, each with a note | Kept. Spark, Hive and pyarrow skip them too |
