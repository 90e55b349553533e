# Six nodes that set the pace of four hundred

## The problem

In [a night on 400 machines](where-the-time-goes.md), the rate fell from about 165 a second to 112 for two minutes, while the nodes were a fifth idle. It happened twice more, for 20 and 60 s.
Six nodes had queues of 300 to 380 parcels, where the median was 11, and were last in nine of ten slow scans.

**My wrong guess was that they were the paused node's neighbours,** since it began with the pause. They were not. They were two stretches of three that had traded third homes with each other, so four parcels had no other holder. Three of them ran at half of the usual speed.
That alone should have allowed about 160 a second. But they scanned 5,500 slices a second, where 3,900 were needed, and a statement had 14 moves and hedges where 6 were usual.

Once all of a parcel's holders are behind, every request to them is late, and is hedged to another of them. A hedge keeps its statement's age, so both run at about the same time.
The budget for hedges is 5% of all requests, which is more than all the requests of six nodes. So their work doubles, and stays doubled.

## Options

`experiments/query_path/tree_simulation.cc` showed the same, with the real placement, `--scale 1.6`, and those six nodes slowed 2.5 and 1.3 times. Each is one seed, for 25 s. With no slow node it serves about 200.

| Simulated | A second | p99, s | Verdict |
|---|---|---|---|
| As it was | 86 | 4.09 | |
| No moves | 85 | 4.15 | Moves aren't the cause |
| No hedges | 149 | 3.07 | A stuck request would wait for ever |
| Hedge only to a holder with no older request open | 114 | 3.07 | One heavy statement would stop all hedges |
| Hedge only to a holder at half the price; a quarter | 155; 158 | 2.54; 2.75 | One stuck request hardly raises a price, so it would never be hedged |
| **No hedge to a holder with twice the usual queue; four times** | 155; 155 | 3.23; 2.78 | Chosen, with three times. A request that is four times later still goes to any holder |

I also seated each rack's nodes in the ring by lot, so that neighbours' partners are no longer neighbours. These are three seeds each, for 20 s. *Uneven* is `--speed-sigma 0.35 --slow-share 0.05 --pauses 1`, and the lost rack has the same sigma.

| A second; worst p99, s | Even | Uneven | A rack lost |
|---|---|---|---|
| As it was | 200, 187, 170; 2.69 | 141, 116, 153; 3.44 | 181, 113, 124; 3.49 |
| **The rule for hedges** | 199, 186, 172; 2.49 | 182, 195, 172; 2.90 | 182, 149, 144; 3.38 |
| Seats by lot | 199, 188, 172; 2.52 | 88, 198, 181; 3.87 | 144, 135, 89; 5.03 |
| Both | 199, 187, 174; 2.51 | 140, 198, 183; 2.72 | 167, 165, 109; 4.46 |

Seats by lot were not kept. They are no better on average, probably since three slow machines can still share one parcel. Only another copy on a quick machine would mend that, and nothing makes one.

## Three slow holders of one parcel

The release's run then met that case. `slow-night` gives two thirds of the core of 20 machines to a neighbour, and its seed chose all three holders of one parcel, which has a chance of about one in 25.
**The rate was 34 a second, and p99 19 s,** with no failure. Those three had queues of 200 to 230 parcels, and were last in 96% of the slow scans. No other node had over six, and the nodes were 44 to 71% idle.

Their processes got only 14 to 21% of a core, since the tunnel and the host took their part of the third too. A slice's scan took 3 to 10 ms there, where 0.7 is usual. Each was still sent about one request for every statement,
so some work was probably repeated: once a request is far too late, it goes to any holder. The other 17 slow machines did no visible harm, and the night committed in 498 s.

The remedy is a stand-in on a quick machine for a parcel whose holders are all slow, as there is for one whose holder is silent. It was not built, and no run without that parcel says what the row would otherwise be.
