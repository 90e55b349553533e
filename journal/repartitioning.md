# Joins and windows on other keys

## The problem

Steps ran one participant at a time, since a slice holds all of a participant's facts. Contacts by site and day, matched controls and ranks over all people
brought PostgreSQL a row for each fact or person, and were refused past its limits, though each answer is small.

## Choices

| Question | Chosen | Not chosen, and not built |
|---|---|---|
| What runs above the exchange? | The same steps. A row's owner becomes a hash of its keys, so "one participant at a time" becomes "one key at a time" | A hash join and a sort of their own would be a second executor, with its own memory rules |
| How do rows travel? | As the pieces of shares, which already have passes, a memory account and retries | Through the gateway, as supplied rows: all the rows would cross one machine twice |
| How many exchanges? | One level. The pass looks for keys that every join, window and group above it has | A chain needs the shares' results kept between rounds |
| When? | If PostgreSQL would otherwise get 100,000 rows, and no side is a small table | Always: a small join is quicker without a second round |

## Numbers

CPU ms at 12 million facts, the least and most of three runs, [taken as before](look-up-tables.md#numbers) under a load of about 200. Every answer agreed.

| Question | Ours | DuckDB |
|---|---|---|
| All contacts by site and day | 8,730 to 10,584 | 6,256 to 7,511 |
| Matched controls, by `EXISTS` | 4,955 to 6,525 | 3,138 to 3,785 |
| Gaps between a site's visits | 4,442 to 6,005 | 2,370 to 2,745 |
| Ranks of all 400,000 people | 370 to 525 | 1,325 to 2,179 |

In another round the gaps took 2.2 times DuckDB's. A quarter of the contacts' time is gathering rows into the order of their hashes. Nothing was run at 100 million facts.

## What went wrong

A share was first cut into 32 steps, for fairness. The scheduler gave those to several lanes at once, and counts were wrong. It is now one step.

Random statements found that a full join of two lists could lie above an exchange. Its unmatched rows come in as participants of their own, so the pass now leaves such a plan to others.

## Left

[A later entry](many-exchanges.md) chains exchanges, and splits windows. An `ORDER BY` in a subquery that could decide ties is
refused by the lowering, as before: the plan says whether an order is needed, but no operator carries one.

## Passes

`HeldRows::Arrange` expected a few hundred ascending streams, and met one for every few rows. That was 29% of the nodes' time. Past 1,024 it now sorts in one step. A pass also drops
other passes' rows as it scans. Together, in single rounds at 12 million facts on a busy machine, those took all contacts from 20 s of CPU to 11, matched controls from 11 to 7.5, and the
gaps from 10 to 6.6. DuckDB took 7.8, 4.4 and 3.1.

At 100 million facts, on three nodes of 2 GiB, the other 47 everyday questions were answered in at most 11 s each, unchecked. These three were not: each was cancelled after 100 s, and the
gaps once after six minutes. The nodes shared less than one core, and took each other for silent, so that needs measuring again. A fifth of the time was in `Gather`.

## Bundles and semi joins

With three cores, those three did finish, and all contacts took 44 scans. Rows were listed, cut, encoded, merged and gathered as 64-bit columns, and each stage missed the cache.
A sender now splits a few thousand rows at a time by their slice, and packs them. They stay packed until the receiver reaches that slice, so a pass holds about four times as many.
A node also foresees from its first slice that a pass won't fit, so the gateway can afford to halve passes where it quartered them.

CPU seconds at 100 million facts, on three one-thread nodes of 2 GiB, under a load of 100 to 250. The builds ran in turns.

| Question | Before, three runs | After, three runs | Scans, before and after | Times DuckDB on three threads |
|---|---|---|---|---|
| All contacts | 135 to 173 | 38 to 39 | 44, 8 | It ran out of 14 GB and 7 GB of spill, after 181 s |
| Matched controls | 46 to 62 | 19 to 20 | 20, 4 | 0.38 |
| Gaps at each site | 28 to 41 | 15 to 16 | 20, 2 | 0.89 |

The ratios are of the least of three other runs each. The first answer is the same in both builds, and the others equal DuckDB's.

| Change | By itself, for all contacts, in single runs |
|---|---|
| Bundles, with the hash in vectors and the halving, which weren't timed apart | from 135 to 56 |
| The `semi_joins` pass, with a row's first candidates tried before the rest | from 56 to 36 |

The other 49 everyday questions took 107 s of CPU together and DuckDB 658, in one run each, and every answer agreed. Only [three long numerics](long-numerics.md#remembering-them) were slower than DuckDB.

The profile is now flat, with a fifth in copying and gathering. Not built: sending a self-join's rows once for both sides, and skipping their sort by participant when no order is kept.
