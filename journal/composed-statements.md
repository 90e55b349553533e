# Composed statements

## The problem

One short search found seven wrong answers in the planner, which 215,000 [random statements](random-statements.md) had missed.
Each needed two or three relational forms inside each other, such as a rank over a self-join, with columns from both sides. The random grammar spends most of its choices on expressions, and its judge must excuse ties.

## The design

- Every form gives the same four columns, so any fits inside any other, and all pairs can be enumerated.
- A form chooses the side of each column by itself, and a participant's facts differ in every column. So a value from the wrong scan shows.
- Any table may be correlated to any alias further out.
- No form can fail or leave a tie open. So there is no judge: the rows must be equal.
- A statement is planned with each pass off, and with exchanges forced. Only the plans that differ are run, which is about five. A top-N runs under every strategy, and any other statement under one.

## What it finds in 0.4.0

| Set | Statements | Wrong or failed |
|---|---|---|
| Every form inside every other, when there were 35 forms | 1,225 | 29 |
| Every small join on the participant, under every reader | 1,134 | over 70 |

With the fixes, 12,000 more pairs and 2,500 deeper statements, on other facts, gave no wrong answer in 74,000 runs. About 900 of them were left out, as too large or refused by PostgreSQL.
Six runs passed a limit of 3 or 4 s on a crowded machine, each with a pass off or a strategy forced.

## What failed

- The pairs alone seldom reach entity aggregates over a self-join, since most choices lead to steps. So `self_joins.py` enumerates those in full.
- Running every strategy on every statement took about 40% of the time, though most statements have no use for one.
- With `tie_entities` off, one statement of 15 facts ran for over a minute, as a request for each row of a large join. A time limit would make the test depend on the machine. So a statement is left out if PostgreSQL's own plan handles over 3,000 rows.
- A wrong guess: three rewrites trust `contain_nonstrict_functions`, and `x = ANY` of an empty list is false where `x` is NULL. All three gave right answers with PostgreSQL 18.6, so the change was undone.
