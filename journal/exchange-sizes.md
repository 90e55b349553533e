# Exchanges after a night

## The problem

On separate machines, statements with exchanges took minutes after a night, and were the only ones that failed. I suspected their messages and the night's share of the budget.
**The cause was the night's facts.** Most of them, a tenth of the table, are from one day. The planner takes every day to have equally many, so a study of the last week had about a hundred times the rows that it expected.

- `two_ranks` had half of those in one partition. On large tables its exchange was tried in ever more passes, which can't split a key, and was then refused. Meanwhile it held one of its gateway's two places, and gigabytes on one node. On smaller tables it was left to a probe, which was refused too.
- `small_cells` moved every row, at 20 bytes each, and its largest cell might not fit a node either.
- When quiet, both were declared heavy from 100,000 rows a node, however many cores that had.

## Options

Only the chosen ones were built.

| Question | Chosen | Not chosen |
|---|---|---|
| How is the size known? | The gateway runs the first stage on one parcel, and counts what it would send. That sees filters, participants and the senders' grouping | Each member's count in the catalog is a new stored format, and misses filters that go together. Failing and trying again can't correct an estimate that is too high |
| A large group | Senders merge its rows in a hash table. It never gives up, since a key with a thirtieth of the rows could still fill a node | Sending equal rows with a count leaves the receiver as many |
| A large partition | Its ranges are always in the plan, where that adds no exchange, and compile to nothing until they are needed | Splitting in the gateway would repeat the planner's logic. Counting partitions every time costs a scan |
| A window that may be small | It is exchanged if 200 times the estimate would be a million rows | Asking the nodes while planning would read facts before rights are checked |
| Who gives way? | Only an exchange of over 250,000 rows a core, and only its own round | Leaving it to the nodes' allowances would let one old statement stop every node for most of a second |

Rows also travel without their participant unless ties can matter, and without their hash if its keys travel. The thresholds are reasoned, at 30 ns a byte at each end, and weren't tuned.

## Numbers

Twelve one-thread nodes of 512 MiB in a grid, with 6 million facts and a night of 4.5 million, so each has as much of the night as one of 400 would. Six statements of each kind ran once on each build, on a very busy machine.
Cells are the nodes' CPU seconds, and the megabytes that they sent. Answers were the same wherever there were two. The changes weren't timed apart.

| | Before | After |
|---|---|---|
| `two_ranks`, as written: by probes before, and exchanged after | 6.2 to 7.6 s, 105 to 132 MB | 2.1 to 2.8 s, 68 to 93 MB |
| The same, with a filter that is estimated as a large table's is | **refused,** after 11 to 13 s and 730 to 890 MB | 2.0 to 2.8 s, 69 to 96 MB |
| `small_cells`, with `repartition_rows` at 7,000 | 0.7 to 0.9 s, 86 to 99 MB; **one refused** | 0.2 to 0.4 s, 0.2 to 1.5 MB |
| `own_function` | 0.07 to 0.79 s, 1.2 to 4.1 MB | 0.09 to 0.63 s, 0.7 to 2.1 MB |

`own_function` exchanges nothing. It probed its function's inputs again for each aggregate of it, so it took three scans where two do. Nearly half of its CPU time was in searching the table of results.

## Left

- A join, a median, a `lag`, a running minimum, a sliding frame, a total of the whole partition and a window that is joined afterwards still need one key's rows on one node. Of 50 random windows and groups over keys too large for a node, 8 were refused, all of such kinds, and the rest were right. So does a window in an export that has several parts, since all must compile alike.
- After a night `two_ranks` still moves 150 million rows twice, which by proportion is about 250 core-seconds. Its filter keeps only low ranks, and nothing uses that.
- A wide top whose last group has under one row on each node still exchanges hashes: no threshold on a node can rule out such a group. It takes three scans.
- A receiver has one thread. Pieces don't spill.
- A small table, of under 16 slices, isn't sampled.
