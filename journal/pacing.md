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
