# First rows, subqueries and long numerics across participants

0.3.1 refused `DISTINCT ON (site)`, `row_number() ... <= 5`, `cost > (SELECT avg(cost) ... same clinic)` and `avg(cost - expected)` at 15 million facts, though each
answer is small. The aim was to answer them with no new executor. [Another entry](look-up-tables.md#numbers) says how the times were taken.

## Choices

| Form | Chosen | Not chosen, and not built |
|---|---|---|
| First rows of each group | Probes find each group's last needed value, and PostgreSQL ranks the few rows up to it. The first probe takes the best value in each of 2n buckets, so its size doesn't depend on the data | A heap for each group as an aggregate's state would take one scan in place of three, but every merge and cube path would have to know it |
| First groups of each group | The backend drops groups before it makes tuples: from over 4 s to 0.5 s for 2.7 million, in single runs | Cutting on the nodes needs an exchange by partition |
| A correlated subquery | A grouped table that is looked up. The value for no rows is the subquery itself under `WHERE false` | A table of each aggregate's empty value |
| Sums of long numerics | Multiplied out into sums of 64-bit pieces, which is exact because PostgreSQL's `+`, `-` and `*` are | Wider values on the nodes |
| A z-score against a constant | Two exact tests, a part in 10^15 either side of it. If they are the same look-up, PostgreSQL's rounding can't matter | Multiplying across, which ignores that rounding |

## Numbers

CPU ms at 12 million facts, the least and most of three runs.

| Question | Ours | DuckDB |
|---|---|---|
| Above the clinic's mean | 52 to 93 | 669 to 756 |
| Five of each clinic | 282 to 333 | 6,398 to 6,749 |
| First of each site | 316 to 335 | 1,150 to 1,191 |
| Top people of each year | 896 to 965 | 3,118 to 3,360 |
| `avg(cost - expected)` | 366 to 395 | 2,109 to 2,152 |
| Difference of each person's averages | 139 to 161 | 1,642 to 1,783 |
| z-scores | 140 to 169 | 826 to 855 |
| Cost for a person-year | 1,830 to 2,058 | 1,778 to 1,865 |
| Median of a ratio | 2,208 to 2,426 | 1,547 to 1,678 |
| **Skewness** | 2,731 to 3,120 | 713 to 785 |
| **Age from days** | 979 to 1,074 | 240 to 293 |
| **Squares and cubes** | 6,101 to 6,956 | 937 to 959 |
| **Deviation of a ratio** | 3,271 to 3,655 | 332 to 403 |
| **`exp(avg(ln(cost)))`** | 6,658 to 7,848 | 546 to 559 |

The five in bold miss the aim of twice DuckDB, which computes them in doubles. For powers and logarithms PostgreSQL evaluates 500,000 different costs.
Searching a long look-up for a chunk's rows in step took the logarithm's nodes from 6.9 s to 2.0. Sorting the probe once, and splitting numerics by their
printed digits, took its backend from 4.2 s to 2.3. Those are single runs, and the later one in the table was slower, so the machine's noise is large.

At 100 million facts, on three nodes of 2 GiB, 45 of the 46 questions were answered, in at most 11 s. Those answers were not checked. The top people of each year
were refused: a sum was guessed to have 200 values, so its ties seemed too many to cut. A computed key is now taken not to tie, and that question takes 8 s.

Squares, cubes and fourth powers were later moved to the nodes, which took that question to 376 to 561 ms, against DuckDB's 549 to 681. PostgreSQL rounds a power to a scale that depends on
the base's size, so the compiler asks it where that scale changes. Indexing a dense look-up without branches took skewness to 4.1 times DuckDB. The logarithm is still 12 to 16 times,
the deviation of a ratio 7 to 9, and age from days 3.

## Left

- Each piece of a quotient is computed again by every aggregate that reads it, about 19 times for a deviation. A scan should evaluate a shared expression once.
- `avg(cost / expected)` and `avg(power(cost - expected, 2))` are still refused past 2 million different inputs. They need an operator that evaluates a numeric expression
  in 256 bits, with PostgreSQL's rules for scale. A numeric logarithm can be proved equal only by following PostgreSQL's own algorithm.
- A limited rank beside another kind of window function is not cut, and `LATERAL (... LIMIT 3)` still takes requests for each outer row.
- A sum of a long look-up sorts its values for nothing, which is about a third of skewness's time in the backend.
