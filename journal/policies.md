# Row policies and small counts

## The problem

PostgreSQL has no row security on foreign tables. A plain view showed every label of a level to its reader's function, since the
compiler evaluates an expression over the whole dictionary. A `security_barrier` view streamed every row.

Only the chosen designs were built. The others were reasoned about.

## Where a policy is applied

| Option | Verdict |
|---|---|
| Add the condition to the query's tree, as row security does | Each rewrite, the fallback plan, estimates and export would have to keep it first. Four of those were being written at the time. The dictionary would still leak |
| A barrier view for each user | Changes the table's name, and the planner must prove each statement safe |
| Put it in every request, and have the coordinator make it each scan's first condition | Chosen. Pending erasures already worked so. The cubes and the result cache see only a filter, so they need no change |

Two things read facts without a request of their own, and each needed a change: the dictionary, and the cache of rows that are supplied to the nodes. Expressions now meet only the
members that one grouped request finds under the policy, once for each backend and version. Evaluating built-in functions over all the labels looked
safe, since errors there are swallowed. It isn't: running out of memory is not swallowed, and a cast to a domain runs its owner's check.

`EXPLAIN` gave more than counts. A label that doesn't exist compiles to the same request as any other such label, so `Path: result cache` would tell
which hidden labels exist. The path is hidden. The same difference remains in the time, and the manual says so.

The policy follows the user who logged in. That alone would let a restricted analyst make a view, and have a colleague read everything through it
on her grant. Applying the owner's policy too would silently narrow the rest of the colleague's statement, so it is refused instead.

## How a backend learns of it

A user mapping's options looked right, being cached, private and transactional. But a user can run `DROP OWNED BY` on herself, and mappings count as owned. Comments and
server options can be read by all, and policies name hidden members. So it is a private table, which backends reread when the gateway touches the foreign server.

A backend can see a commit before its invalidation arrives. Joining a group gives a grant and a policy together, so in one transaction there would be
a moment with only the grant. Policies were therefore added in a transaction before the grants, and removed in one after, until
[that order failed](bugs/policy-lifted-before-membership.md).

## What it costs

10 million facts of a million participants, three nodes on a 32-core machine whose load was about 80, result cache off. Medians in ms, of 300 alternating runs for
the regions. Every pair of answers was equal.

| Query | Two of eight regions, by hand | By policy | Ratio |
|---|---|---|---|
| Sums by year | 2.62 | 2.77 | 1.06 |
| Distinct participants by diagnosis | 4.98 | 5.09 | 1.02 |
| A filter on a measure | 3.88 | 3.89 | 1.00 |
| Grouped by `upper(clinic)` | 2.56 | 2.46 | 0.96 |
| A cohort | 4.48 | 4.43 | 0.99 |
| `HAVING` on each participant | 5.66 | 6.22 | 1.10 |

A list of consenting participants is sent as ranges of ids, which each gateway finds once an epoch. By hand it is `IN (SELECT ... FROM consent)`, a join on the nodes. With a
random 90% consenting, at a load of about 120, as medians of 26 to 68 runs:

| Query | By hand | By policy | Ratio |
|---|---|---|---|
| Sums by year | 77 | 23 | 0.30 |
| Distinct participants by diagnosis | 100 | 30 | 0.30 |
| A filter on a measure | 68 | 30 | 0.43 |
| Grouped by `upper(clinic)` | 106 | 29 | 0.28 |
| A cohort | 29 | 26 | 0.90 |
| `HAVING` on each participant | 91 | 60 | 0.66 |

The cohort first took 44 ms, or 1.5 times. The ranges were repeated in each entity aggregate, as a condition on members must be. Now only those that can fail have them.

Ranges won't hold at 50 million scattered participants: by arithmetic, each request would carry tens of megabytes. A semi-join would, but a cuboid with entity aggregates can't be turned into steps. That needs the nodes
to take a slice's set of entities from another table before any scan, which was not built.

## Small counts

Masking in the coordinator would be one choke point too, but it sees cuboids, whose probes and partial sums are not what the user asked for. So the planner rewrites each
aggregate as a `CASE` on its own distinct count, and marks the table's entry. The executor refuses any entry without the mark, which covers old plans and
functions that PostgreSQL inlines later. The count costs: sums by year went from 2.4 ms to 8.2, and a distinct count from 3.0 to 3.4.

One count for the group is not enough, since `sum(cost) FILTER (WHERE ...)` can be one person's within a large group.

A masked group shows its keys, as published tables do. That tells that it exists. With a condition on a measure, bisection would then read one person's value, and with a
cohort it would list their other facts. Hiding the keys doesn't help while any mark tells small from empty. So grouped queries may test only levels in `WHERE`. Ungrouped ones, where none is masked like
a few, may test anything that can't raise an error. The planner's own test for that was too lenient, since it lets `LIKE '\'` pass, which fails only when a row reaches it.

Subtraction is not prevented. That takes noise or a record of all that each analyst has been told, and the other answers had to stay exact.

## Trying to see what is hidden

Someone who wrote none of this read the code, and then tried as an analyst of a test cluster, with 3,000 facts of which a policy showed 429.

These showed nothing hidden: functions, operators, domains and collations over levels, also after `lag`, `min`, `string_agg`, `UNION`, joins and lateral functions; errors;
`EXPLAIN ANALYZE`; `pg_stats`, `pg_class` and `pg_stat_activity`; `SET ROLE`; `COPY` and the export's stream; every strategy, with cubes and the result cache on and off, after `optimize` and the
administrator's run of the same statement. Eighteen ways to put the author's code into a shared view were all refused.
Releases, prepared statements and cursors were left to the existing tests.

These did show something:

| Way | What it showed | Mended by |
|---|---|---|
| `EXPLAIN (COSTS OFF)` of the analyst's view, or inside her `SECURITY DEFINER` function, by a colleague with no grant and no policy | every label, to a function in `WHERE`. Predicting the path evaluates it, and only the estimates checked rights | checking rights in every `EXPLAIN` |
| Such a function that reads `shellcube.tables` or `batches` | the whole table's size and batches. She needed no colleague: autovacuum ran it, from a statistics expression, in a session with no policy | listings heed the current user's policies too |
| Such a function that calls a wider user's | that function's answer over all 3,000 facts | remembering who has called a `SECURITY DEFINER` function in the transaction |
| `debug_print_plan`, after an error in planning | the table's size, to anyone with no policy, even with no grant | planning by the size only for those who may list it |
| `shellcube.piece_values`, and whether an export comes in parts | the table's exact size, by bisection | a restricted table counts as large |
| Small counts: `cost > 899 AND starts_with(region, 'n' COLLATE caseless)`, or a comparison with conflicting collations | whether any fact passes, since the error comes only when a row meets it. Bisection then gives one person's value | such a call counts as one that can fail. "Leakproof" doesn't mean that a function never fails |
| Small counts: a `GROUP BY` that the nodes can't do, with `to_tsquery` in a key | a masked group's participants: PostgreSQL evaluated the key for each, and each sent a notice | refusing a scan that leaves each participant's row to be grouped |

Two more were found by reading, and closed without being shown. Supplied rows that the gateway already had skipped the check on lending. And whether a failing
argument is reached was decided by the whole table's count.

A stack of users from `fmgr_hook` would have been more exact than a set for the transaction, but `ANALYZE` and `REFRESH` become the owner without calling it.
