# One account of memory, kept by the allocator

**Problem.** A distinct count by a twelve-key `CUBE` took a node of 3,000 MiB to 16.4 GB, and it went
on growing after the timeout. Each stage estimated its own memory, after a block of rows, and left
out scratch, plans, copies and everything in finishing. Merging never looked for a cancel.

**Options.** Reservations in each stage were not built: 0.2.0 had five such budgets, and what killed
it was what they left out. Instead `operator new` counts everything, and a sizeable allocation is
also where a query is paused or unwound. Only that was built.

The price is unwinding through code that was not written for it. Abseil's hash tables and protobuf
promise nothing if an allocation throws. So allocations under 32 KiB only count, until they have
taken a work an eighth past its limit. Loops that allocate nothing large have explicit checkpoints.
A build that printed the stack after each stretch of over 25 ms found them: collecting values
(693 ms), binding 20,000 conditions (542 ms) and packing (104 ms) were among the longest.

**Figures.** 10 million facts, three nodes and a gateway of 3,000 MiB each, on 16 cores of a quiet
AMD EPYC, at commit f2c1fb6. Peaks include what earlier statements left with the allocator.

| Statement | Seconds | Highest peak, MiB | Outcome | CPU ms, from 200 to 500 ms after a timeout |
|---|---|---|---|---|
| Distinct count by `CUBE` of 12 | 8.8 | 2,023 | 53200 | 10 |
| 300 grouping sets | 2.2 | 2,025 | answered | 0 |
| 1,500 filtered distinct counts | 1.5 | 2,025 | answered | 20 |
| Sums by `CUBE` of 10 | 2.2 | 2,090 | 54000 | 0 |
| Ten fine keys | 4.8 | 2,138 | 53200 | 10 |
| The same, top ten by `stddev` | 8.9 | 2,500 | 53200 | 10 |
| Medians by `CUBE` of 12 | 6.9 | 2,470 | 53200 | 10 |
| 20,000 ORed pairs | 14.4 | 2,447 | answered | 60 |
| `SELECT * LIMIT 130000` | 5.6 | 2,032 | answered | 240 |

With ten sessions of any one of them, the highest peak was 2,566 MiB. After a timeout the allocator
still kept up to 1.7 GB of freed memory where the cancel came after a stage had ended, so every heavy
work that had much now gives it back. That was not measured again.

**What each step gained.** Finishing the finest grouping sets first took the refusal of the sums by
`CUBE` from 38.7 s to 3.8 s, on a busy machine. The ORed pairs and the listing were refused, because
each of eleven threads had its own filters or rows. Starting again on one thread answers both.

**Its cost** is below what could be measured. The mixed workload with 250 clients, alternating the
commit before the account and f2c1fb6, gave 1,200, 1,183 and 939 statements a second without it, and
1,323, 1,152 and 988 with it. That can't show that it is under 2%.

**Wrong guesses.** A large work that found no room and nobody to stop waited 500 ms for messages to
pass. A request that is cut ever smaller paid that each time, so it is 10 ms now. Cutting by ranges
of a hash of the groups was written here too, and dropped for the passes of an exchange.

**Not done.** Refusals come from running the finest sets, and take seconds. No sample is drawn first.
