# What `purged` rests on

**Problem.** `purged` was one number in the catalog, which only grew. A node or gateway that came back with an old disk held a withdrawn id under *healthy* and *purged*, and the gateway's was never wiped.
The gateways to wait for came from whichever `cluster.toml` was at hand, so `revoke` returned while one that the file lacked still answered fetches.

| Option | Verdict |
|---|---|
| Lower the catalog's number when a member restarts | Raising it again needs every member, so one restart beside one dead node would leave it low for good |
| A record on each node's disk | Another file to write on full disks, and it would miss files that are copied back beside it |
| Each disk remembers its last complete order in memory, and forgets it on finding an unknown file | Chosen for nodes. After a restart `purged` is false for one round of clean-up |
| A record among PostgreSQL's files | Chosen for gateways, where a purge rebuilds indexes and takes a checkpoint |

The catalog's number stays, and speaks only for members that are silent, and disks that are out of use.

**A purge never ended if the gateway archived its log.** Each try ended another file, and expected the next checkpoint to delete it. The goal is now fixed at the first try, and `status` gives the gateway's reason for waiting.
The archive itself is the site's, and no purge reaches it.

**Gateways enrol in the state** before they first open their port. Those of the first `cluster.toml` are in the first version, so a new cluster makes no further commit. The file's gateways are still waited for too:
one that is down during an upgrade has shared rows, and has not enrolled. Always waiting out the sessions' lease would have mended `revoke` without a list, but would add a second to every change of rights and do nothing for the purge.

`query list`, `query cancel` and `status` [use that list too](bugs/cancel-misses-a-gateway.md).
