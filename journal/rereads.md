# Pages that come back different

A section is verified at its first use. If the kernel evicts a page and the device later returns other
bytes with no error, queries were wrong until the scrub came by, which can take days.

| Option | Why not |
|---|---|
| fs-verity, or a file system with checksums | The right tool, but most disks aren't formatted for it, and the default must be safe |
| Lock verified pages in memory | Data may be larger than memory, and an ordinary user may lock 8 MB |
| Verify at every use | A warm scan would read whole sections twice |
| Verify again when the process has read from disk | The scrub moves that counter all the time |
| Verify again when the scan's own thread has read from disk | Built first |

Scans already announce the ranges that they will read, so a thread notes them, and asks the kernel at the end
whether it has started or waited for a disk read. If so, all of that shard's sections are in doubt, since the
kernel may have read around the fault. Each is verified after its next use and before the result leaves.

That left two gaps. Another program may read the page back, and the scan then reads no disk. And a second
scan may use the page and end before the first does.

## Closing them

Whoever reads a page back, it can reach a mapping only through a page fault of one of that mapping's scans.
So minor faults could count too, but the kernel doesn't tell those on files from those on the heap.

| To tell that another program was there | Verdict |
|---|---|
| A write lease, which any `open` breaks | Exact and free. Not built: an `open` with `O_NONBLOCK` would fail, and other readers would wait on a paused node |
| inotify | Not built: 128 instances for each user by default, and it merges events, so openers can't be counted |
| A minor fault, and any disk of the machine was read since (`pgpgin`) | Built. Exact, but the scrub and every other program raise doubt |
| A minor fault, and the kernel evicted or read back any page since | Chosen |

The share of the nodes' CPU, from `perf`, with 32 clients on 10 million rows, all cached. Other work kept the
machine at a load of 37 to 113, and read its disk at 75 to 100 MB/s.

| Signs of eviction | Verifying again | Asking after other scans |
|---|---|---|
| `pgpgin`, and the process's reads | 3.5% | 0.6%, from each thread's `stat` |
| Evictions, and the process's reads | 1.5% | 0.4%, from its `io` |
| Evictions alone | 0.6%, nearly all of it looking up what is sound after one early doubt | 0.4% |

I had guessed that a warm scan hardly ever takes a fault. It is rare, but one doubt costs a checksum of
everything that the shard's scans use, so even the scrub's bursts showed. Over a third of the first figure was
searching the directory for a range's sections, which are now sorted.

For the second gap, a scan that ends asks the kernel about the others that are at work on its shard. Their
count of bytes read is better than their count of faults: it takes 1.1 µs to read, not 2.9, and it grows
before the page arrives, whereas a fault is counted after the page is mapped. Waiting for those scans instead
would tie short queries to long ones.

A third gap turned up on the way. A bitmap's copy on the heap was made from a section that had been verified
earlier, and other scans then used the copy without looking at the section. The copy itself is now verified.

## What is left

The kernel folds each core's count of evictions into the total in batches, and at least once a second. So a
fault that finds no sign is looked into again after 3 s. And both gaps at once, where another program reads the
page back and then two scans overlap, escape until the first scan ends. Closing those would cost the 3.5%.

A device that gives wrong bytes once, for a page that is evicted again within the scan, defeats any check that reads the mapping a second time.
Only scanning a private copy that was itself verified would catch it. That is the "verify at every use" above, plus a copy, and has not been built.

It has since been built, and replaces all of the above: see [the fix](bugs/mapped-pages-trusted.md).
