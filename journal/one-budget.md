# One budget for all background work

## The problem

On 400 one-core machines a night took up to two fifths of the statements' CPU, where its budget was a seventh. Loaders, builds, copies and heavy statements each had a budget of their own, and those added up.
Each was charged only for what its threads' clocks showed and for a price of bytes. The kernel and the host took ten points more even when no bytes moved.

## Questions for separate machines

Local nodes share a kernel, and have no tunnel or host to pay for. So only separate machines can say:

1. Does a budget that follows the statements' measured loss leave them nine tenths of their CPU, and how long does a night then take? 64 nodes at the full density answer that.
2. Does it still hold among 400, where every loader meets every node?

## Options

| Option | Verdict |
|---|---|
| Keep the five budgets, and make each smaller | They still add up, and none sees what the kernel and the host spend. Not built |
| Fit a price for a byte to the machine's counters, as 0.4.1 did | It misses page faults, first contacts and probes. Deleted |
| Compare the statements' rate with a quiet one | The rate drifts with the mix, the facts and the cuboids. Not built |
| **Time how long statements' threads are kept from a core** | Chosen. Each stint already read both clocks, so it costs nothing. It sees the loader, a tunnel and the host, and on a machine with idle cores it rightly sees no loss |
| Offer each bulk message, and wait for the receiver's grant | It doubles a night's messages, and messages turned out to be the cost. A reply says when the next may come, which costs none |
| Give the last builders the shares of those that have finished, as 0.4.1 did | The last builders are the slow machines and a paused node's neighbours, which statements wait for too. Deleted |

The rule divides the extra loss by what was charged, and gives out the share that makes the loss 8%. It doesn't see a statement that itself takes more CPU, as one does when a night has emptied the cache.

## The first try failed

64 one-core machines, 240 million facts, the `day` mix and 250 clients. One run of each build, in turn on the same machines, with `optimize` stopped after 100 s.

| | A second | p99, s | The night |
|---|---|---|---|
| Five budgets: quiet | 182 | 2.9 | |
| Five budgets: a night and a pause | 124 | 5.1, and 8.1 in the worst ten seconds | 67 s |
| One budget, with a floor of 2%: quiet | 178 | 2.7 | |
| One budget: a night and a pause | 116, falling to 77 | over 3 for nearly half of the statements | **stopped after 13 minutes,** of which staging took 586 s. Three wide tops failed |

Resting more made everything worse. A trace of one node's packets showed why:

1. A few wide tops end in an exchange, which is heavy work. Under the shared budget it got under 2% of a core, and stayed open for minutes.
2. While an exchange is open, every node probes every node that owes it a piece, three times a second. That was 1,300 packets a second on each machine, where statements need about 150, and it took about 15% of the core.
3. The rule saw that loss, and cut the budget to its floor. So the exchange never ended.
4. The waiting exchanges also held 250 MB, and the cache swung between 340 and 575 MB of its 995. Statements then took 60% more CPU.

My wrong guess was that background work costs in proportion to its speed. Some of it costs in proportion to **how long it is open:** probes, connections and memory. So:

- Heavy work never gets less than an eighth, and the floor for the rest is 4%.
- A builder answers at once, and says how long to wait. I had delayed the answer, which made each feeder probe each builder.
- Probes have a bound, and a load's parts close their idle connections.

## Four hundred machines

400 one-core machines, 1.5 billion facts, four gateways of four cores, the `day` mix with its first five kinds of study, and 250 clients. **It is one run, and no other build ran on these machines.**
Some had no AVX-512. `optimize` was stopped after 240 s, with 237 of 771 cuboids.
The build also had [even waits](even-waits.md), [rows staged once](night-moves-less.md) and [cuboids before the commit](after-a-commit.md), so their gains can't be told apart.

| | A second | Mean, s | p99, s | In the worst ten seconds | Failed | Wrong |
|---|---|---|---|---|---|---|
| Quiet | 157 | 1.60 | 2.52 | 2.72 | 0 | 0 of 118 |
| A night and a pause, until a minute after the commit | 133 | 1.88 | **3.17** | 4.15 | 0 | 0 of 662 |

These are the nodes' means, in percent of a core, and the range of each twenty seconds.

| Seconds | | A second | p99, s | User | Niced | Kernel and host |
|---|---|---|---|---|---|---|
| | Quiet | 157 | 2.5 | 86 | 0 | 14 |
| 0 to 105 | Reading and staging | 119 to 145 | 2.7 to 3.8 | 70 to 81 | 0 to 6 | 18 to 26 |
| to 229 | Building | 116 to 144 | 2.6 to 4.1 | 72 to 83 | 0 to 7 | 16 to 24 |
| to 360 | Scanning for cuboids | 114 to 131 | 2.9 to 3.3 | 72 to 78 | 5 to 11 | 16 to 19 |
| to 535 | The last builders of cuboids | 123 to 150 | 2.4 to 3.1 | 74 to 84 | 0 to 4 | 16 to 22 |
| to 595 | After the commit | 119 to 129 | 2.7 to 3.1 | 81 to 83 | 0 | 17 to 18 |

- **Every aim for p99 is missed,** the 3 s narrowly. Statements kept 82 to 98% of their CPU, where they had kept 60% at worst. The aim is 90% throughout.
- p99 is 1.6 to 1.7 times the mean, where it was 2.3 to 2.5. So **the mean now sets the number:** a statement takes 2.2 core-seconds, and 1.5 s needs about 280 a second.
- The night took 535 s, of ten minutes allowed. For 175 s of it most nodes waited for the last builders of cuboids, and more cuboids will lengthen that.
- While the kernel takes 23 to 26 points, the budget is at its floor. The paused node's repair, first contacts and exchanges all fall in those seconds, and I didn't tell them apart.
- The scan for cuboids pushed a third of one node's cache out, which the rule can't see.
- Wide tops that end in an exchange took up to 46 s, and `own_function` twice as long as the rest.

## Nodes of eight cores

Nobody had run nodes of several cores on separate machines. Do 50 of eight cores match the 400, when quiet, in a night and after a rack is lost? The same question of 1,000 machines is open, since no more than 500 could be had.

One run, with the same facts and gateways. The `day` mix now had all eight kinds of study, so it isn't the 400's. **The answer is no, except when quiet.**

| 50 nodes of 8 cores and 32 GiB | A second | Mean, s | p99, s | In the worst ten seconds | Failed | Wrong | |
|---|---|---|---|---|---|---|---|
| Quiet | 178 | 1.40 | 2.43 | 2.59 | 0 | 0 of 116 | |
| A night and a pause | 148 | 1.69 | **5.22** | 11.0 | **11** | 0 of 551 | committed in 276 s |
| The minute after a rack is lost | 48 | 4.98 | **13.5** | 14.4 | **4** | 0 of 228 | not repaired in 240 s |

These are open. None of the causes was traced.

- Reading, staging and building did well: 155 to 167 a second, with a p99 of 2.5 to 2.9 s.
- **The budget did not hold the scan for cuboids.** For 30 s niced work had 24% of the cores, statements 53%, and 11% were idle. Ordinary statements took up to 11 s. I suspect that a few nodes fell behind, so that the rest saw idle cores, no loss and less demand, and sped up.
- **A lost rack looks the same:** 25% niced and 27% idle at first, and then 29% idle with nothing niced. Five of 50 nodes were lost, so their neighbours may be the limit.
- **Exchanges starve beside a night.** `small_cells` took 3.6 s when quiet and up to 70 s then, and a wide top up to 116 s with the rack lost. Fourteen statements had no answer two minutes after their row ended.
- One `two_ranks` was refused after 109 s, with 53200, for too many rows with one key.
- `optimize` failed after 269 of 1,148 cuboids, when a node with about 12 GB free filled its disk with staged pieces. That node stored under 6 GB.

### Tracing them

Which member is the limit while the others idle? Local nodes share their cores, so one that is short borrows from the rest. Thirty separate nodes of eight cores, at the same density, showed it once `tools/tail` sampled each member's metrics.

| The same build, one run | A second | p99, s | User | Niced | Idle | Budget | Cache, GB | Faults a second |
|---|---|---|---|---|---|---|---|---|
| Staging and building | 134 to 174 | 2.2 to 4.3 | 73 to 91 | 0 to 9 | 1 to 4 | 6 to 8% | 8.4 | 3,000 to 60,000 |
| The worst 15 s of the scan for cuboids | 42 | 10.9 | 33 | 41 | 11 | **75%** | 6.1 | 93,000 |
| The 15 s after the commit | 37 | 10.0 | 36 | 25 | 25 | **63%** | 6.7 | 64,000 |

My guess of a few nodes that fell behind was wrong. **Every node had a long queue, and its budget was wide open.** It was a loop:

1. Eight threads began to count people, and held 3 to 5 GB while they rested. The cache gave way.
2. Statements refilled it, and waited for each other and for memory to be given back. The rule counted none of that as demand, since it timed only threads inside a statement, and at most 100 ms of a wait.
3. So it saw idle cores, and let the builds go faster, which took more memory.

Now a statement wants a core for as long as it is on the node, and the gate admits only as many builds as the budget can drive: two, on eight busy cores.

### The kernel's share on one core

Forty one-core machines with no cuboids had a profile taken through a night. The kernel and the host took 12% when quiet, and as much while the night only waited for its last parts.
It rose to 17 to 23% only with fresh pages, at 6,000 to 14,000 faults a second, in the seconds when builds or exchanges were open and the cache gave way. Those seconds also had the worst p99, 3.7 s, where quiet ones with no exchange had 1.9.
So at this size a build has no cost while no bytes move. Seven `two_ranks` were refused there with 54000.

### Again on eight cores

Do those two changes, with [cuboids merged as they arrive](optimize-at-400.md), sized exchanges and [the quicker repair](repair.md), hold a night and a lost rack? Twenty nodes of eight cores in ten racks are the fewest that can say.

| 20 nodes of 8 cores, 436 of 1,122 cuboids, one run | A second | p99, s | Failed |
|---|---|---|---|
| Quiet | 206 | 2.02 | 0 |
| A night and a pause, **stopped unfinished after 14 minutes** | 119 to 196 in each 30 s | 3.34, and 4.8 in the worst 30 s | 0 |

The budget now held, at 4 to 10%, and the collapse was gone. But the leak had also been what ended the night: at 3% of useful work, counting people over the whole table took minutes, and then began again.
Feeds still had eight threads each, which held memory while they waited for the gate. So [feeds now start fewer threads, a round bears with slow nodes, and a load waits five minutes at most](merging-cells.md).
The rack's row was never reached, and nodes of eight cores have not been run since.

## With every cuboid

Forty one-core machines at the full density, two gateways, the `day` mix with all eight kinds of study, and 250 clients. It is one run. All had AVX-512, which the earlier forty did not, so the two can't be compared.
`optimize` built 1,027 cuboids in about 135 s.

| | A second | p99, s | In the worst ten seconds | Failed | Wrong | |
|---|---|---|---|---|---|---|
| Quiet | 302 | 1.58 | 1.65 | 0 | 0 of 250 | |
| A night and a pause | 267 | 1.64 | 1.92 | 0 | 0 of 859 | committed in 305 s |
| The 45 s after a rack is lost | 173 | 2.19 | 2.22 | 0 | 0 of 263 | three copies in 133 s |

Does that hold among 400, where cuboids' cells pass through districts, exchanges have a grid, and every loader meets every node? Nothing smaller has those.

### Four hundred again

**It does not.** This is one run on 400 one-core machines with four gateways, the same mix and 1.5 billion facts. No other build ran on them, and the earlier 400 had an easier mix, so no gain is claimed.
`optimize` built 1,174 cuboids in about 170 s.

| | A second | Mean, s | p99, s | In the worst ten seconds | Failed | Wrong | |
|---|---|---|---|---|---|---|---|
| Quiet | 224 | 1.12 | 2.92 | 3.32 | 0 | 0 of 170 | |
| A night and a pause | 175 | 1.42 | **3.10** | 4.59 | **9** | 0 of 964 | committed in 523 s |

| Seconds | | A second | p99 of each 20 s | Niced | Kernel and host | Cache, MB |
|---|---|---|---|---|---|---|
| | Quiet | 218 to 227 | 2.2 to 3.2 | 0 | 20 | 1,390 |
| 0 to 207 | Staging and building | 161 to 198 | 2.6 to 3.8 | 0 to 8 | 21 to 30 | 930 to 1,310 |
| to 320 | Counting people | 170 to 206 | 2.6 to 2.9 | 2 to 10 | 22 to 25 | 930 to 1,110 |
| to 510 | Waiting for the last of that | 167 to 195 | 2.1 to 3.4 | 0 to 1 | 22 to 26 | 960 to 1,130 |
| to 580 | After the commit | 107 to 120 | 3.0 to 3.4 | 3 to 4 | 27 to 29 | 1,010 to 1,120 |

- **Nine `two_ranks` had no answer** two minutes after the row ended. All began after the commit, when a tenth of the facts fall on one day. Before it they took 3.5 s. Up to four heavy jobs were open on a node. I did not trace which step was slow.
- **The count of people was thrown away.** Most nodes had ended it after two minutes, and the load then waited three more for the rest, reached its bound, and committed without it. So the minute after the commit had half of the quiet rate. The stragglers were not identified.
- p99 is 2.2 to 2.6 times the mean, where forty machines had 1.8 to 1.9. The busiest gateway's host took two thirds of its cores or more for the first minutes, and the slowest nodes' hosts half. The windows' p99 was mostly lower once that gateway's host eased, which suggests a cause but doesn't show one.
- The cache lost up to a third from the night's first minute, while the process held well under its limit. Its size also follows the machine's free memory, which the loader probably took. The larger default did not protect it.
- A lost rack, slow machines, the year's end and 1,000 machines were not run.
