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

**A result that these figures don't explain.** With all 32 threads serving the benchmark, one run on AVX2 reached 96% of the AVX-512 throughput, where the replay, on a few threads, makes it half as slow again. That run is within the noise of a third, but together with the instruction cuts that gained nothing it suggests that a full machine is bound by memory. If so, a shared pass (`row-order.md`), which was also timed on only a few threads, would gain more there, and is the next thing to measure.

## What is left

There is no single bottleneck. In a running cluster:

| Work | Share of scan time |
|---|---|
| Filtering on planes, mostly waiting for memory | 17% |
| Scattered additions, minima and maxima | 15% |
| Unpacking measures | 14% |
| Compacting bits and group numbers around NULLs and segments | 15% |
| Decoding and numbering keys | 10% |
| Distinct counts | 9% |

A statement that chooses under 1% of the rows still costs 60% of the average, since it reads the planes of three or four conditions. Halving the total would need every row of this table halved. Larger gains must come from not scanning: 17% of scan time went to statements with no filter, and 22% to those with one condition, which cubes can take.
