# Steps for each participant

In 0.2.0 the nodes computed only a participant's `count`, `sum`, `min` and `max`, and a planner of special cases bent other forms into those. Of the 75
questions of `tools/bench/study`, 7 stayed on the nodes. The aim was one mechanism for everything that concerns one participant.
[The manual](../docs/internals/relations.md) describes the result.

All figures are from a 32-core AMD EPYC that was shared with builds, at a load of 40 to 130. The same program's CPU time varied by up to a factor of two, so each comparison
ran both programs at the same moment, and differences under 15% mean nothing.

## Three choices

These were made by argument, and only one side of each was built.

| Question | Chosen | Instead of | Because |
|---|---|---|---|
| How do the rows reach the aggregation? | As a slice of 64-bit measures | As entities with aggregates, like `ENTITY_PARTS` | Distinct participants, tops, censuses and drill-through then need no new code. The other would count participants by hashing their ids |
| How are correlated subqueries run? | Each outer row becomes an owner | The planner rewrites them as joins and groups | Every operator already works for each owner, so `LIMIT`, windows and nested subqueries need no rule of their own |
| How are a participant's rows brought together? | Read in stored order, then picked out by batch | Storing rows by participant | [Row order](row-order.md) serves the filters of every other query |

## The roofline

A fact's column must be decoded (under 1 ns), written once and read once out of order. Its owner must be looked up, counted and placed. That is about eight dependent
loads and stores that hit the cache, or about 3 ns on an idle core, and each later step is a few more passes of under 1 ns. We never had an idle core. The least that
we saw for one column was 8.7 ns, so there may be a factor of two to three left, nearly all of it in bringing rows together.

## What each step costs

`experiments/steps.cc` runs one thread over a million facts, at seven for each participant. These are nanoseconds for each fact, with the two versions run together at a load of 37.

| Case | First version | Now |
|---|---|---|
| One column, and no step | 20.1 | 9.8 |
| `min` for each participant | 18.5 | 11.7 |
| `DISTINCT` participant and code | 21.9 | 12.2 |
| `lag`, by two keys | 29.4 | 21.7 |
| Median | 24.6 | 15.0 |
| Slope | 32.7 | 15.8 |
| Eras: two windows and a group | 60.9 | 40.2 |
| Left join with a condition | 31.1 | 17.2 |
| Anti join to a rare code | 9.4 | 3.9 |
| Correlated `count(*)` | 26.5 | 16.9 |
| Self-join within 30 days | 47.7 | 39.0 |
| A list of code ranges | 21.7 | 12.4 |

## What was tried

| Change | Gain by itself |
|---|---|
| The first version numbered participants as the slice does, and sorted each scan's rows by one counting sort. Both missed the cache at every row. Now runs' sorted ids are merged, rows are sorted 16,384 at a time, columns are held in 32 bits, and the sort has vector kernels | These came together: one column 26.6 to 14.4, and eras 86.5 to 53.5 |
| Prefetching the next batch's rows, and keeping the run's list of ids in the slice. `Run::Segments` checks every segment at each call, which was 9% of the anti join's profile | Together: `lag` 27.5 to 22.8, and the anti join 6.0 to 4.7 |
| Looking up a dense map by index. Ranks of labels and functions of dates are maps, and searching them was 10 to 50% of a question | CPU of `co_occurrence` 1,680 to 814 ms, and of `cross_join_years` 591 to 272 ms |
| Dates' parts in vectors | They were 46% of `person_years`: 1,624 to 1,106 ms |
| MD5 in vectors | `hashed_sample` 1,418 to 759 ms |
| Testing a condition on the id once for each participant even if it could fail, and row by row only if it does. We had first taught `CanFail` that dividing by a constant is safe, which changed nothing, since the digest's digits also pass through additions | `hashed_sample` 773 to 117 ms |
| **Lost:** comparing a join's keys pair by pair where participants have few rows, instead of sorting both sides ([patch](../experiments/steps_equal_pairs.patch)) | 28.9 to 38.7 at seven rows each, and 31.3 to 36.5 at thirty. We had guessed that a sort would cost eight pairs a row, and the library's sorting networks are far cheaper |
| **Lost:** holding columns in 16 bits where they fit | Nothing that the noise let us see: one column 16.8 to 16.2, and eras 49.7 to 51.8 |

The figures in milliseconds are the nodes' CPU time for 2 million participants, from runs some minutes apart, with the changes between them landed together.

A slope was first summed in 80-bit floating point, which took about 15 ns a row by the profile. Taking each value's distance from the first keeps the terms small in plain doubles, and gives exactly 0 for a constant.

## Against DuckDB

With 2 million participants and 26 million facts, 74 of the questions took 26.8 s of CPU on the nodes and the gateway, and 160.9 s in DuckDB: 6.0 times as much. The profile is then flat.
Picking out a batch's rows is 8% of it, and ordering them 6%. The least gain is where the statement runs its steps several times, as `ntile` across participants does: there the two are level.

## Fifty million participants

Five nodes held 50 million people and 75 million visits, with 1,536 MiB each.

| Statement | Time | Most memory of a node |
|---|---|---|
| `lag` over the visits | 0.68 s | 472 MiB |
| Left join and count for each person | 1.05 s | 1,051 MiB |
| Correlated `max` for each person | 0.78 s | 1,081 MiB |
| A series for each visit, and distinct people | 0.57 s | 1,089 MiB |

The first two were checked against DuckDB. Nearly all of that memory is the open slices' lists of participants, which stay. With 1,024 MiB they alone filled the nodes, and the first statement was still waiting for memory after 110 s.

## Not done

- A join without keys tests every pair of a participant's rows, at about 2 ns each. Sorting one side would let a date window skip most of them.
- A `Group` directly over a `Scan` could add rows up as they lie, without ordering them, which would about halve its cost.
