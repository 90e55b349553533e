# What a query costs outside the scans

**Problem.** At 250 clients on 32 cores, a query took about 29 core-ms, and a replay of its scans
alone 17 to 19. The difference looked like overhead, which would decide throughput once scans were
cheaper.

**Method.** Five nodes, 10 million rows, the mixed workload, 250 clients, cache off. CPU is from the
kernel's count for each thread (`experiments/query_path/threads.py`), split further with `perf`. The
24 cores were shared, with a load average of 45 to 100, and like runs differed by a fifth. So builds
were compared by running two clusters at the same moment, where a build differed from itself by 3%.

## The account

Microseconds a query, from single runs at 1,138 and 1,190 queries a second:

| Who | Before | After | Times put on a core, before and after |
|---|---|---|---|
| PostgreSQL backend | 1,234 | 1,043 | 4.2, 4.5 |
| Coordinator's thread for the backend | 498 | 470 | 6.1, 4.6 |
| Gateway's network threads | 324 | 224 | 3.0, 1.9 |
| Nodes' network threads | 270 | 166 | 2.7, 1.8 |
| Driver | 295 | 162 | 0.9, 1.0 |
| All of those | 2,621 | 2,065 | |

Nothing in the backend changed, so its row shows the noise. Side by side, the gain in these rows was
only about 100 µs, as some sending moved out of the network threads.

Scan threads also spend 3% of their time outside the scanner, which was 0.45 ms: 1.9% to finish,
encode and send, 0.6% to parse and plan, and 0.6% to check that files are open and intact. Looking
through the queue took another 0.8%, and is gone. Page faults were 44 µs, and purges and TLB
shootdowns didn't show.

So **the overhead was never 10 ms.** It was 3.2, and is about 2.5. The rest is the scans
themselves, which are slower on a full machine than in a replay on a few threads. A quiet machine of
32 cores agreed, one run for each number of threads a node (7 is the default there), in core-ms:

| Threads | Queries a second | Scan threads | PostgreSQL | Coordinator | Network | Idle |
|---|---|---|---|---|---|---|
| 5 | 1,477 | 16.9 | 0.84 | 0.36 | 0.34 | 2.60 |
| 6 | 1,341 | 20.9 | 0.88 | 0.42 | 0.40 | 0.59 |
| 7 | 1,334 | 21.6 | 0.87 | 0.42 | 0.42 | 0.05 |
| 10 | 1,567 | 18.6 | 0.77 | 0.36 | 0.34 | 0.06 |
| 14 | 1,374 | 21.2 | 0.84 | 0.38 | 0.35 | 0.05 |

Its host's noise of about 15% hides any effect on throughput. But the default leaves nothing idle, so
there is nothing for borrowed threads to win.

The profile is flat because the cost is cold caches. With the result cache on, so that nothing scans,
the same statements cost the backend 580 µs and not 1,040. Its largest function is 4% of it. The only
general cure is to be woken less often.

## What was changed

- **A thread sends its own short messages.** Before, it woke a network thread to do it. For one client
  and a mini-cube, the gateway's network threads ran 10.7 times a query, and now 5.8. Only query
  threads do so: a low-priority one that lost its core in mid-send would hold up the connection.
- **Timers share one alarm.** Each round of the witnesses set and cancelled one, at two wake-ups.
- **The coordinator waited in `recv`**, and Linux wakes such a thread when the other side *reads*. It
  waits in `poll` now, and the thread that hears from the witnesses answers the pin itself.
- **A crowded gateway lets statements gather for up to 5 ms** before a round of the witnesses. An
  earlier try judged this by throughput, and saw nothing. It does show in the network threads' rows.
- **The queue on a node is kept in order**, and cancelled jobs are looked for every 50 ms.
- **The driver polled all its sockets** for every answer, which was a third of its time.
- **Nodes on one machine no longer borrow threads.**

## What gained nothing

| Idea | Why it looked good | Result, side by side |
|---|---|---|
| Reuse the block just freed (`reuse_freed_blocks.patch`) | `mi_new` was 1.4% of the scan threads, all of it cache misses | Nodes' CPU over PostgreSQL's, three runs: 9.9, 10.7, 11.1 without, and 10.5, 10.6, 11.1 with |
| Run the 48 oldest scans over one slice before the next | Popular columns would stay in the shared cache | Scan threads took 9.9 and 9.7 ms without, and 11.2 and 10.7 with. Run in turn, 10.3 and 9.5 against 11.5 and 9.2. Other programs shared that cache, and it wasn't tried on a quiet machine. [A later build](scan-kernels.md) was, and is `slices_together.patch` |
| Let requests and replies wait 5 ms to share a packet (`linger.patch`) | Each message is a system call and a wake-up | At 1,800 queries a second on 2.5 million rows, network threads took 204 and 215 µs without, and 216 and 197 with. A busy machine batches by itself |

Two more were costed and not built. The pin and its release are 12% of the backend and two wake-ups,
so about 2% of a query, and removing them means compiling against a version that may be stale. An
event loop in place of a thread for each backend might save a third of the coordinator's row.

## With 400 nodes

400 one-thread processes on the same busy cores, with too few rows for scans to matter, spent 20 ms a
query in network threads and 56 in scan threads, mostly setting up for each slice. That is one run, on
loopback. A query over 1.5 billion facts is expected to scan for over 1,000 core-ms, and a node hears
from too many mergers for their requests to share packets, so nothing was batched.
[stragglers.md](stragglers.md) has what did matter at that size.

## New dictionaries

Statements waited 55 to 95 ms after a commit while the gateway rebuilt its 16 MB image of the labels.
A gateway can't learn of a version before it is published, but it doesn't need to: the writer stores a
batch's labels before it builds the slices, and now says so. Over four loads of 125,000 rows, each
version then took 0.4 ms to set up. A withdrawal and a merge of dictionary files aren't announced, and
still pay.

## More gateways

One gateway had served 344 nodes as fast as four, which left open whether anything serialises them. Nothing
does: with a core each, they scale until the nodes are full (`docs/internals/queries.md`). A mini-cube query cost
492 µs of a gateway with one, 520 with two and 626 with four, on a machine at a load of 70.

A second profile of the coordinator, at 16 nodes, found nothing to take. It is 0.7 ms of a mixed query's
13, and nearly half of that is the kernel waking threads and sending. Its largest function is `mi_new`, at
8%, from cold caches. On the nodes, the network thread is 2% and the other libraries and the kernel 9%.
