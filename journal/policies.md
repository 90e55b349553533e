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
server options can be read by all, and policies name hidden members. So it is a private table, which backends reread when the gateway touches the foreign-data wrapper.

A backend can see a commit before its invalidation arrives. Joining a group gives a grant and a policy together, so in one transaction there would be
a moment with only the grant. Policies are added in a transaction before the grants, and removed in one after.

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
