# `withdraw` exited 0 though a restore could bring the participant back

**Found by** the model that built the notices, which left it as a known issue. No release had notices.

**How it showed.** The command exited 0, and a restore into a new cluster had the participant, if:

- the backups' disk was unmounted, or the key file or the store was out of reach. It only warned;
- `reset-catalog` had run since the last backup. It didn't even warn;
- the place was not among the last 32, or held another history's backups, and so was forgotten.

`create --bar-withdrawn` removes facts too, and told no backup. A first backup that died just after its manifest was never known.

**Cause.** The list of places was in the catalog, which may be lost, and telling them was taken for a courtesy.

**Fix.** The places are in the cluster's state, each with the version that it has been told of. A withdrawal's own commit records its version, so a place is untold from that moment, even if the command is killed.
The command fails while any place is behind, after it has removed the facts. Only `backup --forget` drops a place. A backup records its place, and writes any notice that it needs, before its manifest.

| Option | Verdict |
|---|---|
| Fail for every place that is out of reach now | Two disks that are never mounted together could never both be told |
| Keep the list in the catalog, and fail after a reset until the next backup | That backup would name only one of the places |
| Keep it in the cluster's folder | The command may run on another host |
| Pass over the places of a cluster at other addresses | A cluster that has moved can't be told from a copy |

**Cost.** The first backup to a place is a commit. At first it failed on a cluster that could take none, which an older test caught. It now waits 20 s, and leaves the place in the catalog for the next withdrawal to commit. A `reset-catalog` in between still forgets it. A withdrawal makes one more commit if there are places.
A script that deletes or moves backup folders must forget them. A folder that only 0.4.1 has written is unknown until its next backup, since nothing recorded it.

**Test.** tests/cluster/test_untold_backups.py.
