# `optimize` on 400 machines

On 400 idle one-core machines it had built 118 of 1,008 cuboids after 110 s, and an earlier run hadn't ended after 435. The aim is two minutes.

**All figures here are estimates.** `experiments/cubes/choose.cc` chose from 11,000 statements of `hard` as if the table had 1.5 billion facts, and scored the choice on 14,000 others.
`rounds.py` then adds up each round's three steps from the chooser's own costs, with 15 ns for a byte at each end. Nothing ran on many machines.

## Why

The model's first two rounds also have 118 cuboids. They save 11 points of the scanning, where all save 25. So a run that stops there has statements that cost a fifth more.

- **The roofline is about 100 s.** The budget of 16 µs a fact is 60 s of each core. Each node also sends and receives 1 GB of pieces, which is more than its facts take.
- **Each round waits twice for one core,** which merges the largest cuboid in a district, and then from all the districts. Seven rounds took 209 s.
- The machines had not ended the third round by 110 s, where the model ends it at 36. That factor of three is unexplained. Every step waits for the slowest machine, and [those differ by as much](tail-at-400.md#sixty-four-machines). Each round's time is now logged.

| Option | Seconds | Scanning saved, % |
|---|---|---|
| As it was | 209 | 25.3 |
| A core merges at most 15 million cells in either step, where only the first had a limit, of 30 | 163 | 25.1 |
| Rounds of 8 µs a fact, and not 4 | 173 | 25.3 |
| **Both** | 140 | 25.1 |
| Both, but one round for the rest of each kind | 118 | 25.1 |
| No cuboid of over a million cells, in rounds of 4 µs | 152 | 24.8 |
| Half the budget, and no cuboid of over two million cells | 93 | 23.4 |

One long round would keep 0.8 GB of pieces on each node's disks, with no check that they have the room. Rounds in the background stay short, since a purge waits for one.
**So the aim is missed,** even in the model. Half the budget would reach it there, but every statement would pay 2% for that all day.
The next step is to divide a large cuboid's cells among several mergers by their keys, which would bring the time near the roofline.

## Popular forms, and a budget that grows

`experiments/cubes/popular_forms.patch` adds forms of up to three dimensions to the log, whose levels are drawn from those of all the forms that were seen once.

| Facts; µs a fact | Wholly from cells; scanning saved, % | The same with popular forms |
|---|---|---|
| 1.5 billion; 16 | 22.0; 25.3 | 21.8; 25.2 |
| 56 billion; 16 | 18.2; 22.9 | |
| 56 billion; 48 | 19.4; 24.5 | 19.4; 24.5 |

Within a budget they only displace cuboids that were as good, and the choice takes up to four times as long. Three times the budget saves 1.6 points more, in 19 GB where there were 6, which every withdrawal rewrites. Neither was taken.
The rows of 56 billion had only 400 threads' budget for people, which left 11 such cuboids, so they understate all that cells save.
