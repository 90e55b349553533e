# Wrong answers of earlier releases

These are mended, but whatever was made from such an answer is still wrong. [The changelog](../../CHANGELOG.md) has the checks of stored facts.

## Answers of 0.4.0

These bugs were seen in 0.4.0. Unless a row says so, earlier releases were not tried. Tables, shares and extracts that were made from a wrong answer must be made again.

| Statement or page | What was wrong |
|---|---|
| A join of two fact tables of different families. Any join of two after a load with a node down, or during `node remove` | A filter could pass other members' rows. **So could a row policy** |
| Any statement while a node was short of memory and reading its disks | A slice could be counted twice. This was shown only in a unit test |
| A cohort from an own table of over 1 MiB that depends on the time zone, a format or text search (0.3.1 too) | Another session's result was used |
| Facts with a `LEFT JOIN` to a look-up, joined again to the facts on the participant, under `DISTINCT`, `count(DISTINCT)`, `min` or `max` | The look-up used the other visit's key (since 0.2.0 with your own table) |
| A self-join on the participant that reads both sides, under `DISTINCT`, `DISTINCT ON`, `GROUP BY`, `count(DISTINCT)`, `min`, `max` or a rank that must be 1, such as "the next visit after each admission" | One side's keys were dropped, or a subquery read the other side's visit (since 0.3.0) |
| A `UNION` of participants whose first branch has a `FULL JOIN` | Ids that were only in a later branch became NULL (since 0.3.0) |
| `DISTINCT` or `GROUP BY` on a subquery that is correlated to a list with several rows for a participant | Too few rows (since 0.3.0) |
| A join on `coalesce` of two ids, or a `LATERAL` subquery that is correlated to two tables, where nothing else equates those ids | Pairs of different participants were lost (since 0.3.0) |
| A window across participants inside a `LATERAL` subquery | It covered other rows (since 0.3.0) |
| A join on a text key, or an `ntile` across participants, whose `EXPLAIN` shows several `Exchange` steps (from 100,000 rows) | The join lost rows, or the tiles were unequal |
| A `DISTINCT` aggregate or `mode()` after a percentile, beside a count of participants, once a cuboid of people was learned | It lost its values, and gave 0 or NULL |
| Your own function of a participant's `max`, `min` or `lag` of `CASE WHEN ... THEN level END`, after a removal | It could give NULL. `LIKE` on one crashed the gateway |
| Two calls of `random()` beside an `array_agg` whose size or elements are read | Both gave the same number |
| With ties in a window's order: two `first_value` calls whose windows are spelt differently | They read different rows (since 0.2.0) |
| With such ties: a `ROWS` frame beside `row_number() = 1` | The first row had a total of several (since 0.3.0) |
| Several totals in one `LATERAL` subquery, over a `DISTINCT ON` with ties, correlated by another key than the participant | They came from different rows |
| A `LIMIT`, `DISTINCT ON`, window or look-up that relies on a sorted view's or subquery's order, without repeating all of it | It could take other rows (some forms earlier too) |
| An `EXISTS` on the participant that compares its `timestamp` with an outer `timestamptz` | It could miss a time that the session's zone skips |
| An extract, or an answer of over 2 million values, with a window or join on a computed key and an infinite time or other overflow | Some rows were repeated, and others lost |
| An `export` of a numeric with no declared scale, of a record's field, or from a view of a widened numeric | It was rounded, or garbled past the old precision |
| A function that returns a table's rows, after a drop and an addition, or a shared view's, after it was shared again, or a view of one after a widening | Columns had each other's names, or were cut to 32 bits |
| A view of a column that was widened | Its arithmetic could change. Drop it, and create it again from its first text |
| Whole rows in a cursor, a variable or a function's result, during a widening. A dropped column of such a row | Values were garbled, or read as NULL |
| A shared view, if a column was renamed while it was being shared, or before its table was created again | It could read another column. Share it again |
| A prepared statement in a transaction, or any on a gateway that was behind, just after a name passed to another column or a cohort was shared again | It read the old one |
| A cursor on facts and your own partitioned table, if a partition was attached or moved before its first `FETCH` | It could read the later partitions |
| In the explorer, a step with a second fact within 0 days | One fact could count as both. **Edit and replace such saved cohorts** |
| In the explorer, the change on the year with time on both axes, a range of ordered bands, or a guest's changes in a cohort | Other cells or members were used |
| In the explorer, a download of numerics with over 15 digits, a change across an absent period, or a link whose column's name was reused | Values were rounded, or another period or column was used |
| In the explorer, a guest's top rows, or a change with another dimension on the periods' axis | Other rows were kept or compared |
| In the explorer, figures that were read during a gateway's restart, or just after a cohort's column was renamed | They could use another time zone or cohort, or everyone |
| In the explorer, a range of days in a zone that repeats midnight, or a change between single days that lie weeks apart | An hour went to the day before, or the days were taken for weeks |
| In the explorer, a download of labels with control characters or U+FFFD | Those characters were dropped |

## Bugs of 0.2.0

These were mended in 0.3.0.

Answers and data:

- Starts in an unlucky order, with some disks empty or old, could undo an acknowledged batch or serve an older epoch.
  Empty disks never vote, and with more than two nodes' damage the cluster waits.
- Two histories could share an epoch, a cached answer and a healthy status. A member that returns with another history
  stops all answers until an operator chooses.
- A controller that was paused while the catalog went back to old disks could delete every copy of a batch that was loaded meanwhile.
- Wrong answers to SQL: an outer query's column taken for a subquery's own, or not NULL in subtotals; an aggregate's `ORDER BY`
  dropped; equal values that differ, such as intervals, merged; a stored `WITH` query or a volatile subquery run another number of
  times; a domain's check skipped; arithmetic on infinite dates; a participant's `avg` of only -0; an overflow missed inside a `sum`; a joined key that fails taken for NULL.
- False errors: from participants that a filter excludes, from a `CASE` arm or subquery that no fact reaches, and XX000 from `DELETE`,
  `UPDATE`, `MERGE`, `FOR UPDATE`, or grouping sets above a cohort.
- Some files loaded as other facts. They now load rightly, or are refused with the option that settles them: table formats
  such as Delta Lake, quotes that swallow rows, PostgreSQL's text format, totals, sentinels such as -999, repeated headers, Spark's legacy
  calendar, pandas' range index, partitions named `x=a.md`, and a last letter in Windows-1258.
- `infer` keeps codes as text, reads `1e+05`, `2001.0` and `19700101` for what they are, refuses a file with no header, and
  handles files of only numbers and headers over 63 bytes.

Withdrawals and rights:

- `restore` could bring back withdrawn people and revoked rights. It applies every later withdrawal, retraction,
  revocation and user removal in the folder before any query sees the tables, and refuses if it can't read them.
- A grant could open a dropped or a later table of the same name.
- `revoke`, `drop` and `user remove` hold for the next statement or fetch on every gateway, whatever transactions are
  open, and on a gateway that is cut off. If they can't, they fail.
- A change of users made while under three nodes were up is copied to them when they return.
- The audit line of a `BEGIN ATOMIC` or `RETURN` body has the statement that called it, and the columns read.
