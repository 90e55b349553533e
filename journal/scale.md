# On separate machines

The plan was 16 machines, then 400 with 1.5 billion facts, then 64 and 1,000 nodes. Only the first took
place: requests for 410, 108, 24 and 11 machines could not be met, so
there was no run with real power loss either. `docs/scale.md` has its figures, and gives
400 nodes only as a projection. The comparison with DuckDB was to be done at full size, so it wasn't done
either; one part's 40 partial answers took 14 s on one core, so it is cheap.

## What 16 machines showed

- **The bundle didn't run on a clean machine**, though its test passed. PostgreSQL fell back on folders
  compiled into it, which exist wherever the bundle is built. The mended bundle was checked with those hidden. The first
  diagnosis, that only the path was wrong, missed that 80 of its files were absent too.
- **A paused or dead node is cheap.** The placement model predicted 6 to 20% less throughput with one of 15
  nodes down. With one of 16 killed it was 9% less.
- **Feeding hurts, and building doesn't.** Building runs was expected to be the costly half of a load. In
  ten-second steps, p99 was 7.5 s, then 2.3, 2.3 and 2.0, and throughput first fell from 222 to 99 a second.
  Builders are low-priority threads inside the node. The loader is low-priority too, but in another session,
  and with autogroups the kernel shares a core equally between sessions. That explains the halving, but was
  not verified there, and may not explain all of 7.5 s.
- **Repair's throttle never engages on one core.** The limit is 200 MB/s a node, and 67 files took 21 s. p99
  rose 1.9 times, probably because the copies go through TLS and the tunnels at full priority. Draining,
  limited to 50 MB/s, did no harm. Resting for as long as each copy took should halve the harm and double the
  time with two copies. It was left alone, since it couldn't be measured again.
- **Latency is queueing.** Every class has a p50 of 1.35 s in the closed loop and 55 ms at 70% of that load.
  Only cheaper scans or more cores shorten it.
