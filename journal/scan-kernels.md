# The scan kernels

Scans are two thirds of the machine under the mixed workload, so they decide throughput. Figures are from `experiments/scan_replay`: recorded statements that no cube answers, on 5 million generated facts. "Quiet" is a separate 8-thread virtual machine (AMD Zen 5) with all threads scanning. Its rounds differ by up to 10%.

The average such statement reads 7.9 million of 10 million rows after pruning, chooses 2.05 million, touches 35 MB and has 91 groups.

## Choices that were made before measuring

- **Measures are packed side by side, not in planes.** Summing on planes costs groups × bits popcounts whatever the filter, and a rare row would touch 20 cache lines instead of one.
- **Groups are numbered as they appear.** A drill-down to sites within one clinic has 20 groups out of 10,000 labels, so its states stay dense. Several keys are numbered a pair at a time, which puts no limit on their number and lets a `ROLLUP`'s sets share their prefixes.
- **A double is summed as integer limbs** on a fixed grid of 44 bits, with the same code as integers. Most columns need two limbs. It needs no statistics, and any range of exponents works. An exact accumulator for each group was the alternative, and remains for NaN and infinities.
- **Rows with a value are counted as all rows less the NULL ones** when NULLs are the fewer, so `avg` of a full column needs no count of its own.

## Steps

| Step | Core-ms a query, quiet |
|---|---|
| Decode whole vectors of codes and values, drop the unchosen with a compress, look keys up in registers | 9.3 to 10.2 |
| Read the next block ahead, and keep each level's parsed view | 8.7 to 9.7 |
| Take few rows by position; count rows in a sum's high bits; keep the places of rare NULLs; bits between bytes and pairs for distinct counts | 8.7 to 9.5 |

On the shared machine, run side by side, the first and last of these took 6.2 to 6.7 and 5.6 to 6.1, and turning reading ahead off cost 7%. An earlier version, which read every chosen row by its position, was replaced on seeing that the workload chooses a fifth of the rows and not 3%. It was never timed.

## Wrong guesses

**The estimate was 2 cycles a row, and the first measurement was 5 to 6.** A micro-benchmark showed why. These virtual CPUs share their cores, so one scattered addition takes 0.5 ns rather than 0.3, and a first touch of a page takes 400 to 530 ns, against 0.03 to 0.05 ns a byte for a long stream.

**That made memory latency look like the whole problem.** It isn't. Huge pages in the guest gained nothing (17.0 against 17.1 ms on 10 million rows), and reading ahead gained a tenth. Replacing the prefetches with real loads, so that the waiting showed in one place, put it at 22% of the time.

**Each later step was expected to gain 5 to 15%, and together they gained about 5.** Blocks of 8,192 and 32,768 rows are no different from 16,384.

**Cutting instructions gained almost nothing.** A last round unpacked with one permutation instead of two, gave wide values vectors too, compared ranges on a measure in place, counted up to 24 groups by comparison, and skipped compaction for whole blocks. Each was expected to give 2 or 3%. Side by side on the busy machine, five rounds took 8.76 to 9.17 ms before and 8.54 to 9.21 after. With everything in the cache, by repeating each query on small slices, it was 6.5 to 7.2 before and 6.5 to 6.8 after, against 9.7 to 10.4 for the same slices out of memory. So memory is nearer 35% of the time than 22%, and time saved in one kernel goes to waiting in the next.

These also made no difference beyond the noise: shorter top-level prefixes at the price of 4% more bytes (1% fewer bytes read), and fragments of 1,024 or 16,384 rows instead of 4,096 (4% fewer or 7% more bytes read).

Four more ways to read ahead ran side by side against 7.7 to 8.2 ms. Touching each page two blocks early took 7.8 to 8.4, fetching every other line 8.6 to 9.2, and huge pages in the guest 7.6 to 8.1. The non-temporal hint took 7.4 to 8.2 and was the quicker in all four rounds, so it stayed. Reading segments' participants only when a query needs them took 8.1 to 8.7 against 7.9 to 8.6, which proves nothing, and stayed because it reads less.

**On AVX2, compressing 16-bit lanes was a quarter of a scan**, which took 15.4 ms where AVX-512 took 8.6. There the codes are now widened to 32 bits first, and it takes 12.7 to 13.0.

**That a full machine is bound by memory.** With all 32 threads serving the benchmark, one run on AVX2 reached 96% of the AVX-512 throughput, where the replay makes it half as slow again. Together with the instruction cuts that gained nothing, that pointed to memory. It was wrong: see the next two sections.

## A better meter

Everything above was timed in rounds that differed by 10%, looking for gains of 3%. "Cutting instructions gained almost nothing" was a statement about the meter. Two changes made it good to about 1%, on a machine at a load of 30 to 60:

- Builds take turns, 64 queries at a time (`in_step.py`). Running them at once, on the same cores or on different ones, still left 10 to 20%, since they finish at different times and the machine drifts.
- Queries are shuffled. In a session's order each one finds the last one's columns in the cache.

Two copies of one build took 16.21 and 16.20 ms. The figures below are ratios within one such run, on 10 million facts and 1,305 recorded statements, with equal digests of the answers.

Giving every slice the same file, so that all reads hit the third-level cache, then showed where the time was. With the first step below in place, it saved 27% for statements that choose under 1% of the rows, 25% up to a tenth, and 10% above that. So instructions were four fifths of a scan after all.

| Step | Time against the step before |
|---|---|
| Prefetch in a trickle from inside the kernels, into the first-level cache | 0.89 |
| Take rows by position only below one in 64, not two | 0.99 |
| Entities of segments in 16 bits; long lists of codes matched in registers, a page of 1,024 at a time, instead of gathered | 0.95 |
| A group's rows counted with its first sum; nothing counted for a minimum or maximum | 0.98 |
| Keys looked up as bytes; the form of a distinct count chosen by the last slice's rows | 0.96 |
| A word's rows listed by one compress of bytes, with no loop to mispredict | 0.97 |
| Narrow measures and entities compressed in 16-bit lanes | 0.985 |
| A key's numbers recalled from earlier runs in one pass, rather than learnt a code at a time | 0.99 |

Multiplied, that is 0.73. The first and last builds, compared directly an hour later, gave 0.79, and 0.81 with 32 threads. The trickle alone was then 0.92: its gain depends on how busy the host's memory is.

**The trickle.** A core here gets a line every 7 to 9 ns however it asks, alone or with seven others, with or without huge pages. In a loop with 10 ns of work for each line, prefetching a block's 768 lines at once took 17 ns a line, the same as not prefetching: the core stood still until they came. Spread through the work in eights, it took 13. So each block queues the next one's stretches, and kernels draw on the queue at a pace set by the last block's calls. The non-temporal hint, chosen earlier on four noisy rounds, is 2% slower than the plain one, and fetching into the second-level cache 6% slower. Going 1.5 times as fast as that pace costs 5%, and 0.7 times 4%.

**What made no difference, now measurably**, each within 1%: the thresholds between lists and whole words; the selectivity from which a column is prefetched; eight lanes of cells rather than four (two cost 5% of dense statements); huge pages beyond what the page cache gives; storing every dimension for every row; fragments of 16,384 rows; avoiding the allocations made for each run. Fragments of 1,024 cost 5% and of 256, 21%. Blocks of 8,192 or 32,768 rows cost 2 and 5% of dense statements, and gain 1 or 2% of others. Keeping the places of NULLs in half-empty measures cost 5%.

**Vectors instead of scattered additions** (`few_groups.cc`) sum up to 21 groups by products of bytes, and keep the minima of 64 in registers. By instruction counts they should have taken 4% off. They took 1.6%, for 190 lines, and were left out.

## The benchmark's machine had no AVX-512

All that gained only 12% on the quiet machine, where a query's scans took 17 to 21 ms against 9 on the one used for tuning. Every run there came to about 60 GB/s: 40 MB a query at 1,500 a second, and the same at 30 and 100 million rows. That looked exactly like one group of cores at its limit of bandwidth, and it was guessed to be so for a second time. It is also what any cost proportional to the rows looks like.

So nodes were made to take each slice for 32 waiting queries in a row, to share the third-level cache (`experiments/query_path/slices_together.patch`). In queries a second, on the whole cluster:

| Machine | One query at a time | 32 together | 96 together |
|---|---|---|---|
| quiet | 1,395; 1,524 | 1,440; 1,536 | 1,301; 1,591 |
| for tuning, busy, in turn | 2,620; 2,191; 2,381; 2,004 | 2,124; 2,323; 1,968; 2,143 | |

It gained nothing, and was taken out. The cause showed when a probe of bandwidth, sent along with that trial, failed to compile there for want of AVX-512. The machine had been running the AVX2 kernels, which is why "AVX2" had reached 96% of it. Nobody had printed its flags.

The AVX2 kernels had had one look, and Highway was emulating much of them:

| Step, on AVX2 | Time against the step before |
|---|---|
| Compress, expand and list by tables of a byte of the mask; decode by transposing eight planes at once; take limbs with no conversion | 0.84 |
| Look keys up as bytes, 16 entries to a shuffle | 0.98 |
| List rows by table from one in 64 | 0.99 |

Gathering a long list's bits only for rows still chosen made no difference, and ruling rows out first by eight bits cost 1%. These were timed with AVX2 forced on the tuning machine, where it now takes 1.3 times as long as AVX-512, down from 1.55.

Later steps were timed on that machine itself, with all 32 threads, where a statement takes 16 ms. Giving every slice the same file
saved 25% for statements that choose under 3% of the rows, 13% up to 30%, and 3% above. So it is bound by instructions.

| On Zen 3 | Time against the build without | Kept |
|---|---|---|
| [Row lists](row-sets.md) | 0.93 | yes |
| Both limbs of a double and its count, cut in one pass and added as one vector | 0.99; 0.98 on AVX-512 | yes, since it serves every sum of doubles |
| Load a vector of narrow values as two halves, with no permutation | 0.99 | yes |
| Unpack and compress wide values in vectors, as AVX-512 does | 1.00 | no |
| Compress codes and entities as bytes or pairs, with tables that need no widening | 1.02 | no |
| Blocks of 8,192 rows, for its smaller second-level cache | 1.01 | no |
| Other prefetch hints, and other thresholds for taking values by position | 0.99 to 1.00 | no |

The fifth was expected to gain 4%, as that processor's permutations across halves are slow. Its second pass, to widen what was kept, is the likely cause.

## Other shapes of data

A table unlike the generator's found what the workload hid: 30 independent dimensions, and 4 million participants in 10 million rows. A slice then has 115,000 of them. Sorting a distinct count's pairs by participant visited them all, even for a few hundred pairs, and took 31% of scan time. While pairs are fewer than participants they are now counted in rounds, each of which takes every participant's first group. That is 19%, and the cluster went from 476 to 536 queries a second on eight cores. Using rounds for up to three pairs a participant was worse, at 24%.

With 1.5 million participants, distinct counts were still a third of scan time. Timed alone, a pair cost 3 to 5 ns and a bit 0.6 to 2, even in
bitmaps far past the second-level cache, since the common groups stay in it. So bits now serve up to 48 bytes an item
where they had served 16, and 8 MB where 4. Past about 20 MB they lose. Sorting only a 16-bit group, and not the pair, made pairs a
fifth cheaper. The mixed workload gained 1%.

## What is left

There is no single bottleneck. Before [row lists](row-sets.md), which halve the second line:

| Work | Share of scan time |
|---|---|
| Scattered additions, minima and maxima | 16% |
| Filtering on planes, mostly waiting for memory | 14% |
| Unpacking measures | 11% |
| Decoding and numbering keys | 13% |
| Compacting bits and group numbers around NULLs and segments | 10% |
| Distinct counts | 9% |
| Prefetching | 10% |
| Setting up for each slice and block, and the rest | 17% |

A scattered addition takes 0.4 ns, as it does in a bare loop. The average statement fetches 600,000 cache lines, which at this machine's rate is 5 ms of its 10.5, if all else were hidden behind it. Reusing a filter's rows within a session could save only part of the second and seventh lines, and nothing for cohorts and ad hoc statements, whose filters are the dearest.

## On the hard mix

The same was looked at again for 0.3.0, before building packed additions or sums on planes. These are the 1,200 recorded scans of its five plain classes, on
10 million facts and a machine at a load of 80, without cubes. Statements are weighted roughly as the nodes see them once cubes are learned.

| Rows chosen | Share of the time | ms a statement |
|---|---|---|
| Under 0.1% | 4% | 2.8 |
| To 1% | 10% | 4.5 |
| To 5% | 14% | 6.3 |
| To 20% | 23% | 8.4 |
| More | 49% | 16.8 |

The dearest function is the scattered addition, with 10.5% on AVX-512 and 8.7% on AVX2. Then come prefetching (9% and 7.5%) and unpacking chosen measures (6%). Nothing else reaches 5.2%.
With cubes and the wide classes, on a running cluster, the scattered additions are 5.2% of the nodes' time.

| A prototype's idea | Its gain there | The most that it could gain here |
|---|---|---|
| All of a row's sums in one addition | 9 to 16% | Part of that 5.2%. A count already shares its first sum's addition, and measures with different NULLs add to different rows |
| Sums of few groups on planes of a measure | 6 to 18% | Statements that choose over 5% of the rows into at most 8 groups have 21% of the time, much of it filtering and counting participants. It needs each measure stored twice |
| A lean path for rare filters | half of those | 7%, if it halved everything under 1% |

So none was built. Together they might give a tenth, and the aim of 50 times the peers needs two fifths. What is left is mostly work for each chosen row, and only
answering more statements from cells removes that.
