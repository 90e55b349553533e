# Running the real cluster from a seed

[The manual](../docs/internals/testing.md#the-simulator) says what the simulator checks, and how to run it.

## The problem

None of the journal's first 294 bugs was found by a simulation. The old layout simulation called the real planning functions, but had its own copy of commits and clean-up, so it
could not find a bug in the real ones. Tests with real processes can, but each history takes minutes, and none can be repeated.

## Where to put the seams

Only the last option was built.

| Option | Verdict |
|---|---|
| Rewrite the control plane as state machines or coroutines | It would replace the code that is to be tested |
| Give the project its own clock, thread, lock, wait and random number | About 260 lines in the control plane use those directly, and more in loads and queries. Every later use would need a lint, and libraries such as Asio would still go round it |
| Replace those functions of the C library when the simulator is linked | Chosen. The product's objects are linked unchanged, so it costs a query nothing, and loads, builds, purges and scans run too. Answers can therefore be checked, and not only lists of files |

The linker also takes the simulator's `net::Network` in place of `net/rpc.cc`. The catalog and the store's file system already had interfaces. The product changed in three places: a node's
services moved from `main.cc` to `node::Node`, the controller is given its catalog, and the part of `rpc.cc` that needs no socket became `call.cc`.

Threads are contexts of the C library, made with `makecontext` and switched with `_longjmp`, which needs no system call. Each has its own copy of the program's thread-local variables.

## What exact replay needed

- Abseil's hash tables are salted with addresses. So the program turns off address randomization, and runs each seed in a new process, on a new thread with an unused heap.
- Files under `/proc` and `/sys` are absent, and every process has two cores.
- Each run hashes every switch of threads, its time, and every message. A unit test runs ten seeds twice and compares the hashes. That takes the place of a lint against clocks and randomness.

## What finding bugs needed

Faults come in episodes. The few faults of one begin together, often just as some process is about to commit, sync, store a file or read the pins, and they end together.
Each seed uses about a third of the kinds of fault.

At first, 400 seeds missed the late commit into an old catalog. It needs a pause and a catalog that goes back to begin together, just before a commit. That pair is now also a kind of its own.

Each patch in `experiments/simulator/` undoes one fix. Apply it with `git apply`, build `shellcube-simulate`, and run some hundreds of seeds. Each row's seeds held for one build only, since any change of the code changes what a seed means.

| Fix undone | Seeds that failed | What they reported |
|---|---|---|
| `late-commit-into-an-old-catalog` | 15 and 41, of 500 | A commit published a version with a file that no node had |
| `reset-catalog-drops-pins` | 42 and 261, of 500 | Clean-up deleted a pinned version's file |
| `unread-pin-taken-for-gone` | 358 and 391, of 500 | The same |
| `commit-that-cannot-be-published` | 21, 48, 107 and seven more, of 200 | Queries had stopped although a read quorum was up |

Three bugs are also planted in every run of the tests. The linker's `--wrap` sends the product's calls of one function to `tools/simulate/planted.cc`, so there is no second build, and no switch in the product.
Two other plants were caught by no seed in four minutes, and were dropped: a notice that writes nothing, and a commit that doesn't ask for a write quorum. The patches for those each take out a second guard too.

## What it found

- [A witness counted a record as synced that a killed process had written](bugs/witness-counts-an-unsynced-record.md).
- [A late write of a process's pins stopped the purge](bugs/stale-pins-stop-the-purge.md).

Two failures were the checker's own:

- It required the epoch to be readable within two seconds while a witness that was needed took longer than that to sync.
- Seed 101720 of fa148167 reported that two versions 19 were published. A write quorum held each rival in turn, but with an earlier ballot's endorsement, which is only a promise.
  The product took neither for published. The checker now requires a write quorum to accept a root in one ballot, and the same history passes.
  The rivals outbid each other up to ballot 24, which took 0.13 simulated seconds.

The aim of 100,000 seeds has not been met. For the release, seeds 100001 to 106000 ran on fa148167, the last 2,000 with the mended checker.
They had 51,175 faults and 369,904 checked answers, and only seed 101720 failed.

A seed covers about 66 simulated seconds, 9 faults, 12 commands and 58 checked answers. It takes 0.2 to 0.45 s of CPU time on a busy machine, where 0.05 s was the aim. The profile is flat:
`malloc` and `memcmp` take 7% each, and nothing else takes 5%. Two thirds of all requests are to the witnesses.

## Limits

- **All members share the program's static variables:** the metrics, the accounts of memory and CPU time, the cache's limit and ranking, the codebook, the pacing of background work, and the list of nodes that
  lately kept a read waiting. So limits on memory and CPU time are not tested. A static lock that is held across a wait would stop every member if its holder were killed.
- **Computing takes no time, and threads switch only at locks and waits.** It finds no data races.
- **It is not built under the sanitizers,** which replace the same functions of the C library.
- **etcd is a model,** and PostgreSQL, TLS, backups, `recover` and loads in several parts are absent. Only one table has facts, a few dozen.
- **It needs glibc,** and a system that lets a process turn off address randomization.
- The old simulation also had one seed of 1,000 nodes. The unit tests went only up to 40 for a time, and now have such a seed again. It took 81 s of CPU time and 2.3 GB.
- The simulation of the witnesses' decisions stays, since it calls the real code and runs far more rounds a second.
