# Runs of CI, and why they failed

CI refused the work on 0.5.0 four times. The last refusal's output ended with a check that had passed, and named nothing. **Its cause is still unknown.**

## Naming what failed

`.ci/run` used to print two background logs last, so a failure of the main tests scrolled out of the part that was kept. Each step now has its own log, and the run ends with the failed steps' logs, their ends, and their failed tests.

That was seen with a failing pytest test, a failing ctest test, a file that ruff refuses, a small program's report from the address sanitizer, and an installation from a missing repository. They ran under the same `step` and `report`, but not in a whole run. A run that was stopped named its step too.

## Full runs

Each is in a fresh clone, on 32 cores. The last run of a commit can't be in that commit, so it is added afterwards.

| Commit | Outcome | Cause |
|---|---|---|
| 332adb41 | Stopped after 44 minutes. The build, five earlier releases and 936 of 950 unit tests had passed, and none had failed | Other work had the load at 377 and the disk at 90%, and the cluster tests would have filled it |
| cc5c0352 | Stopped after 9 minutes, in the build | It had been started in a folder in memory, by mistake |
| 1692b18a | Stopped after 15 minutes, in the build of earlier releases | At a load of 200 it would have reached no test in time |
| 27d77d60 | Failed `test_a_deletion_that_makes_no_epoch_is_seen_though_the_table_is_shared_again` | No chance: [a new check in `share`](bugs/share-went-by-a-name.md) refused a column whose label named a dropped table. That file hadn't been run since. The next commit mends it |

The cluster tests that aren't marked `quiet` also ran once by themselves on 65cb6c74, at a load of about 200. By the time of writing 96% had run, and only those that make an installation had failed, since that run mixed two environments.

## What they showed

- **A run needs about 30 GB of disk.** The clone takes 15, and each test's cluster 650 MB, since five catalog servers each reserve 128 MB. Nodes act differently on a disk that is over 85% full. That would fit a commit that passes in a warm checkout and fails in a second clone beside it, but nothing shows that it was so.
- The oldest releases were compiled anew in every clone, since their precompiled header was named by its full path. It no longer is. The extension still is, since PostgreSQL's headers have the environment's path.

## Failures by chance

At loads of 100 to 370, most unit tests ran 10 to 180 times. The new and changed cluster tests of 0.5.0 ran only one to three times each, about 1,750 passes in all, and none failed. Nothing ran under the address sanitizer.

| Test | How often | Cause | Fix |
|---|---|---|---|
| `QueryScheduler.JobsRunInOrderOfArrivalButCancelledOnesEndFirst` | 1 of 30 | A thread that loses its core finds the job cancelled before its step, rightly. The test recorded steps | It records ends |
| `AFeedWaitsForASlowBuilderThatIsTheLast` | 1 of 180 | Its two faults raced | It orders them |
| `test_a_partition_may_be_far_larger_than_the_planner_expects` | Once took 250 s | [A crowded pass began the statement again](bugs/crowded-pass-began-again.md) | In the product |
| A catalog server stays down after `start` | Once, earlier | [Probably a refusal by etcd, or a slow answer](bugs/catalog-server-stayed-down-on-a-starved-machine.md) | In the product |
| `RelayTest.LaterReadersNeedNoHolder`, under the thread sanitizer | 3 of 7 on a third of a core, and 0 of 8 on one | Starvation, not traced further | **None.** CI runs it on a quiet machine |
