# How does a large request reach 400 nodes?

## The problem

On 400 machines, one statement in three hundred took the quiet p99 of 0.4.1 from 1.7 s to 13.6 s, and 25 of 6,590 statements failed with 08006 on a healthy cluster.
It had an expression that PostgreSQL evaluates for each different input, so its requests carried a table of megabytes. The gateway sent a whole copy to every node that it asked, all at once.
The first guess was that replies were flooding in. Samples of the interfaces showed requests going out, at up to 500 MB/s.

Three things made it worse. Probes waited in the same link's queue, so healthy nodes were called silent. Each false alarm sent another copy. And the 10 s that a slice may be unreachable were counted from the
first moment that all its holders seemed silent, whatever was heard from them afterwards.

## Options

| Option | Verdict |
|---|---|
| Always use the merge tree for a large request | Not built. It leaves 12 copies for each of a statement's requests, and moves the flood to the mergers' links. Shares, extracts and the fall-back don't use that tree |
| Push it down a tree first, and then ask | Not built. A hedge, a restarted node and an evicted copy each need a second way to get it |
| **Nodes pull what they lack, through a tree** | Chosen. A first request, a hedge and a miss are one path, and the receiver's window bounds what is on any link |
| Name the whole request by one digest | Not built. A policy's list comes with every different scan of its user, and a top's rounds repeat a statement's lists. Nothing would be shared |
| Content-defined chunks | Not built. The chunk at each end of a list differs in every request, so each would still wait for a tree |
| **Cut at the long fields of the serialized message** | Chosen. It takes 20 lines and knows no field by name, so any list that is added later is covered. The rest goes inline |
| XXH3 for the names, as files have | No. Analysts choose these bytes, and XXH3 isn't made to resist collisions. One would put a list of their own in their policy's place |
| A tree of only the nodes that are asked | Not built. It would be shallower, but they differ for each statement, so in time every pair of nodes would have a connection |
| The files' relay (`cluster/transfer/relay.h`) | Not used. It passes on whole files, with a thread for each, so a 40 MB request would cross nine levels one after another. It could be moved onto this |

Two trees, in opposite orders of id, let every node send about one copy, where one binary tree has half of them send two. The order also rules out a deadlock: a chunk is fetched once for all who want it,
so with arbitrary trees two gateways' statements could make two nodes wait for each other.

A parent that is itself waiting says so every 200 ms. With only a time-out, a slow link at the top would make all 400 nodes give up on their parents together, and ask the gateway.

## Measured

Twenty nodes and 900,000 facts on one shared machine. One analyst repeats `avg` and `max` of her own function of two integers, with 890,000 inputs. Another asks small scans, which usually take 4 to 6 ms.
The figures of 0.4.1 are from earlier runs of the same script, on another day.

| Gateway's link | Build | Sent for each statement | It took | Longest small scan | Nodes called silent |
|---|---|---|---|---|---|
| 200 Mbit/s | 0.4.1, two runs | 1,632 and 1,627 MB | 73 s | 3.0 and 2.5 s | 167 and 90 |
| | This, one run of six statements | 28 MB | 3.6 to 4.0 s | 0.05 s | 0 |
| 40 Mbit/s | 0.4.1, one run | | failed twice with 08006 | 12.6 s | |
| | This, one run of three | 28 to 29 MB | 9.2 to 9.3 s | 0.39 s | 0 |

Its three requests have 40 MB, of which 12 are repeats. With a list of 0.54 MB on 12 nodes, by the kernel's count of the gateway's bytes (`test_large_requests.py`):

| MB | 0.4.1, flat | 0.4.1, through the merge tree | This, either way |
|---|---|---|---|
| A scan | 6.5 | 1.1 | under 0.81 |
| Shares | 19.5 | 6.5 | under 0.81 |
| An exchange of rows (0.4.1 had another window, with one more table) | 20.8 | 3.5 | under 0.81 |
| A top | 24.4 | 7.6 | under 0.81 |
| A scan under a policy of that size | | 1.1 | under 0.81, and later ones under 0.14 |

### Saved cohorts

Each node fetches only its own rows, so they already left the gateway about once, but all nodes fetch at the same moment. They now share a window of 1 MiB. With a cohort of 2 million rows (about 60 MB) at 40 Mbit/s, in three runs each, side by side:

| | Longest small scan | Nodes called silent |
|---|---|---|
| 0.4.1 | 0.46, 0.33 and 0.46 s | 24, 20 and 12 |
| This | 0.51, 0.43 and 0.35 s | 0, 0 and 0 |

So **the longest wait gained nothing there.** That link's queue holds 0.4 MB, which is less than the window, and a dropped packet costs the same 0.2 to 0.4 s either way. The window and the doubt below were not measured apart.
It is kept for what it bounds: 400 nodes would otherwise ask for twenty times as much at once as these 20.

### The two guards

Neither was needed in the first table, where no node was called silent. Each has a test in the simulated gather.

- If most of the nodes are late at once, the asker gives them 2 s, and not 25 ms to 1 s. A lost rack is a minority, and is found as quickly as before.
- A slice is unreachable only after so long without a sign of any holder that hasn't itself failed the request.

## What went wrong

The first version made the trees of each gather's own nodes. A top begins with a sample from a few nodes, and an extract asks a few at a time, so each had other roots, and each root asked the gateway.
The test of bytes showed two copies for a top on 12 nodes. On 400, an extract could have cost a hundred. The trees now have all the table's nodes.

## Not done

- Nothing here has run on separate machines.
- Each node still parses and plans a large request for each scan. That is its own CPU, and no longer the gateway's link.
- Long replies on their way to a gateway, and pieces between nodes, have no window yet.
- If the nodes with the lowest ids all fall silent at once, as a rack may, a request that is already spreading leaves the gateway about once for every two of them.
