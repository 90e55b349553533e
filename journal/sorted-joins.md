# Searches, recursions and the windows that were left

## The problem

`experiments/everyday/studies.py` has 49 statements of the kinds that analysts were refused: summaries of summaries, matching, risk sets and sequences. On 10 million facts, six were refused and two timed out at 10 s.
A subquery with no equality made a request for each outer row, and one with an inequality tested every pair of its key.

## Choices

Only the chosen options were built.

| Question | Chosen | Not chosen |
|---|---|---|
| Who finds that a join can be sorted? | The node, from the compiled condition. It then serves joins, subqueries and lists alike, for a participant or after an exchange | An `ASOF` operator in the planner would need a rewrite for each way of writing it |
| When does it sort? | Once the pairs already tested have cost as much as a sort, and a row has over 12 candidates | Always: most participants have few rows. By estimate: nothing knows a key's skew |
| In what order are the matches? | Their input's, as without the sort. So no answer depends on whether it sorted | The sorted order is cheaper, but replicas could settle ties differently |
| The nearest rows | All within a distance, which grows until enough pass the rest of the condition. The usual `Limit` then chooses | Merging outwards would have to know later sort keys and ties |
| No equality | Both sides go to one node, if they are expected to be small and the join has a bound or takes the nearest | Ranges of the bound's value would spread it, and aren't built. Allowing any condition would make `NOT IN` quadratic |
| A recursion | A lateral join that is fed its own rows. Its first rows' forms are widened until a round keeps them | Rounds driven by the gateway would take a request each |
| `lag` and `dense_rank` over ranges | A probe above the window finds each range's last value, or its number of peers | Finding them below the exchange needs an arg-max by the whole order |
| Distinct tuples that fit no integer | The first row of each, after an exchange | Bags of several columns in every strategy |

## Numbers

CPU ms at 10 million facts, on three one-thread nodes and their gateway, beside DuckDB on three threads. These are **single runs** under a load of 100 to 200, so differences under a third mean nothing. Answers agreed.
"After" also has the exchanges' own changes of the same day, which took about a third off plain windows.

| Question | Change | Before | After | DuckDB |
|---|---|---|---|---|
| Pairs within a caliper | search | 3,496 | 567 | 10,610 |
| The last earlier visit of a code | search | 1,718 | 739 | 1,331 |
| The latest at a site | search | 1,828 | 1,155 | 3,520 |
| The nearest of everybody, for few cases | one node | 1,762 | 489 | 5,522 |
| How many score higher, for 96 cases | one node | 2,053 | 251 | 1,818 |
| Stockpiled supply | recursion | 5,375 | 172 | 2,022 |
| A washout of 180 days | recursion | timed out | 157 | 2,187 |
| Distinct triples with a double | exchange | refused | 1,736 | 1,694 |
| Distinct sextuples by region | exchange | refused | 2,293 | 2,017 |
| `dense_rank` of all the facts | ranges | refused | 2,823 | 1,564 |
| **`lag` by sex** | ranges | 2,026 | **3,297** | 3,851 |
| **`lead` over all the facts** | ranges | 1,765 | **2,758** | 1,421 |

The last two are dearer, since the probe runs the exchange again. In return they no longer need a partition to fit one node.
Of the 49, both now answer 45, in 50 s of our CPU against 122 s, which is 0.41. Ten of those cost more than in DuckDB. None takes twice DuckDB's, but `lead` nearly does. The summaries of summaries are about level with it.

## What went wrong

- A recursion's wrapper is itself a `WITH RECURSIVE`, and was wrapped again until the room for inlining ran out. Small statements passed, and one took 8 GB.
- A recursive term that reads no facts was taken for a list, and gathered without its `WITH`. The composed statements found that.
- So they did a loop: a part that is planned by itself already has its copies, and the planner tried for ever to do without them.
- A recursion with no end of its own ran until its time-out if an `EXISTS`, or a `LIMIT` in another query than its own, was what ended it. Only that one query's `LIMIT` had been looked at. Such recursions now stay in PostgreSQL.

## Left

- An endless recursion that only a cursor's `FETCH` would end is refused once it fills a node's memory for queries. Leaving every cursor's recursion to PostgreSQL would stream extracts.
- Refused: a list of over 64 words for one participant, which a skewed table soon has; a running sum of doubles over one huge partition; a `ROLLUP` in a subquery with over 10 million groups; `count(DISTINCT ...)` of a quotient, an `md5`, or a joined text that could be split in two ways; `count(v.*)`.
- A regular expression on paths, and a path's length, go through the gateway. So does a recursion with `UNION`, or one whose text grows.
- Bounds on two values, as for who is at risk on a day, narrow by one of them only.
- The nearest by a score that is a double took 3.3 s on one node, and hasn't been profiled.
- Nothing here has run on more than seven nodes, or on more than 10 million facts.
