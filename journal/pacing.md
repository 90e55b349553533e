# Keeping loads and repair out of the queries' way

## The problem

On one-core machines with a loader beside each node, p99 was 3.3 times the quiet one while the loaders
read their files, and 1.9 times during repair. The aim is 1.5. The loader was already niced.

## The cause

`experiments/pacing/one_core_nodes.py` holds five nodes, and five loaders in sessions of their own, to
one core each, under 250 clients and 10 million rows. A niced loader took 48 to 50% of its node's core.
Linux divides a core equally between sessions, or control groups, and looks at niceness only inside each.

Repair did little harm there: 1.24 times the quiet p99, most of which was the dead node. Loopback moves
bytes more cheaply than the machines' tunnels do, so its fix could only be judged on separate machines.

## Options

| Option | Verdict |
|---|---|
| `SCHED_IDLE` or `SCHED_BATCH` | They too count only inside the session |
| Nice the loader's autogroup | That is the user's whole shell, for good. `setsid` first would lose Ctrl-C, and under systemd's CPU controller autogroups don't apply |
| Tell operators to turn autogroups off | The same gap under systemd, and the default stays wrong |
| Rest between pieces | A piece is about half a second of CPU, so queries would still meet seconds at half speed |
| Rest whenever the thread has to wait for a core | It can't tell queries from the load's own builders, so an idle cluster would load slowly |
| Ask the local node whether it has queries, and rest from a CPU-time signal | Chosen |

Only the last was built. A timer on the thread's CPU clock interrupts it every 5 ms, and the handler
sleeps. That covers Arrow's decoders and every loop of ours with no call in any of them. Sleeping with
a lock held is no worse than being preempted there. Time spent waiting for a core counts as rest, so the
two mechanisms don't multiply where niceness works.

Bytes are paced apart, since the kernel's share of moving them is charged to nobody. The price of 4 ns a
byte is a guess. A whole file at a time, at a low average rate, is still a burst, so copies go a megabyte
at a time and either end can ask for a rest.

## Results

Pinned cores, one run each, on a machine with a load average of 33 to 45. Each loader had 750,000 rows.

| | Before | After |
|---|---|---|
| A loader's share of its core | 48 to 50% | at most 10% after its first seconds |
| p99 while feeding, against quiet | 2,201 against 1,205 ms | 1,068 against 1,067 ms |
| Feeding took | 7 s | 43 s |
| p99 during repair, against one node dead | 1,330 against 1,196 ms | 1,187 against 1,197 ms |
| Repair took | 11 s | 30 s |

On 16 one-core machines with 60 million rows, the worst ten seconds were then 1.41 times the quiet p99
during a load of 10% more, and 1.38 times during repair. The load took 47 s, and three copies were back
69 s after a kill, where 37 s had been measured before. That longer time with two copies is the price, so
a file's last copy is never slowed. The load's worst window is now in building, which is only niced.

## Builds, and the seconds after a commit

At a fixed rate on 16 machines, p99 was still 2.9 times quiet during a load. Part of that was the comparison: the
load ran on 15 nodes, and the quiet figure was of 16. The rest had two causes.

Builds were only niced. That leaves them all the idle time, and the files that they then send are received at
normal priority. They now rest as loaders do, by a gauge that the node samples on its network thread. A niced
thread would have sampled mostly when the node was idle. `SCHED_IDLE` would suit a node below saturation better,
but it starves a load above it, and an unprivileged thread can't switch back. It wasn't built.

A commit changes every slice's list of files, and a node opened each list from nothing. So it mapped, verified and
indexed all its old runs again, in the queries' time. A list now takes over the open files of the one before.

Six pinned nodes, 7.5 million rows, 520 queries a second, and a load of 1.2 million. One run each, at a load
average of 50 to 100, so differences under about 20 ms in p99 are noise.

| p50, p90 and p99 in ms | Quiet | Feeding | Building | 3 s after the commit | Building took |
|---|---|---|---|---|---|
| Niced builds | 10, 20, 31 | 13, 30, 59 | 13, 27, 141 | 31, 157, 208 | 4.5 s |
| Paced builds | 10, 21, 40 | 12, 27, 43 | 10, 22, 38 | 22, 82, 148 | 12.2 s |
| The same, on a later source | 9, 19, 34 | 11, 24, 47 | 9, 20, 40 | 13, 34, 75 | 10.8 s |
| That, with runs kept open | 9, 20, 36 | 11, 28, 68 | 8, 17, 34 | 10, 24, 78 | 9.7 s |

Keeping runs open removed the queue after the commit, but not its p99. I didn't find what is left. Gateways fetch
the new dictionary only then, which is the first suspect. Feeding is at 1.1 to 1.9 times quiet, and wasn't changed.

## Four hundred parts

On 400 one-core machines, 150 million rows in 400 parts were acknowledged in 160 s, of 900 allowed. But p99 was
6.9 s, against about 2 when quiet and an aim of 3. Each machine's CPU samples showed four different causes.

| Seconds | Queries a second | p99, s | What the samples showed |
|---|---|---|---|
| 0 to 12 | 42 to 68 | 7.2 to 7.8 | Three neighbours spent 70% of their time in the kernel, and the median machine was mostly idle |
| 12 to 54 | 66 to 145 | 3.4 to 8.1 | Scattered machines spent half their time there, as the feeders all sent their rows |
| 90 to 108 | 117 to 147 | 2.6 to 3.3 | Building. Seven neighbours were full |
| 150 to 162 | 131 | 4.5 to 5.0 | The commit. Kernel time rose on the nodes sampled, and the gateways were idle |

I took the full neighbours of the last two rows for funnels, and counted the bytes of each step to find them. They
weren't: most of the same machines were full before the load. They were the slowest stretches of the ring, and every query
waits for those. So work that is spread evenly matters too. That build also still opened every old run again at a commit,
which fits the last row and had been mended since.

These bytes are by arithmetic, for the busiest machine:

| Step | Bytes | Change |
|---|---|---|
| Each part reads the state | about 70 MB from each of three holders, at once, and more if reads are hedged | Starts are spread over 8 s |
| Parts fetch the dictionary | 64 MB from each of about 54 temporary copies, for which part 1 sends 500 MB | Parts take turns over 100 s, so 12 copies do. Part 1 rests between them |
| Plans, labels and receipts | about 80 MB from part 1, and the new labels | The same turns |
| Staged rows | 160 MB out and 160 in | The same turns, and rests for 20 ns a byte instead of 4 |
| Copies of new runs | 60 MB each way | Builders now rest for them |
| Cube pieces and districts' files | tens of MB | Rests, for fetches too |

The price of 4 ns was wrong twice over. These machines spend about 10, and a feeder's machine also receives as much
as it sends, which nobody rested for. Repair keeps the old price, since it met the aim and its time is a risk.

The gauge of queries remembered only 160 to 400 ms. When queries wait for one node, the others fall idle, so their
feeders would speed up just then. It now remembers six times as long. Builds on 64 nodes or more also get half their
former share, since the slowest machines lost a third of their throughput to a nominal twelfth.

| Option | Verdict |
|---|---|
| The writer admits a few parts at a time | It adapts to any size of part, but a dead part holds a place, and it needs a new message. Not built |
| Builders delay their replies | The bytes have arrived by then, and 400 feeders each have a batch to send. Not built |
| Build in waves, one of any three neighbours at a time | The same trade as a smaller share, with more code. Not built |
| Each part works out its own turn | Chosen. It needs no message, and a turn can only delay |

With 64 nodes and 64 parts on one busy machine, a load under 250 clients took 22 s and no query failed. p99 was
1.02 s during it, 0.66 before and 0.94 long after. Loopback can't show these funnels, so that checks only that it works.
The changes went together into one run on separate machines, in [scale.md](scale.md), so their effects can't be told apart.

## Two lost neighbours

With 344 nodes, p99 was 7 to 9 s for 45 s. I had put that down to sending last copies at full speed, and thought
that the only choice was between safety and latency. The plan showed otherwise. The shards of a lost window get three
new homes, and all three fetched from the one survivor. So it sent its ten shards three times, in up to thirty streams,
while it also received others. Nothing was committed until the slowest stream ended, so it went on scanning them all.

| Option | Verdict |
|---|---|
| Slow last copies like the rest | A second copy would take longer. Not built |
| Choose homes that keep the survivor | Windows must stay even, so shards would shift all round the ring. Not built |
| One new replica at a time, in one stream for each thread, with short rounds and no other copying | Chosen. The survivor sends a third of the bytes, and each commit takes shards off its scans |

One target at a time could stall on a node that answers but can't store. So a failed copy ranks that node last for 30 s.

Loopback hid the problem: p99 in repair was 51 ms before and 43 after. With `OPENSSL_ia32cap=0:0`, encryption
costs 8 ns a byte, which stands in for a costly network. Six pinned nodes, of which two die, at 300 queries a second:

| | Before | After |
|---|---|---|
| p50, p90 and p99 during repair, ms | 21, 50, 111 | 15, 29, 51 |
| p99 on the four nodes afterwards | 28 | 24 |
| No file has only one copy after | not separated from the rest | 3.5 s |
| Three copies after | 16.6 s | 12.2 s |

These are single runs on a busy machine. Six nodes understate the change, since few shards get three new homes there.
On 400 machines in a closed loop, three copies then took 84 s, and p99 was 8 s for 20 s. That is shorter but no
lower, and still misses the aim. Every query needs the two survivors until their last shard is committed elsewhere.
The slow stretch was the ten seconds of the rescue, at a quarter of the usual throughput. Resting half the time would
leave queries about 60%, by arithmetic and not by trial, and add ten seconds with one copy. I kept the shorter exposure.

## New nodes

Seven nodes that joined 400 were still being filled after 80 s. I suspected the placement of moving too much, but
its plan is 1.09 times their share. A new node was given queries as soon as it had one shard. From then on it
slowed its own copies to 22 MB/s, and it has 1.1 GB to fetch.

Lifting that limit would slow every query that it answers. So it answers none until it is full, and takes three
streams, each slowed only by its source. That needs the old holders to keep their copies until then. Deriving this from
the order of a file's holders would have hidden the heirs of old versions, so the state lists the nodes that are filling.

On pinned cores at 520 queries a second, a seventh node was filled in 7.0 s, against 14.4. Meanwhile p99 was 100 ms
against 120, with 111 and 76 just before, so that run says nothing about latency. On 400 machines, adding four
while another crashed still took 87 s in all, and the worst ten seconds had a p99 of 3.8 s.

## Less work, instead of more rest

On 400 machines a night took 412 s, and cost a sixth of the throughput. On 16, the loader and the builds showed as 7 to 13% of
a core, and the kernel gained 10 to 15% more. So I counted what one node does for 375,000 facts: four one-thread nodes with a loader on
one core beside each, 4 million facts, 1,048 learned cuboids and no queries. The machine's load was 60 to 110, so only counts and CPU times are given.

| For one node | CPU, s | Fresh memory | Other |
|---|---|---|---|
| Its loader | 0.9 to 1.3, of which 0.3 to 0.5 in the kernel | 310 to 340 MB | |
| The node | 3.6 to 3.8 | 283 MB | 190 to 200 MB received, 125 MB written |
| Of that, warming | 0.03 | | |

I had expected staged rows to be the largest item. By the profile's symbols, scanning for learned cuboids is, at about half of
the node's time. Among 400 nodes their cost model also puts the pieces at some hundreds of MB a node, which is an estimate and not a count.

| Change | Before | After | How measured |
|---|---|---|---|
| A feeder gathers rows in encoded form, up to 2^20, and keeps 64 batches open. A part of 375,000 rows | 651 MiB at most, 145,000 faults, 127 MB sent | 371 MiB, 105,000 faults, 127 MB | `experiments/pacing/feed_cost.py`, 4,096 slices |
| The same, for 3.75 million rows | 786 MiB, 1,300 MB sent, 16.2 s | 736 MiB, 1,029 MB, 15.0 s | the same |
| Cuboids' pieces are staged once, from a scan of the stored runs | 198 MB received, 297 MB fresh, 4.7 s | 175 MB, 261 MB, 5.3 s | the four nodes, with 874 cuboids |

These are single runs. The first change saves a night no bytes, which I had guessed it would: its three files had already been
gathered as one. The last showed no gain in CPU time on four nodes, where pieces are small. It is there for the hundreds. Its price is that a
fragment's builder which fails during that scan makes every node scan again.

Builds on 64 nodes or more are back at a twelfth, and turns take 50 s instead of 100, because the load must end in five minutes.
That is by arithmetic, and removes no work.

| Not built | Why |
|---|---|
| No second staged copy of the facts, with feeders keeping what they sent | A machine takes its loader and its node down together, and its part would have to be read again |
| The second copy on the feeder's own node | It saves 64 MB each way, but a builder that takes over must then collect from every node |
| Compressing batches | At 3 ms a MB to send, compression would cost about what it saves. Not tried |
| Joining a night's run to its slice at once | That rebuilds and sends eleven times the night's rows, and drops the participant sets. Throughput fell 15% for 10% more facts, so it could win back 5% at most |

## Warming before the commit

A commit gave every node 30 runs to open at the same moment. Two designs were weighed. The writer could ask each holder to warm
the coming version, and wait. That needs a message, a timeout for the paused node, and the same again in compaction and repair. Instead a node
warms each run when it stores it, which covers them all. It guesses the next list of files by appending the run, and a
wrong guess still hands its open files on.

On one machine it gains little. After a first load of 4 million facts, 300 statements took the query threads 2.76 s and 44,700 faults,
against 2.72 s and 51,900 after a restart. So most of those faults are on the heap, and a first load has no earlier queries to say which levels to index.
It is meant for machines where a fault is dear, and its gain there has not been measured by itself.

It also exposed an old fault. A file's lease signals the thread that took it, so once the warming thread had ended, a program that opened the file for
writing waited 45 s and then went unnoticed. The test of damaged files caught that. The descriptor now has the process as its owner.

## Last copies, again

The aim became p99 within twice quiet when two neighbours are lost, so last copies are now slowed like the rest. They still go first and alone.
By arithmetic, a one-core survivor of 400 then needs 15 to 20 s for its 330 MB, where it had needed 10. Six pinned nodes with 3.75 million facts, of which two die,
250 clients of the hard mix and `OPENSSL_ia32cap=0:0`, one run each:

| | Full speed | Slowed |
|---|---|---|
| Queries a second in repair; on the four nodes afterwards | 345; 431 | 389; 380 |
| p99 in repair; when quiet, ms | 1,449; 1,609 | 1,885; 1,804 |
| Repair took | 17.1 s | 21.4 s |

Throughput no longer dips. p99 there is that of the wide statements, and says nothing either way.

A round used to end with its slowest copy. It now commits what it has after 7 s. A late copy is not recorded, since its change may
have expired and its file been cleaned up. Its change stays open a little longer, and the next round asks for the copy again, which then costs only a checksum.

## Hurrying the last builders

On 100 machines under 250 clients, a night's building took 225 s, of which a typical node worked for about 130. After each step the rest waited for a few: the slowest machines,
and those that had taken over a paused node's slices. They went on resting for eleven twelfths of the time, though queries were going round them anyway.

| Option | Verdict |
|---|---|
| A larger share for all | It costs queries in proportion, all the time. Not built |
| Each node starts its next step as it ends the last | That removes one wait of four. Not built |
| The director gives the shares of the nodes that have finished to the rest, up to a third each | Chosen. It is a lease of 3 s, so a lost director leaves nothing behind |

A niceness of 10 allows a tenth of a busy core whatever the rests, and can't be taken back, so paced threads now have 3.

| One run each, with a node paused | Staging | Building | The whole load | Statements a second, p99 |
|---|---|---|---|---|
| Before, on 375 million facts | 84 s | 225 s | 321 s | 201, 2.5 s |
| Hurried, on 412 million, with trades and moves | 95 s | 134 s | 236 s | 186, 2.7 s |

The second row's queries are of the load's first 205 s. Staging didn't change. By arithmetic about 30 s of it are rests for its bytes, and each
part waits out a paused builder's silence once, which is 20 s among 400 nodes.

With two of those machines destroyed beside a compaction, the one parcel's last copies took 48 s, at about 8 MB/s, and all other repair waited for them.
Now only copies that share a node with a rescue wait. Why a rescue gets a third of its nominal rate was not found.
