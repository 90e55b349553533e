# Getting SQL out of PostgreSQL's planner

Figures are from 1 million generated rows of 380 columns on three nodes. The 32-core machine had a
load of 90 to 130 throughout, so they are minima of several runs, and CPU time where that is said.

## The problem

Every grouped query, cohort and join against a code list must reach the nodes as one request.
Whatever the planner keeps for itself silently streams raw facts. And the backend's CPU is paid on
every query.

## Options

**The foreign-data callbacks** (`GetForeignUpperPaths`, `GetForeignJoinPaths`) are the usual way, and
an early experiment showed that they handle plain grouping. They come late, though. By then
`NOT IN` is a SubPlan, a CTE used twice is materialised, and a per-participant subquery has been
planned apart from its parent. Each of those needed a rewrite before planning anyway. Keys also
arrive with nulling bits that `setrefs.c` must match exactly.

**Rewriting the Query tree** in `planner_hook` sees all of these in one form. PostgreSQL 18 has already
replaced each grouping key by a Var of its `RTE_GROUP` entry, which is exactly "column n of the scan".
The cost is doing our own flattening of views and subqueries.

We chose the rewrite, and kept a plain Foreign Scan for what it declines. The request travels as a
function in FROM, so the planner turns its arguments into parameters, InitPlans and lateral
references with no code of ours. It never builds its arrays for 380 columns either:

| Planning time, four filters and two keys | Rewritten | Planned over the table (an aggregate that isn't pushed) |
|---|---|---|
| On the table | 18 µs | 48 µs |
| Under two `SELECT *` subqueries | 70 µs | 409 µs |

Columns of subqueries are translated only when they are read, which is why the second row stays low.
The whole backend takes 150 µs of CPU for the first query, over TLS and with the audit log, against
23 µs for `SELECT 1`. The second takes 567 µs, mostly in the parser, which we can't change. A result
row costs 0.22 µs with two integers, and 0.45 µs with a label, a count and a numeric.

Those figures repeat one statement with warm caches. On the mixed workload, with 12 clients competing
with the nodes and the rest of the machine, a statement cost 876 µs in the backend, 580 µs in the
coordinator and 2,973 µs on the nodes. The backend's profile is flat: PostgreSQL has 45% of it, the
kernel 26% and the extension 10%. Parsing is 21%, planning with the rewrite 9%, and the audit log 4%.

A statement sends a pin, a request and a release. Compiling against the last known version and sending
one message would save the pin's 7.5% and a little more, which is about 2% of the whole at this size
and less at any larger one. We left it, since it would put a second path under the promise that epochs
never go back.

## Cohorts are aggregates

`id IN (SELECT id ... WHERE c)` is `count(*) FILTER (WHERE c) > 0` over the entity's facts. So a
cohort is an ordinary `Aggref` nested in a filter, and the set operations are AND, OR and NOT.
PostgreSQL can already copy, fold and print such a tree, so there is no second expression language,
and EXPLAIN comes free.

## Joins

The textbook answer is to aggregate by the join key and join afterwards. But distinct counts don't
add, so that ships every (code, participant) pair, and they are half of the workload. Instead the
joined table becomes a look-up on the nodes. Repeated keys become weights, or further requests when
they fall in different groups.

That is exact only for some queries unless the keys are unique, and analysts don't declare primary
keys on temporary tables. The first version streamed a median by study arm for that reason. Now the
planner counts the table's distinct keys, marks the plan transient, and the executor checks again.

## What analysts really write

The tests had been written from the features. We wrote 261 statements the other way round, as people, dbplyr,
SQLAlchemy and BI tools spell the same questions, and tried hard to vary them. None gave a wrong answer, but 144
streamed more than 25 of the table's 3,000 facts, and 40 more sent most of their groups or participants to the gateway. On a
real table most of those are refusals. Four general changes took the first figure to 34, of which 6 are
drill-through that stops early on a larger table. They are in `tests/cluster/shapes`.

**Repeats often don't matter.** Under `count(DISTINCT id)`, `min` or `IN`, a join of facts to facts is a test that
the other side exists. Each scope now knows whether its reader ignores repeats. The side that is only tested can't
be read, and that is checked when a column is translated, so `SELECT *` in between does no harm.

**A joined table can be a look-up.** A join at the top multiplies facts, which a participant's aggregate can't
use. A table with unique keys is instead an outer join that drops and repeats nothing, and "it matched" is one more
condition. So it can sit inside a cohort, or stand for a correlated subquery.

**The first fact is a chain of minima.** It has the least date, then among those the least of the next key, and
each other column that is read breaks ties further. That needed nothing new on the nodes. It takes a pass for each
column, and the expression doubles with each, hence the limit of eight.

**The nodes group, and PostgreSQL joins.** This is the textbook answer that was rejected above, kept as the last
resort. The groups have the table's columns in the same places, so no reference in the query has to change.

Two forms did need the nodes. "B within 90 days of A" sorts each participant's dates once and searches them for each
fact. `GROUP BY participant_id, sex` divides participants into parts, which the last pass treats as participants.
For the second we first meant to probe whether the key is the same for all of a participant's facts, but that
needs two plans, and fails for a year.

Random nestings of all these (`STRUCTURES` in `tests/sql_grammar.py`) gave no difference from an ordinary table in 3,531
statements, of which 1,482 still streamed in some part. Statements written to break them found one fault, and it was
older than they were: an expression of a joined table's columns raised its error for a row that the filter excluded.

## Drill-through

Refusing too many rows needs a count, and `ORDER BY ... LIMIT` needs the leading values of the sort
key, so each took two requests. The first benchmark run showed the class at only 1.1 to 1.4 times the
better peer for one client. Most cells are small, so the backend now asks for up to 20,000 values
first, and does the rest only if there are more.

Finding the leading values of a measure made the nodes hash every different one. The rows of that first request are
a sample, though, and no row that sorts after its nth can be among the first n. With that filter the 100 dearest of 10
million facts went from 164 ms of CPU to 32.

## What went wrong

- Removing a subquery removes its permission checks. Every relation that the query named is kept as
  an unread entry in the range table, which the executor still checks.
- SQL functions in FROM are inlined inside the planner, after the hook, so their aggregates would
  have streamed. The hook now inlines them first.
- Renumbering Vars in place corrupted a filter that a later column shared. It showed only as a
  LEFT JOIN that wasn't pushed down, so the tests assert the plan as well as the answer.
- Flattening dropped a subquery's ORDER BY, which aggregates don't need but `SELECT * FROM (... ORDER
  BY x) LIMIT 10` does. The outer LIMIT is now given to the subquery instead.
- `palloc` aligns to 8 bytes, and a vector of 128-bit counts crashed `ORDER BY ... LIMIT`. The
  allocator now refuses such types at compile time.

## Errors across C++

PostgreSQL raises errors by `longjmp`. Wrapping each call to turn that into an exception would have
doubled the code. Instead nothing on the stack owns anything: vectors and protobuf arenas live in
memory contexts, which an abort frees.
