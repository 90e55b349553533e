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

## What went wrong

A share was first cut into 32 steps, for fairness. The scheduler gave those to several lanes at once, and counts were wrong. It is now one step.

## Left

Two joins on unrelated keys still go to PostgreSQL. A window with no `PARTITION BY` runs on one node. An `ORDER BY` in a subquery that could decide ties is
refused by the lowering, as before: the plan says whether an order is needed, but no operator carries one.
