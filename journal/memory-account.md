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

## Past the limit all the same

On a busy machine, nodes of 256 MiB once peaked at 291 and 281 under the generated statements, and were reported silent. Six runs
of the same statements, two of them on two cores, peaked at 241, so the peak itself was never reproduced. Reading the account
found two holes, and a unit test shows each on the old code:

- It checked, allocated and only then counted, so threads that asked at once were granted the same room. Eight threads got three
  blocks of 60 MiB where two fitted. A block is now entered first, and taken out again if the work is then over.
- It gave freed memory back when the resident size came near the limit, but the kernel counts a page only once it is written to. A
  work that reserved twelve blocks and then filled them took the process to 292 MiB of 256. A large work now assumes that nothing
  which works hold has been written to.

The thresholds also left out the program's own 16 MiB, and the allocator skips a purge while another thread is in one. In nine runs
afterwards, on two, four and all cores at a load of up to 55, the highest peak was 231. Huge pages were a wrong guess: without them
the old code still peaked at 241.

The silence had another cause, and it failed the neighbour's query in three of the six runs. A node planned each share on its
network thread, and lowering compared every aggregate with every other. For hundreds of `corr` calls in 32 shares that took seconds, in
which no probe or witness was answered. Planning is now a job, and lowering uses a hash. The neighbour failed in none of the nine runs.

## Refusing early

Ten million facts, members of 3,000 MiB, one or two runs each at a load of 15 to 50 before, and 55 to 90 after.

| Seconds to refuse | Before | After | From |
|---|---|---|---|
| Distinct count by `CUBE` of 12 | 10.0 | 0.7 | the groups of 65,536 rows |
| Medians by `CUBE` of 12 | 25.8 | 0.7, 0.8 | the same |
| Sums by `CUBE` of 10 | 4.0 | 0.5, 2.0 | the finest set's groups |
| Ten fine keys | 3.6 | 0.3 | one group in 256 |
| The same, top ten by `stddev` | 9.1 | 0.5 | the same |

For the first two, scanning the whole table for the finest set's keys took 2.9 to 4.4 s, so it was dropped for the listing. Sampling
groups only after the first scan had overflowed took 1.5 to 6.7 s, so without a filter it comes first. The first three rest on lower
bounds, and can't refuse what would fit. The sample's forecast is cut by a fifth.

## After a timeout

At a load of 107 to 140, over timeouts of 0.1 to 3 s, the error came within 12 ms, except for the ORed pairs (120 ms) and the listing
(171 ms). From 200 to 500 ms later, the members together used 0 to 60 ms of CPU for six statements, and 90 to 910 ms for the grouping
sets, the filtered counts and the sums. A profile of those three showed nothing but the kernel unmapping freed pages. At 200 ms a member
still had up to 1,318 MiB more resident than before, and up to 267 MiB more in its account, which includes caches and waste. So the work
stops within 200 ms, but on a machine this busy its pages are not all back by then. No quiet run was made.

## What the accounting costs

Runs with and without it differ by less than their noise, so it was profiled, with 64 clients of the mixed workload. Of 42,400 samples of
the nodes and the gateway, 0.72% were in the account, the works and the shares, and 0.14% in `new` and `delete`. Samples in the clock
couldn't be traced to their callers: they were 1.6% in another profile. Counting calls showed that checkpoints made nine tenths of the reads,
one every 3.5 µs. They now skip three reads in four while they come that fast. That should leave about 0.4%, for 1.2% in all. It was not profiled again.

## Backends and the loader

Backends had half of `memory_mib` in an account of their own, beside the gateway's whole. They now raise a counter in a file that the gateway
maps, and wait until it has made room. Asking over the socket was not built, since a backend draws in the middle of reading a reply.

A million labels of 1 KB took the loader to 4,493 MiB from Parquet and 3,164 from CSV. With Parquet's pieces cut by their text, and the labels
no longer doubled as they grow, it takes 2,590 and 2,369, in single runs. The labels are 960 MiB of that. The rest was not broken down.

## An idle node kept the waste of its peak in its account

After stopped requests, idle nodes of 256 MiB held up to 29 MiB beside their caches. Nothing had
leaked: 5 to 9 MiB was allocated beside the cache, before the requests and after. The rest was the
resident waste that the account had measured near the limit. Only an allocation brought that figure
up to date, so one idle node counted 48 MiB where 14 remained.

Lowering the figure to what is resident isn't enough. Some 6 to 18 MiB stays resident and
unallocated (we didn't trace it further), and the account doesn't count that on a node that was
never near its limit. So when a node's review gives memory back, it lowers the figure, and drops it
if less than a quarter of the limit is resident. It is measured again when the limit is next near.

## Remedies for a request that is too large

Libraries can't be unwound, so their allocations are never refused. They may use the account's last quarter, one thread at a time, and the task stops at its next checkpoint.

If a request is too large, these remedies are tried in order:

1. A scan that used several threads, each with its own tables, starts again on one.
2. If it lists over 65,536 ranges of participants, as a policy may, the gateway asks for some of them at a time. That can't be done in a join that exchanges rows or reads a saved cohort, nor in an extract whose rows of one slice take several pieces.
3. The nodes merge its groups in shuffle partitions.
4. The gateway asks for a few of its grouping sets at a time.
5. It asks for a few of one set's aggregates at a time.
