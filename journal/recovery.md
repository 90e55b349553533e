# Users, keys and backups after a loss

None of these is a matter of speed, so the alternatives were reasoned about and not built.

## Users after the catalog is lost

Tables came back from the nodes, but users lived only in etcd. After a reset, each gateway saw an empty
list and dropped every role, with its views.

| Option | Verdict |
|---|---|
| Each gateway keeps the last list | One that was down during a removal would bring the user back |
| Users move into the cluster's state | One truth, but a commit needs three nodes: with one of three down, nobody could be shut out. Gateways of 0.1.0 would miss changes during an upgrade |
| The catalog, with a copy in the state | Chosen |

Every edit raises a serial, and whichever has the higher one counts. So reading needs no recovery step,
and a catalog that has merely gone back in time is covered too. The price is that nodes hold password
verifiers, beside the facts that those protect.

## A leaked key

A revocation list was the obvious design. It lists serial numbers, but `renew` issues a new certificate
for the same key and kept no record of the earlier ones. It also can't help when an authority's key has
leaked, which is likely where the whole folder was copied to each host. So `rekey` replaces the
authorities. etcd reads its authority only at start, which costs two rolling restarts of the catalog.

The danger is an operator who takes a step before the last has reached every host, and cuts the
cluster in two. So each step first connects to every member with the credentials that should, or
should no longer, work. In the test, queries run through all the steps, and none fails.

A site's etcd authority used to be appended to `authority.crt`. Each `renew` then removed it, and until
then any certificate of that authority with the right unit could pass as a member. It now has its own file.

## Withdrawn participants in a backup

Rewriting the backups would need a cluster to rebuild their runs and cubes. Deleting them unasked would
destroy the only copies. But each backup already has its list of the withdrawn, so a restore of an
earlier epoch takes the later lists and withdraws again. Text ids are listed as hashes, and are found by
hashing the restored dictionary. Withdrawals after the last backup are beyond any restore, so it says
so every time, with that backup's time.
