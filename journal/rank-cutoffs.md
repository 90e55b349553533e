# Bounded ranks after a night

## The problem

On [400 machines](one-budget.md#four-hundred-again), nine `two_ranks` that began after a night's commit had no answer two minutes later. The statement ranks a week's facts in two unrelated partitions, both by `cost DESC`, and keeps the rows whose ranks add up to at most K, from 100 to 5,000.

I traced it on twelve one-thread nodes in a grid, each with as much of the night as one of 400. **It is plain volume.** Four probes split the large day into ranges, and then every row of the week went through both exchanges.
No key was on one node: the busiest took at most 1.3 times the mean. Each node spent 0.2 to 0.3 s, and the answer had a few thousand rows.

By proportion, 400 nodes move 280 million rows, or 3.5 to 4.5 GB, for about 100 core-seconds, before the messages of a larger grid and a tunnel's cost for each byte.
The mix asks for one every five seconds. So this class alone wants about half of the eighth of each core that heavy work gets, and more with those costs, beside the wide tops that already filled it.
That would make a queue that grows, but **the two minutes weren't reproduced.** I also suspected that a late asker finds its piece expired and runs the earlier stages again. I didn't see that, and changed nothing there.

The least work is a scan of three columns of 140 million rows to count them, another to pick the dearest, and a sort of under 2% of them.

## Options

A rank is at least 1, so a bound on a sum or a product bounds each. If every function of the window sorts first by one key, and looks only at earlier rows and peers, then dropping all the rows past some value of that key changes no other row's results.
The value must have K rows of each partition before it, or all of that partition's rows. Only the chosen option was built.

| Option | Verdict |
|---|---|
| More priority | It takes the same CPU from the statements whose p99 matters |
| Each sender keeps its first K of each partition | The other rank counts rows that this one drops. A sender also has fewer than K rows of most partitions |
| A value for each partition | Likewise wrong for the other rank |
| Rank the distinct values in a probe | Two sexes of one day have up to 175,000 costs each here, and the second rank has millions of combinations |
| A percentile of each partition | It needs their sizes first, so more rounds, and doesn't say how many rows are left |
| **A sample proposes about thirty values, and one scan counts each partition's rows between them** | Chosen. Any sample gives the same answer. The test joins the scan's own filter, and the count shows that no ranges are needed |

It is tried only where a probe of partitions would be: from 4 million rows, expected or found. So before a night the statement makes the requests that it did.

## Numbers

6 million facts and a night of 4.5 million, with `repartition_rows` at 20,000, so that the week is past that threshold. K is scaled by the partitions' sizes, so 150 stands for 5,000.
One build ran with the pass off and then on, once each, on a very busy machine. The answers were the same.

| Second key; days; K | Nodes' CPU, s | Rows exchanged | Megabytes | Requests |
|---|---|---|---|---|
| `care_setting`; 8; 75 | 2.7, 2.9 to 0.25, 0.33 | 8,315,000 to 132,000 | 101 to 1.1 | 5 to 3 |
| `clinic`; 4; 150 | 2.4 to 0.24 | 8,155,000 to 88,000 | 118 to 0.8 | 5 to 3 |
| `provider`; 8; 150 | 3.5 to 0.26 | 8,315,000 to 197,000 | 138 to 2.3 | 5 to 3 |
| `diagnosis_block`; 6; 5 | 3.3 to 0.24 | 8,251,000 to 7,400 | 123 to 0.1 | 5 to 3 |
| `clinic`; 8; 2,500, which is a third of the smallest partition | 2.8 to 1.6 | 8,315,000 to 3,353,000 | 122 to 42 | 5 to **8** |

By proportion that is 8 to 10 core-seconds at full size, and up to about 3 million rows in each exchange, which is no longer heavy work. It hasn't run there.

## Left

- One partition with few more than K rows, such as a stray day, puts the value late for all, and the two probes are then wasted.
- Nothing is cut off if the functions sort by different keys, if one needs later rows, for a bound on `dense_rank` alone, above another exchange, in a `WITH` query that is read twice, or in an export of several parts.
- The statement still takes five rounds, one after another, so it will be among the slower ones under load.
- Wide tops that exchange hashes are as they were.
