# Twelve disks at once

A scan asked for a column just before it copied it, and waited. So one scanning thread kept 0.9 of twelve disks busy, and a disk that hung took the thread.

## Designs

| Design | Verdict |
|---|---|
| More scanning threads than cores | Not built. Six kept 3.9 disks busy, each needs its own tables, and a hung disk still takes them all |
| Reading into the node's own buffers, with `io_uring` | Not built. The page cache already shares a read between statements, and [room matters more than policy](short-memory.md) |
| Listing a request's reads before it is queued | Not built. Only the scan knows which passes its participant sets spare it, and the zones must be read first |
| **A pass lists what it lacks, and its slice stands aside** | Chosen. Nothing has been added to the answer by then, so the slice simply starts again |

## Results

One node of one thread had 11 million facts in 64 slices, 800 MB, and was told that 220 MB could be cached. Each of twelve FUSE folders served one read at a time, with seeks of 8 ms and 200 MB/s.
Four had six slices and the others five, so 10.7 disks is the most that can be busy on average. **Memory was not really limited:** the files were evicted before each line. The machine was at a load of 150 to 260, and each figure is one run.

| Sixteen statements of `hard` at once | Seconds | Disks busy, on average | Share of the time that the scanning thread waited for a page |
|---|---|---|---|
| The first version | 5.9 | 7.1 | 59% |
| Asking again after each wait | 4.9 | 7.8 | 69% |
| And listing a participant's dimensions with the zones | 3.9 | 9.0 | 1% |

The last build took 4.5 s in another run, with 7.6 disks busy on average, and 9.9 in the median tenth of a second. For four statements alone, that median was 9.6 to 10.7, and the average 6.6 to 8.1,
since it includes the planning and the last scans.

Six statements alone read 0.5 to 1.2 times the bytes that they copied and verified. Under 1 means that a block was copied twice. Eight copies of one statement at once read 69 MB and copied 394.

**The filter reads a participant's dimension while it is still being bound**, before any fragment is ruled out. I took those waits for the cache dropping what had been listed as present. A test that zeroes all
of a file that a scan hasn't asked for had been failing for the real reason all along.

**A second thread for each disk** made the disks busier, and no quicker: two slices' reads took turns, for a tenth to a half more seeks.

## Files four times the memory

Steps, the making of participant sets and the reading of cuboids now stand aside too. One node of one thread had 744 MB on the same disks, and a cache of 93 MB. A program held its page cache to another 93 MB
by evicting the oldest pages ten times a second, so that peaked at 146. The node, the disks and that program shared four cores, at a load of about 170. Each figure is one run.

| | Seconds | The node's CPU | Disks busy | MB read | MB copied and verified |
|---|---|---|---|---|---|
| 64 statements of `hard`, 16 at once; another 64 | 52; 37 | 35; 25 | **4.0; 4.6** | 2,295; 1,695 | 3,796; 2,829 |
| Six alone, with no page cached | 0.2 to 2.0 | 0.1 to 2.0 | 1.6 to 6.6 | 0.3 to 1.3 times the next | |
| Two windows over participants, likewise | 1.4; 1.2 | 1.4; 1.2 | 1.0; 0.6 | 77; 25 | 145; 47 |

So reads stay under 1.5 times what is used, but **ten disks were not busy.** The node was computing for two thirds of the time. About a fifth of that went to starting and ending a thread for each read.

With 16 threads on four cores and all files in memory, a node's scanning threads slept 341 times in 25,310 scans of a slice, and locking took 0.2% of its CPU. Sixteen real cores were not tried.

## Left

- A page that is evicted just before its use, or a slice taken to be resident, can still hold a scanning thread on a hung disk. So `ExchangeGate` stays.
- A filter whose index is in the cache still has its columns listed, and so do the keys of a filter that no row passes.
- Marking one use in four, so that a large scan's pages are evicted first, rests on [one earlier run](short-memory.md#what-a-better-eviction-policy-could-give). It was not measured again.
- Each read still starts a thread. Keeping it for the caller's next read was built, but two cluster tests then failed once, for no reason that was found, so it was left out.
