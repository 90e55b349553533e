# Which lines of a CSV file are rows?

Two reports had the wrong number of facts, with exit 0. Six rows loaded as two, since a short row stood between two ditto marks.
And a file in cBioPortal's layout loaded 34 facts for 30 rows, since `infer` took the first of four `#` lines for the header.

## Stray quotes

RFC 4180 allows the reading that loses rows, so the question is when to ask the user. The old test wanted every line of the quoted value to complete a row.

| Rule | Hidden rows that it misses | Prose that it refuses |
|---|---|---|
| Every line is whole | any with one ragged row | two lines with just the right commas |
| The first and last lines are whole | those whose first or last row is ragged | also three-line addresses, in a narrow table |
| Any line is whole | those that are all ragged | nearly every value in a last column |
| Any later line is whole, and parses as the table's types | all under `infer`, or with text ids | little |
| **The same, by the shape of the file's own first values** | those that are all ragged, unless the quotes stand alone | little |

These were compared by reasoning and on the cases of `test_comments_and_quotes.py`, and not on a corpus. A column *has codes* if its first 64 values each have a digit and no space.
A line that has codes there is a row. Where no column has codes, two whole lines are enough. The old rule stays, so nothing that was refused now loads.

## Comments

`#` begins comments, but also headers (`#CHROM`, NumPy's `# a,b`), order numbers (`#1001`) and spreadsheets' errors (`#N/A`).

- **Skipping every such line** loses those facts, so it is only an option, `--comments`.
- **Refusing every such line** is safe, but would refuse VCF-like files and lists with remarks, which have one reading.
- **Chosen:** above the header they are comments, however many. One is the header if it has more of the table's names than any other line or, for `infer`, if it alone is as wide as the data under it.
  Below the header, only a sentence that is too short for a row is skipped. Any other such line is refused, unless every row has the mark.

Comments are cut out of a piece before it is parsed, and only in a file whose first 2 MiB have one, or with `--comments`. So other files pay nothing, and a note can be given as the file is opened.
The price is that a large file whose only comment is its last line needs the option.

Dry runs of 8 million rows (306 MB, one column quoted), in turns on a crowded machine, took 7.02, 6.89, 6.94 and 6.90 CPU seconds with 0.4.1, and 6.92, 7.00, 6.95 and 7.18 after.
The means differ by 1%, which is less than the runs do.

## Not done: dropping the doubts between columns

A review proposed to store a format for each column at `create`, and delete about 550 lines that let one column cast doubt on another.
Tables that exist have no formats, and for them those lines are all that keeps `1.234` from loading as a fraction beside a column of `70,5`. So they stay.
The reference no longer lists them, since each refusal shows the two values and names the option.
