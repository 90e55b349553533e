# The cache's size, and its heap

At the year's end's density, 2.33 times the facts [cost 3.3 times the CPU](avx2-scans.md#on-a-quiet-machine). The guess was that the cache is too small. **It was too large.**

0.3.1 has the same ratio, with another cache altogether. The likelier cause is the statements: nearly all rows are then of the latest year, so periods rule out little, and scans chose 30% of the rows that they read.
Copying, verifying and unpacking took about 9% of a node's profile, and no function had 5%.

All figures are from a virtual Zen 5 at a load of 90 to 300 on 32 cores, on the ordered shape. Each is one run.

| Replaying 1,200 scans of six slices, after 1,600 | CPU, over that with 149 bytes of cache a fact |
|---|---|
| 400 bytes; 115 | 1.01; 1.04 |
| 149 bytes, in small pages | 1.14 |

## What a full cache did

A node of 2,048 MiB cached 1,245, had allocated 1,408, and kept 1,750 resident. The allocator rounds long arrays up, and huge pages fill the gaps between them.

- The node was then too full to join pages, so only 40 to 80% of its heap stayed in huge ones.
- It was also at the very point where anything else evicts. An evicted array's memory can't be given back while its neighbours live. The account counts that waste, and so evicts more and refills nothing.
  One night of 23,000 facts a node left the cache at 690 MiB in one run and 1,025 in another, where it stayed. [Separate machines showed it first](tail-at-400.md).

## Designs

Three one-thread nodes of one cluster each had a design, and served `hard` to 250 clients in nine to eleven rounds of 800 new statements. Their cores differed by 15%, so they swapped cores five times a second.
The figures are CPU for a scanned row over that of the old design's node, in the last four rounds. **Rounds of one run differed by 5% or more.** Answers weren't checked in these runs.

| Share of `memory_mib`, and heap | With no load | With two nights loaded | Resident, MiB | The cache after a night |
|---|---|---|---|---|
| Five eighths, general | 1 | 1 | 1,750 | 55 to 88% |
| Five eighths, its own | 0.99 | | 1,600 | 98% |
| Three eighths, general | 0.97 | | 1,150 | |
| Half, general | 0.95, 0.93, 1.01 | 0.95, 0.95 | 1,550 | whole |
| **Half, its own** | 0.96 | 0.96 | 1,300 to 1,400 | whole |

So the smaller share gives all of the gain in CPU, which is about 4%. The heap adds none. It was kept because it leaves the page cache 200 MiB more, and because a build that does evict no longer shrinks the cache for good.
`ArrayHeap` gives each array the smallest gap that it fits. Indexes and participant sets stay with the general allocator.

## What failed

| Tried | Why not |
|---|---|
| Giving back every gap of 64 KiB; or all gaps, once they come to a sixteenth of the arrays | As indexes displace columns, 3,000 gaps of 157 MiB in all are left everywhere. Returning them broke up most huge pages, and joining those again takes a minute: CPU was 1.00 with two nights. The bar is now a quarter, which one run still passed once |
| Remembering which gaps were given back | Making a huge page brings them back unseen, so the heap asks the kernel |

Half of 0.3.1's CPU is out of this design's reach. Statements that choose over half of the rows take about half of the time, at 2 to 4 ns a row in some ten passes.
