# Exact tops of very many groups

This replaced the buckets of [narrowing.md](narrowing.md). [The last section](#the-strategies-of-050-step-by-step) describes what was built.

## The problem

The `hard` mix asks for the top 100 to 10,000 of six to eight keys. On 10 million facts 0.2.0 spent 550 to 800 ms of the
nodes' CPU on each, and 190 to 250 of the gateway's, against 10 for an ordinary statement. At 1.5 billion facts a third
were refused. There were three causes:

- Above a limit of 1,000 it made every group.
- 65,536 buckets are too few. A bucket that must be looked at again also holds 1/65,536 of all the light groups, and at
  full size a few thousand such buckets are tens of millions of groups.
- Only the first label of an order had ranks, and only where ties were expected. Ties at the limit went to PostgreSQL.

## Designs

| Design | Verdict |
|---|---|
| More buckets, and always a second scan | Not built. It keeps the second cause, since the winners' own buckets are scanned again |
| Each node's top and a threshold (TPUT) | Not built. It needs every local group, which is the cost that we wanted to lose, and a second round or a cache |
| Candidates by a 64-bit hash | Not built. One statement in two million would be silently wrong at full size |
| Candidates by a code of the dictionary's numbers | Not built. Keys may be expressions, dates or doubles, which have no such numbers |
| Candidates by a code of *their own* values | Chosen |

Only candidates need an exact code. So a key's digit is its place among the candidates' values, and all other values
share some spare digits. That works for any expression, and needs nothing but the request. Two light groups may then
share a code, which only loosens a bound.

**What it takes from earlier work.** Sampling candidates, counting them exactly and validating them against counters of
the rest is from "High Throughput Heavy Hitter Aggregation for Modern SIMD Processors", which we know by its abstract.
Zippy (Siddiqui and others, VLDB 2024), also known by its abstract, partitions the rows that aren't candidates and
prunes partitions by their statistics, in cache-sized passes on one machine. Ours never partitions or stores a row. It
keeps one byte for each bucket, adds those bytes across nodes, and reads the facts again for the few buckets that matter.

## Results

Ten million facts, five nodes, ms of CPU a statement. The machine was at a load of 40 to 90, so only figures of one
line are compared. Later lines are from `experiments/scan_replay`, with builds taking turns.

| Change | Class | Before | After |
|---|---|---|---|
| Sample, census and one code for a group | `wide_top`, nodes and gateway | 738; 1,051 | 167; 253 |
| One code for a group, in place of pairs | `wide_groups`, nodes | 83.5; 95.3 | 75.5; 95.7 |
| The same | `hierarchy_top`, nodes | 85.3; 86.0 | **99.2; 146.7** |
| Each participant's groups listed together, for distinct counts | `wide_groups`; `hierarchy_top`; ordinary | 1 | 0.91; 0.95; 1.01 |
| A large level's labels numbered in one pass, for each run | `hierarchy_top`; `wide_top` | 1 | 0.86; 0.91 |

**One code for a group gained far less than expected**, and at first lost on `hierarchy_top`. Numbering pairs was a third
of these statements, but each pair's table was small. One table of all the keys misses the second-level cache. And a scan
then spread over up to twelve lanes, each of which cleared a table of its own and learnt every label again. Lanes now need
200 ms of work.

## Wrong guesses

- **That a block's scratch arrays push the tables out of the cache.** Eight keys of 16,384 rows are 512 kB. Blocks of 8,192,
  4,096 and 2,048 rows took 1.02, 1.03 and 1.10 times as long for `wide_top`, and up to 1.38 for ordinary scans.
- **That the commonest groups wait for one another's additions.** Four cells for each of the first 64 took 1.08 times as long for
  `wide_groups`, and 1.02 for `hierarchy_top` (`experiments/scan_replay/hot_lanes.patch`).
- **That a sample's counts scale.** A slice has all of a participant's facts. When most keys are the participant's own, a group
  of 30 rows in a sixteenth of the table has 30 in all of it, not 480. On 60 million facts one statement in 376 chose too few
  buckets for that reason, fell back on exchanging every group, and took 28 s of CPU. The census is now repeated with more
  buckets, in windows.
- **That one scan would usually do.** At 10 million facts, 10 of 16 statements needed the second: a sixteenth of the table shows a
  group of 100 rows only six times.

For groups too small for 16 million buckets, exchanging only the rows' hashes was weighed against windows. By arithmetic,
at 1.5 billion facts it costs about 160 core-seconds whatever the data, and each window about 16. Most such statements
need two to four. It wasn't built.

Keeping each row's slot on the node between the two scans would save about a third. It needs both scans on the same
replicas, and 45 MB for each statement on each node. It wasn't built.

## At 1.5 billion facts

The windows passed their unit test and ran on 16 machines. On 400 **they had never once worked**. A window of 2^24 buckets is a few bytes
over the 16 MiB up to which a merger counted replies as merged one at a time. So fourteen of them seemed not to fit, the census failed
with 53200, and the fallback for a small gateway quietly exchanged every group. Answers were right, so only the gateways' slow log showed it: 12
of about 450 wide tops took a fifth of all the nodes' time. One took 156 s and 8,400 core-seconds, and was the quarter of every node that heavy work
may have for most of a load. A fallback that hides its cause needs a run at full size, and `EXPLAIN`'s `Steps` found this one in a minute.

| Change | Evidence, from single runs |
|---|---|
| Replies up to a sixth of a merger's budget count as merged one at a time, and a window is 2^26 | A top 10,000 went from 336 core-seconds to 205, and from 9.6 s to **11.7 s** alone, since a window's 64 MB is merged by few nodes. The table had a tenth more facts by then |
| The last census may list 524,288 buckets, and not 4 (32 L + 4,096) | Reasoned only: their rows are a hundredth of all |
| More than 8 million rows to refine means another census | A top 10,000 refined 22,816 of 2^20 buckets through an exchange, for 253 core-seconds. A census is about 35. Not timed afterwards |
| Freed memory is kept after heavy work that ends normally | Page faults in the query thread were 11% of a core while an exchange ran in passes. Not timed alone |

That left statements whose largest groups have two or three facts, such as a day, a postcode and six more keys. Buckets of five
rows can't rule those out, so every group was exchanged, with all its keys and aggregates, at 0.9 to 5 µs a fact. [Hashes](#hashes-in-place-of-windows) have replaced both that and the windows.

**Passes could crowd themselves out.** On three nodes of 16 MiB, an exchange's 33 shares stopped each other for memory, and the statement waited
and began again for ever. A pass now shrinks on that error too, and a node refuses a partial answer that its shelf can't keep.

## Hashes in place of windows

On 10 million facts, five `unique_top` statements took 2.0, 2.8, 7.4, 12.8 and 16.3 s of the nodes' time. Each ran three censuses, two of them
of 2^27 buckets, and three then exchanged every group. No census can help when the answer's last group has one fact.

| Design | Verdict |
|---|---|
| The hash as an ordinary key, with a count, through the usual exchange | Not built. It needs no new merging, but groups at the scan and at both hops: about 110 ns a row by the costs of those steps |
| A code that sorts as the keys do, so that the shares settle ties too | Not built. Six fine keys need 90 bits, and a prefix is useless where one value has a third of the rows |
| A bag of hashes, cut by value as a distinct count's is, and sorted once | Chosen. Only its last step is new. Ties go to the first values, which now descend through the keys |

Node time for those five statements, in seconds, on five one-thread nodes of a machine at a load of 25 to 50. Each is one run.

| | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Windows, and then every group | 7.4 | 2.0 | 12.8 | 16.3 | 2.8 |
| Hashes of the census's code | 0.59 | **8.7** | **8.0** | 0.63 | **8.4** |
| Hashes of a code that wraps | 0.60 | 0.64 | 0.64 | 0.80 | 0.62 |

**I reused the census's code, and three statements still exchanged every group.** That code must fit 64 bits, so seven fine keys get about nine bits each, and
values share digits by their remainders. I had reckoned with random collisions. But one participant's rows differ in few keys, so thousands of false repeats filled
the list. Nothing here needs an exact code, since whatever repeats is grouped properly afterwards. So each key has sixteen digits for each value, and the code wraps.

That is about 65 ns a fact, where two scans and a sort alone would be about 25. Numbering the fine keys is a fifth, cutting and copying
the bags a fifth, and the sample a seventh. For `wide_top`, four statements of 24 now take hashes. They cost 415, 47, 39 and 36 ms against 371, 21, 22 and 32,
on a busier machine, so **small flat tops lost a little**. A census is still tried first where the sample is under a 64th of the table, since such a sample can't tell
groups of two rows from groups of two thousand.

**A larger sample on large tables is reasoned, not measured.** At 10 million facts, several tops paid a whole second scan for 2 or 17 buckets, because one group of the answer had been
no candidate. A sixteenth is already dear there. At 1.5 billion, one slice is a 3,200th, so the sample is now taken again, of up to a 128th, until the last group has 24 rows in it.

**A bit for each likely hash**, tested before a second scan looks for a row's slot, took those steps from 17.8% of `wide_top` to 15.4%. That is not worth its 25 lines
(`experiments/scan_replay/likely_hashes.patch`).

## Floors

On 400 machines, tops' replies were half of all reply bytes, and a byte cost about 30 ns at each end. A census sent every bucket, at two or three bits each, though nearly all were far below the last group.

| Design | Verdict |
|---|---|
| Fewer buckets | It saves bytes only until the noise nears the last group, and then costs a scan |
| Each node sends only its fullest bucket | Enough where the last group has hundreds of rows on each node. One participant's rows spoil it for the rest |
| **Each reply leaves out what is under its share of two fifths of the last group** | Chosen. It is the same when the share is 0, and the merge is still an addition |
| Keeping each row's hash on the node for the second scan | Not built. By the profile it saves a tenth on three nodes, and on 400 most tops have no second scan |
| No sample, and always two scans | Not built. The second scan costs three times the sample |

`experiments/scan_replay/wide_tops.cc` solves unfiltered tops over 120 million facts of 35 dimensions, as 32 nodes and two mergers would. These are kB for one of 20 statements, whose answers were the same.

| | A request | A node's replies | Of those, the census | A merger's |
|---|---|---|---|---|
| Before | 166 | 1,644 | 535 | 18,632 |
| Floors and lists, 4 L candidates in place of 6 L, packed as steps between codes | 51 | 324 | 281 | 915 |
| And a bitmap of the used cells before the planes, and a surer sample | 50 | 236 | 182 | 900 |

One statement that had exchanged hashes made 1,085 and 17,364 of the first line. On 11 million facts, floors alone took a census from 426 kB to 255. Two statements of the 20 still sent 1.6 and 2.1 MB:
their last groups have under one row in 500,000, so a node's share of the floor is 0. Any proof needs at least that many buckets, and each node must say which of them its rows are in.

**A floor needs a last group that isn't overrated.** The sample's count was, whenever a few participants made it. So it now counts two halves of the participants, and goes by the smaller.

**More candidates don't spare the second scan on a small table.** With 10 L + 6,000 and with 4 L + 1,500, 60% and 62% of tops took one. The groups that it finds were never in the sample.

## Coarse hashes

The worst seconds on 400 machines came from the one wide top in sixty that went on to exchange hashes, for 150 to 620 core-seconds. Of 600 wide tops on 11 million facts, seven had a last group of under one row in 1.2 million.
At 1.5 billion facts, by proportion, those have 30 to 1,000 rows, and a bucket of the largest census has 180.

| Design | Verdict, by arithmetic at 30 ns a byte at each end |
|---|---|
| A census of 2^25 buckets, through the tree | 70 core-seconds, but each merger takes in 100 MB, and it still fails under 130 rows |
| A second census among the first one's suspects | It helps only above 250 rows. Refining more rows, in an exchange, serves those |
| **Hashes of 29 bits in place of 54, sorted, and cut by range** | Chosen. About 10 bits a row at the first hop, which a unit test checks, and 6 at the second, against 54 at each |

This was not run at that size. Fine hashes are sorted too, and with the cheaper sample eight `unique_top` statements took 539 ms of the nodes' CPU each, against 798 and 847.

**A census for every flat top was a wrong guess.** It took the place of hashes for most small wide tops, but `unique_top` then paid a census and up to three scans before its hashes. Pairs in the sample
can't tell many groups of two from a few of ten. Groups with three rows can.

## Where the time is

The aim was a third of 0.3.1's CPU. **These changes did not meet it.** Three one-thread nodes with 11 million facts of the ordered shape took turns with 89a547e6, on a machine at a load of 110 to 160. Answers were the same.

| Nodes' CPU, ms a statement | Before | With the above, and tiles |
|---|---|---|
| 60 `wide_top`, the first pass after a start | 141 | 149 |
| Later passes | 130; 125; 149 | 97; 94; 112 |
| 8 `unique_top` | 908; 955 | 758; 742 |
| 30 `wide_groups` | 63; 66; 52 | **71; 72; 56** |

A row's hash is now a sum of terms from tables by code, and small levels share a table. That took hashing from 21% of the profile to 15%. A row then adds to its bucket, whose lowest bit says whether
to look for a candidate. Counting a candidate's rows there too, and taking them out at the end, was about a third quicker in a loop by itself than leaving them out. Blocks of 2,048 to 16,000 rows made no clear difference.

| Work, before the scan fetched ahead | Share |
|---|---|
| Reading seven keys' codes | 22% |
| Adding their terms | 15% |
| Counting in the bucket, or testing it in the second scan | 11% |
| Looking up the rows near a candidate | 6% |

The rest is flat. Six tops in ten read their keys twice on so small a table, and every one pays for a sample of a sixteenth.

## Straight from the columns

These figures are of whole statements: the first 60 of each class, on three one-thread nodes with 11 million facts of the ordered shape and seed 1. AVX2 was forced on a Zen 5
at a load of 80 to 240. Two clusters took turns at each statement, and their answers were the same, and equal to 0.3.1's.

Before these changes a wide top took 206 to 252 ms there against 0.3.1's 574 to 589, and a wide group 89 to 91 against 176 to 182. Those runs were not in turns.
[An idle Zen 3](one-scan.md#on-a-quiet-machine) had given far worse ratios for an earlier commit, so these say little about that processor.

| Of the 60 wide tops | Scans after the sample | ms each |
|---|---|---|
| 14 whose candidates settle it | 1 | 67 to 178 |
| 43 that group some buckets again | 2 | 25 to 562 |
| 3 that exchange hashes | 2 or 3 | 277 to 1,537, which is a fifth of all |

| Change | Share of the class's profile, before | After, of a smaller whole |
|---|---|---|
| Codes are joined for whole words in 16 bits, and a participant's levels are summed once (`TermSums`) | 33% of wide tops | 26% |
| The same for four or more keys of a `GROUP BY` | 20% of wide groups | 16% |
| Distinct counts of many groups go in the order of their entities, and not through a hash table | 11% of wide groups | 8% |
| Numbers are looked up with no branch | 10% of wide groups | 7% |
| A tally is peeled eight cells at a time | 2% of wide tops | under 0.5% |
| Hashes are ordered by counting, and single ones are dropped unsorted | 8% of wide tops | 5% |

| Time against the build before | Wide tops | Those that exchange | Wide groups |
|---|---|---|---|
| All but the look-up with no branch | 0.76; 0.75 | 0.75; 0.66 | 0.86; 0.97 |
| All, with packed totals and the new fetching, while the host took up to half of the cores' time | 0.89; 0.84 | 0.91; 0.78 | 0.81 |
| The same on 16 million facts of the shuffled shape in several batches, seed 77, for 30 statements once warm | 0.87; 0.90 | | 0.72; 0.76 |

**The look-ups gained less than a model said.** Four of them should take 3 cycles. In a loop by themselves they took 3.5 to 9 on those shared cores, so a row still costs about 8 ns in a census.

The later lines are worse for tops, and the cause wasn't found. One suspect is that joining the codes fetches all of the next block's lines at once, which leaves none to arrive during the look-ups.

**The constants were already about right.** Each setting below took turns at each statement. These are seconds for 58 of them.

| Setting | Nodes' CPU |
|---|---|
| As they are | 8.6 |
| The last group is taken to be as large as the sample's groups of one participant | 8.5 |
| And past a million buckets, each has at least four rows | 9.3 |
| And half the margins over noise | 10.0 |
| Four rows a bucket, half the least margin, and 2 L + 300 candidates | 9.2 |

### Fewer bytes at full size

None of this has run on 400 nodes. The bits are those of one node's four million random hashes, cut and encoded as a tree of 33 by 12 does.

| Hashes | For a last group of | First hop, bits a row | Second |
|---|---|---|---|
| 54 bits | a few rows | 35.5 | 31.1 |
| 29 | 24 | 10.2 | 6.8 |
| 27 | 100 | 8.8 | 4.4 |
| 26 | 200 | 7.9 | 3.0 |
| 25 | 400 | 7.0 | 2.0 |

So hashes are now as coarse as the last group allows. Its size comes from the candidates' totals, or from the sample's groups of one participant. Tops of such groups used to take fine hashes,
since none of them is in both halves of the sample. A census of the most buckets also used to be repeated whenever it had a floor, even if the next floor was no lower.

Zipf's law underrated a small last group mostly by two to ten times, which gives a census too many buckets and too low a floor. A power of two thirds of the rank overrated one top in 60, which then paid a second census.
Three quarters is used, and wasn't timed.

## A sample of rows

`experiments/scan_replay/statement_replay.cc` solved recorded statements as three nodes would, with AVX2, on a Zen 5 at a load of 100 to 360. It leaves out the network and the gateway, and its cache was warm.
*Day one* is 11.25 million facts of the ordered shape and seed 48151. *A year* is 15 million of the shuffled shape and seed 92377, with 365 nights in three runs a slice. That has the year's end's long histories,
but 5 million facts a node and not 8.75. Contenders took turns at each statement, and every answer had the same digest. **Equal contenders differed by up to 9%** in the early trials, so trust the counts of scans before the times.

| Of 140 wide tops | Day one | A year |
|---|---|---|
| Scans that group some buckets or hashes again; scans for hashes | 96; 7 | 121; 2 |
| CPU of the sample; the census; those scans; hashes | 8%; 59%; 27%; 6% | 8%; 53%; 36%; 3% |

The second scans aren't false alarms: 47 of 49 found a group that reached the bar. Such a group is mostly one participant's, so a sample of a sixteenth of the slices misses fifteen in sixteen.
A sample of every slice's rows sees them. It costs twice as much for each row, and helps only where the last group has about 250 rows or more.

These are single runs of 70 to 120 statements, as CPU over that of the build before.

| Design | Day one | A year |
|---|---|---|
| Always a sixteenth of the rows, in whole words of 64 | 1.04, 1.09 | 0.88, 0.92 |
| A quarter of the rows of a quarter of the words | 1.05 | 0.92 |
| Rows only after slices have shown one participant's group of two fifths of the last | 1.02 | 0.94 |
| **The same for a tenth, with half the floor** | 0.99 | 0.89 |

The last was chosen, for tables of up to 128 slices. These are three runs of it, on the 140 statements above, which it wasn't tuned on.

| | Day one | A year |
|---|---|---|
| Samples of rows | 11 | 58 |
| Scans again | 87 | 79 |
| CPU | 0.96, 0.96, 0.99 | 0.94, 0.93, 0.91 |

**The aim of a third is still missed, and this does nothing at 1.5 billion facts,** nor for the tops that exchange hashes.

### What gained nothing

The profile is flat. On three whole nodes, joining codes and looking up their terms took about a quarter, unpacking what wasn't cached about 12%, counting 9% and finding candidates 7%.
Doing every look-up twice made a top 1.20 times as dear, and joining twice 1.06 times, which bounds what a better kernel for either can save.

| Tried, in one or two runs | CPU |
|---|---|
| 2 L + 300 candidates; 8 L + 4,000 | 1.04; 1.04 and 1.05 |
| A sample of a 32nd; half the margins over noise | 1.00; 1.03 |
| Up to three buckets a row, twice the least number, and single participants' groups in the estimate | 1.00 and 0.99 |
| Shared tables of 512 terms; of 32,768 | 1.10; 1.06 |
| No fetching while codes are joined, which was a suspect above | 0.97, and 1.02 for wide groups |
| Wide groups: numbering all of up to 65,536 cells, which spares a look-up | 1.00 to 1.11 |
| Wide groups: minimums and maximums with no branch | 1.00 to 1.01 |

Wide groups take one scan. About two fifths of it are look-ups and updates at random in 10,000 to 40,000 groups.

### Large tables

`wide_tops.cc` solved 70 tops of 120 million facts, with a sample of 20 slices, where a full table's has 32. None needed an exchange. Five sent 1.6 to 1.9 MB from each node, which was over half of all the bytes.
Their last groups had 53 to 107 rows, and the sample put them at 1 to 27, partly because a node names no group that it sees once. By arithmetic, correcting for that would save three of them a third
of their bytes, since a tally is already near its entropy. It wasn't built.

## The strategies of 0.5.0, step by step

### Pruning

For a limit of L:

1. **Sample.** A few slices are grouped, and their largest groups become *candidates*. If single participants' groups may reach the top of a small table, a few rows of every slice choose them instead.
2. **Census.** One scan totals each candidate exactly. Every other row is only counted in a hash *bucket*.
   There are enough buckets for an ordinary one to be far below the Lth group. A reply lists only the buckets above a floor, which bounds the rest.
3. **Refine.** No group has more rows than its bucket. So if the Lth candidate beats every bucket, the candidates hold the answer.
   Otherwise another scan groups the rows of the buckets that reach it.
4. If too many buckets reach it, the census is repeated once with more buckets. After that, hashes take over.

Candidates are matched by their exact keys, so the hash never decides an answer. For an order by anything but a count, each bucket keeps a total that bounds that aggregate.

Nothing bounds an average or an ascending sum under a `HAVING` that many groups pass, nor an order by a percentile, a
variance or an expression of aggregates. Every group is then computed, as it is where the groups' sums are all about equal.

### Hashes

Where even the largest groups have only a few facts, buckets rule nothing out. But no group has more rows than the hash of its keys:

1. One scan lists the hash of each row that is no candidate's.
2. The nodes exchange the hashes by value. Each partition reports its commonest, and the most rows that any other has.
3. A second scan groups the rows of about L of those hashes, and the candidates. Only these groups get keys and aggregates.
4. If fewer than L beat the other hashes, the rest of the answer ties with those, and is found among the first values.

In a large table, much shorter hashes are tried first, since they cost less to exchange. If two groups have the same hash, both are computed, which costs time but never changes an answer.

### First values

Very many groups can tie, as at NULL in `ORDER BY sum(x) DESC`, or at a count of 1. The
next keys in the order then settle which are first. A scan counts the rows for each value of the first such key, and only the first few values are
grouped. If they have too few groups that tie, more
values are taken, and in the end another strategy takes over.

### Passes

Each pass is an exchange of as many hash buckets of groups as fit. Only the best groups so far are kept between passes. So memory limits a statement's answer, and
not its number of groups, unless its grouping sets have no key in common.
