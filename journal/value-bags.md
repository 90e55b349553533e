# Percentiles, the mode and DISTINCT

The aim is twice the CPU of a plain `GROUP BY` with the same keys, sets and filter. Figures are ms of CPU a
statement, over all processes, from 32 clients, with cubes and the result cache off. The machine was at a
load of 20 to 140, and repeats differ by a fifth. The filters choose about three quarters of the rows.

There have been four designs for percentiles. The first two are under `experiments/`.

| By region, 10 million rows | Bins as keys (0.1.0) | Each thread's own window | A sample of values | A sample of bins |
|---|---|---|---|---|
| Plain | 12 to 19 | 16 | 16 | 13 |
| Median of `cost` | 61 | 41 | 32 | 21 |
| Median of `lab_value` | | 33 | 37 | 27 |
| Quartiles of `cost` | 72 | 77 | 40 | 27 |
| Quartiles of `lab_value` | | 70 | 59 | 32 |
| Deciles of `cost` | | 252 | 70 | 40 |
| Median under `ROLLUP` of two keys | 71 | 95 | 40 | 25 |
| Median by `site`, 1,464 groups (plain: 22 to 27) | 667 | 231 | 215 | 80 |

The first column is from another sitting, in which the second design's median took 25.

## Bins as keys

It counted by bin and then collected the wanted bins ([narrowing.md](narrowing.md)). Both scans went through
the general path: a `BIN` column, a hashed key and a hashed pair for each row. The profile was flat, with 13%
in its largest entry, so tuning had little to work on. Kernels for it were estimated at 1.7 plain queries at
best, and passed over. Today's design is close to that one.

## Each thread's own window

Slices are fair samples, so each thread can be its own sampler. After its first slice it kept a window of
ranks around the wanted one and counted the rest, and merges intersected the windows. That is one scan, with
about 16√n values a group in any message. It did well for one percentile of a few groups, and only then:

- A thread sees one to eight slices, and had to keep the whole of the first.
- Each percentile of each grouping set had its own window, and so its own comparison of every row.
- A participant's rows are alike, so the margin was 16 deviations where independent rows need 5. For a
  site, that is most of its values. Of 32 percentiles of a value fixed for each participant, 22 still missed.

Its steps took the median of `cost` from 46 to 25: selecting rather than sorting, sorting rows into runs
of one group, and sending windows unsorted.

## A guide from a sample

All threads get the same windows, from a first round. A finest group gets its own and those of every coarser
group that it is part of. One comparison of a row with a vector of edges then serves every percentile and
set, and bags roll up by addition. A bag lists the gaps that it only counted, so whether a rank is known is
checked on the bag alone. A wrong guide, or two groups with one hash, can cost a scan but not an answer.

| Option | Why not |
|---|---|
| Sample rows of every slice, so that no margin need be measured | A filter that chose one row in 80 still cost 6.4 against 12.3. Every cache line is read |
| Keep the values on the nodes between rounds | State that hedges and retries would have to follow. Not built |
| A sketch | Not exact |
| Filter the second scan by the union of all windows | Estimated at a fifth of the time by site, and only while groups share a distribution. Not built |

**The first version sampled values**, an eighth of the rows of a quarter of the slices. I had priced a value
at 10 ns from thread to answer. It took 30 to 40, in about ten passes that were each bound by memory, so the
sample and the windows were half of the time. Counting bins costs about what a sum does, so the sample became
eight times as large, and the windows a third as wide. By site, the bins of all the slices beat a sample, 85 to 135.

**Bins** are the top bits of a double, or of an integer read as one, so they need no round of their own. They
fail for values with a large offset, which is seen from how few are used, and mended by one more round.

**The margin is measured.** The sample is two halves, and how far their quartiles differ gives the variance.
With few groups that estimate is itself rough, so the margin grows as Student's t does, to at most four times.
Of 100 percentiles each, by five keys, none of `cost` or `lab_value` needed another scan. Of a value fixed for
each participant 4 did, all by one key.

**The formulas**, for N rows, G groups and K percentiles. A window spans about 4.2 deviations to each
side, so from one slice in s, windows keep about 3.6·K·√(s·G·N) values. Past N/16, or 3 million, all slices are
counted. With B bins to a doubling, a window of one bin keeps about N/4B values, at 30 ns. Each thread pays 0.3
ns for each of 12·B·G cells. The sum is least at B = √(2·K·R/G) for R rows a thread, and R is taken as
150·√N. Half or twice that B took 103 and 90 by site, against 85.

**Kernels.** Comparing one row with a vector of its group's edges took 1.1 ns, against an estimate of 0.6. The cost
followed the count of instructions. With up to 32 groups, an edge of every group fits four AVX-512 registers,
and eight rows are compared at once.

## The mode and DISTINCT

Sorted lists of values and counts took 14 plain queries for `cost`. A bound on heavy hitters can't help: its
most frequent value is hardly more frequent than thousands of its neighbours. So every value must be counted.

A thread sees about as many rows as `cost` has values, so the cost is in clearing, listing and merging
counters, and not in filling them. They are now bytes, which stay bytes through merges and go as bit planes in
messages. What they carry goes to the sorted list. Each group's range grows for as far as its values are dense.

| | Sorted lists | Bytes | Addresses by vector | Bits |
|---|---|---|---|---|
| `mode` of `cost` by region | 241 | 48 | 37 | |
| `count(DISTINCT cost)` by year | 195 | 49 | 33 | 19 |

Prefetching the cells gained nothing, nor did storing 1 rather than adding, nor making ranges 4 or 16 times as
eager. It is the megabyte or two that each thread touches, which is why bits helped, and why the mode stays at
nearly three plain queries. Roaring bitmaps weren't tried: they hold no counts, and adding to one searches for
a container.

## Why ROLLUP of bags was once quadratic

Adding one bag to another merges two sorted lists into a new one, which takes as long as both. Rolling up
went through the fold that serves sums, which adds each finest group to its parent in turn. So the total's list
was rewritten once for every group: G merges of up to all its values. Merges of threads and nodes work the
same way, but have a few dozen parts, where a `ROLLUP` by site has 1,464. Bags are now added by halves, so a value is
copied log G times. Loose values are appended and tallies added in place, so only sorted lists need it.

## Where it stands

Seed 5, 9 million rows, which nothing was tuned on. "Before" is each thread's own window, with sorted lists.
Every answer was the same in both builds.

| Times the plain query in the same sitting | Before | Now, in two sittings | Now, one client | ms now | Plain ms |
|---|---|---|---|---|---|
| Median of `cost` by region | 2.4 | 1.5, 1.6 | 1.8 | 21 | 14 |
| Median of `lab_value` | 1.5 | 1.1, 1.0 | 1.2 | 25 | 23 |
| Median of a value fixed for each participant | 3.1 | 1.3, 1.5 | 1.7 | 43 | 34 |
| Quartiles of `cost` | 5.7 | 2.0, 2.1 | 2.1 | 27 | 14 |
| Quartiles of `lab_value` | 2.6 | 1.5, 1.4 | 1.5 | 34 | 23 |
| Deciles of `cost` | 16.5 | 3.3, 3.4 | 3.3 | 45 | 14 |
| Median under `ROLLUP (region, sex)` | 4.5 | 1.5, 1.6 | 1.7 | 27 | 18 |
| Median under `ROLLUP (region, clinic, site)` | 11.4 | 2.8, 3.3 | 3.9 | 139 | 49 |
| Median by `site` | 9.0 | 3.4, 3.3 | 4.9 | 88 | 26 |
| Median by `diagnosis_code` | 9.4 | 6.9, 9.4 | 10.4 | 393 | 57 |
| `mode` of `diagnosis_code` | 2.0 | 1.2, 1.3 | 1.5 | 44 | 38 |
| `mode` of `cost` | 13.5 | 3.1, 2.8 | 4.5 | 42 | 14 |
| `mode` of `cost` by `site` | 19.9 | 12.5, 12.8 | 13.6 | 321 | 26 |
| `mode` of `lab_value` | 21.7 | 10.0, 9.0 | 8.9 | 229 | 23 |
| `count(DISTINCT diagnosis_code)` | 1.5 | 0.8, 0.8 | 1.0 | 29 | 38 |
| `count(DISTINCT cost)` by year | 12.3 | 1.6, 1.7 | 2.5 | 22 | 14 |
| `count(DISTINCT lab_value)` by year | 14.7 | 8.5, 6.7 | 8.2 | 195 | 23 |

The benchmark's own medians went from 20 ms to 15, and from 31 to 20 with one client. Its percentiles of
`duration_min`, which one array of wide counters had served, went from 10.2 to 11.2, and from 16.5 to 13.3.
Held to AVX2, the median of `cost` was 1.8 plain queries, its quartiles 2.2, its mode 3.5 and its distinct count 1.7.

Plain is `count(*)` and the sum of the same column, or the maximum of `diagnosis_code`. That of `lab_value`
is by region throughout. What misses:

- **Many groups, or many percentiles,** take two whole scans, which is already twice. Each thread also makes
  and merges a bag for each group, twice. At 14,000 groups that is most of the time, and little or nothing was gained. One
  array for all groups would mend it, but `States` is a list of bags.
- **The mode of a wide column,** by the size of its counters. By site they are too sparse, and stay loose.
- **Doubles that all differ** must each be sent and sorted. [Shares](shares.md) keep that off the gateway when
  it is large.
