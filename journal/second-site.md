# How does a second site take over?

**The problem.** A standby was a cluster whose tables were dropped and restored. It was empty during each refresh, which sent every byte again, three times, through one machine: 650 MB for 216 MB.
Withdrawals since the last backup had to be repeated from a log on the lost site. Backups could be read by anybody who had the folder, and `s3://` was refused.

Only the chosen options were built. The others were judged from the code.

## A refresh

| Option | Result |
|---|---|
| Drop and restore in one commit, with new table ids | Upkeep that is under way ends by itself. But every gateway would drop and remake its tables under running statements |
| The same ids, under every table's locks | A refresh would wait behind a purge, and needs two changes for each table |
| The same ids, and a commit that ends any change of a table that began before it | Chosen. To a gateway, a refresh is what it sees after lagging: some loads and alters. It is one check in `Change` |

The same check refuses every change that isn't marked as suiting a standby, so a new kind of change is refused until somebody thinks about it.

A standby doesn't compact, split or learn cuboids, since the next refresh would fetch whatever it had replaced. So a larger standby uses its source's number of slices until it is promoted.
It does purge. Until the source's next backup, each further withdrawal therefore fetches again the slices that it has purged.

## Withdrawals

| Option | Result |
|---|---|
| `withdraw` makes a backup | It would wait for the purge, and for the folder's lock |
| The controller writes to the backups | It would need the key and the store's credentials |
| `withdraw` writes a notice: every table's list, with no files and no lock | Chosen. Lists only grow, so notices need no order. One is deleted only when a later notice or backup came of it |

A notice leaves out retractions. Otherwise the last backup could not be restored without `--as-it-was`.

A place that can't be told at first only drew a warning, since 0.4.1's manual lets the command run on any host, and lets folders be moved. It [now fails the command](bugs/untold-backup.md).

## Moving the bytes

| Option | Result |
|---|---|
| Nodes use the SDK | Each would load 18 more libraries, and need credentials and the key |
| The command signs a URL, and derives a key, for each object | Chosen. Nodes have libcurl and OpenSSL already |

A folder may not be mounted on the nodes, so its files still pass through the command, but once and not three times.

Each object has the id of its key, and no object has a salt for the rest. A salt in one place would be a small file whose loss costs every backup.
A bucket has no `flock`. Only one cluster may write to it, so the lock is a lease in that cluster's catalog.

## Figures

`experiments/lost_site.py`: 10 million facts and a night of one million, two clusters of five nodes and SeaweedFS, encrypted. All of it shared four cores of a busy machine.

| Step | Bytes moved | Run 1 | Run 2 | The command's CPU |
|---|---|---|---|---|
| Load of the history | | 31.4 s | 26.2 s | 24 to 26 s |
| First backup | 733 MB | 10.0 s | 12.3 s | 0.3 s |
| First refresh | 733 MB | 3.7 s | 4.2 s | 0.3 s |
| Load of the night | | 3.5 s | 3.8 s | 2.5 to 2.9 s |
| Its backup | 102 MB, and 714 verified | 3.2 s | 3.6 s | 0.3 s |
| Its refresh | 102 MB | 1.3 s | 1.1 s | 0.3 s |
| A withdrawal, with its notice | | 0.9 s | 0.9 s | 0.2 s |
| From the site's loss, through a refresh and `promote`, to a right answer | 0 | 0.9 s | 0.9 s | 0.3 s |

No client ran meanwhile, and the data was in memory. Another run's figures were not kept.

## Wrong guesses

- That a folder which is not there can be forgotten. A trial unmounted it during one withdrawal, and no later one reached the standby.
- That only a source has backups. A standby's own folder missed the withdrawals that a refresh had made.
- That the linker would leave Arrow out of a node that used two files of `src/backup`. It didn't, so they are in `src/cluster/objects`.

## Not done

- Every backup reads the whole epoch from the store again, though the nodes now share that. It bounds how often a large site can back up.
- Rights reach a standby only with a backup.
- Half the store's or the network's limit was the aim. That needs separate machines, and has not been measured.
