# Timestamps as measures

Until 0.3.1 a time was a text label. It filled the dictionary, compared as text, and had no arithmetic. It is now a measure of 64 bits, stored
exactly as PostgreSQL holds it, so runs, scans, `min` and `max` needed no change.

## Zones

| Option | Outcome |
|---|---|
| Nodes read the zone database | Not built. A node and a gateway with different versions would give different days |
| PostgreSQL evaluates each different time | What any unknown expression gets. It is refused past 2 million inputs, and times seldom repeat |
| The gateway sends the zone's changes as a table | Chosen. One operator searches it. PostgreSQL is asked for the offset at each time at which its answer can change, so skipped and repeated times follow its rule without a copy of that rule |

Every table that covers all years is over 1,000 entries, for each use and each node, and a guard for infinities adds two tests and a copy to each row. So a first try has neither: it covers 1970 to 2039, and anything else overflows.
The compiler already tries again after an overflow, and then pays for both. Past 2500 the nodes repeat the last 400 years, as PostgreSQL does.

`date_trunc('month', t)` was built from four copies of its argument, and each would have searched the table. It now has an operator, as does the remainder of a floor division. Neither was timed alone.

## Intervals

A difference is its microseconds, in a form of its own, since PostgreSQL splits it into days and the rest in only one way. Sums add those two parts apart, as PostgreSQL does: `1 day 32:00:00` is not printed as `2 days 08:00:00`.
An infinite numeric has no scaled form, so `extract(year ...)` of a column with infinities is a look-up in the list of all years. Its `epoch` is left to PostgreSQL.

## Loading

PostgreSQL drops an offset that is given to a `timestamp`, reads a `timestamptz` with none in the session's zone, and picks one reading of a repeated hour. Each can shift a day in silence, so `load` refuses all three. The zone is in
the schema, and not an option, so that every night's load has the same.

CSV's reader looks each field up, to convert it once. For times that was 60% of the load. It now stops after 2,048 different ones in a piece.

## Figures

CPU time, three runs each in turns, on three cores of a machine at a load of about 150. There are 5 million new facts with three times each, on three nodes with the result cache off. DuckDB has three threads. The session's zone is Europe/Berlin.

| Statement | Here, ms | DuckDB, ms |
|---|---|---|
| Count in a range of instants | 13, 29, 8 | 22, 16, 18 |
| `min` and `max` by site | 20, 38, 12 | 123, 122, 108 |
| By `date_trunc('month')` of a `timestamp` | 58, 65, 70 | 272, 289, 307 |
| By its date | 18, 20, 19 | 41, 42, 40 |
| By its hour | 15, 14, 13 | 53, 63, 69 |
| By the month of a `timestamptz`, as a date | 116, 124, 128 | 4,437, 4,268, 4,460 |
| By its date | 47, 40, 53 | 1,676, 1,765, 1,753 |
| By its weekday and hour | 96, 80, 88 | 2,725, 2,608, 2,779 |
| `b - a > interval '3 days'` | 18, 40, 21 | 16,668, 18,237, 18,922 |
| `b > a + interval '1 day'` | 87, 93, 87 | 3,327, 3,417, 2,984 |
| `avg(b - a)` by site | 33, 34, 33 | 19,517, 17,907, 17,947 |

The first eight answers equal DuckDB's. The last three differ from its own slightly, and on another such table their expressions equalled an ordinary PostgreSQL table's.

| Reading, by `--dry-run` | Before the short cuts, s | After | DuckDB, into a table in memory |
|---|---|---|---|
| 2 million rows of CSV | 3.18, 3.51, 3.13 | 1.92, 1.49, 1.85 | 0.95, 0.89, 1.21 |
| 5 million of Parquet | 1.05, 1.15, 1.11 | 1.04, 1.02, 0.93 | 0.68, 0.58, 0.68 |

So reading times is still slower than DuckDB's: each value goes through the same conversion, one at a time, as a distinct label does.

## Not done

`RANGE` frames over timestamps, `percentile_cont` of intervals, and their sums in windows or for each participant stay in PostgreSQL. A test of `t::date` isn't turned into a range of `t`.
