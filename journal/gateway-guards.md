# How do a gateway's limits hold when operators, disks and clients do the unexpected?

Operating 0.4.1 on separate hosts showed five ways round a limit, and three outages. No option below was timed: each was chosen by what it can lose.

## The URL of all gateways

It had `load_balance_hosts=random`, but analysts' own tables stay on one gateway, so one statement gave either of two answers. The URL now tries
the gateways in order. All its clients use the first, and after a failover they still meet the second's tables. Only [tables on every gateway](analysts-tables.md) end that.

## Audit files

A backend kept the day's file open. After `gzip` had deleted it, sessions read facts with no record.

| Option | Verdict |
|---|---|
| Reopen on a signal, as with `logrotate` | Needs the operator to remember it |
| Open the file for each record | Misses a file that goes between the write and the sync |
| Compare the name with the open file before each write and after each sync | Chosen: two `stat`s and an `lseek` each time. A record whose file went before it was durable is written again |
| Have the gateway copy a deleted file back | Undoes the compression, and doubles every record |

So a statement gets facts only once its record is durable under the file's name. A program that copies the live file and then deletes or truncates it still
destroys whatever was appended between its last read and that step. No writer can tell where that read ended, so the manual says to rename.

The old file is now synced when a session changes files, and a PL/pgSQL `FETCH` from a held cursor syncs first. Both come from reading, and have no test.

## Barring a user

The gateway set `LOGIN` on every user at each change of users, which undid `ALTER ROLE ... NOLOGIN`. Honouring that statement needs a mark that says who barred the role,
and it would still hold on only one of the gateways that the URL lists. So suspension is a field of the user, committed and backed up with the other rights, and the statement is refused.
Sessions are ended after the gateway's commit, and each read checks `LOGIN` too, for one that was logging in meanwhile.

## Site files

A new gateway had no `site/`, and so none of the site's limits.

| Option | Verdict |
|---|---|
| Commit digests, and keep a gateway closed until its files match | Leaves the copying to the operator |
| A command that commits the files | Editing a file stops working, and an upgraded site has no limits until it is run |
| The last edit replaces every gateway's file | On an upgrade, one gateway's file would replace another's stricter one |
| Gateways commit their own accepted files, and follow the cluster's where they have none | Chosen: no site's present settings change |

A gateway records which contents it has dealt with, so a rebuilt one doesn't take its empty folder for a removal, and a new one's stale copy replaces nothing.
A stale copy still rules its own gateway, and `status` doesn't say so. After a recovery that gives up versions, the cluster may have older contents until the next edit.

## Leaving a group

That lifted the group's policies from the leaver's other grants, with a warning. Refusing would leave an urgent revocation undone. Keeping every policy would follow people who have nothing left
to narrow. So those that narrow a remaining grant become the user's own. Someone who joins a new group before leaving the old is then under both, and the command says how to lift that.
A view that a colleague granted to the leaver in SQL is no grant of the cluster's, and keeps no policy.

## A dictionary that can't be read

A mapped page's read error is SIGBUS, and the postmaster ends every session when a backend dies of a signal. The first version raised an error from the handler. That was needless: each read
of an image copies a block and verifies it, so the nodes' handler, which puts zeros in the page's place, leads to the usual path for damage. Backends and the coordinator now use it.
An image is still written through an unguarded mapping, as is the backends' ledger of memory.

## A client that stops reading

PostgreSQL serves only a termination while it waits to write, and not even that while it reports an error. Ending the session from `query cancel` would miss time-outs, and PostgreSQL's
own timers all stop at an error. So each backend has a POSIX timer of 2 s. If two looks in a row find it writing with an interrupt overdue, it shuts the socket. Idle sessions wake for that too.

## A gateway that is cut off

Only failures after a version was pinned were counted. Failed pins now are, and 08006's series starts at zero so that its first failure is an increase. A gateway with peers
turns clients away and so has no failures to count, which is why `gateway_cut_off` has an alert of its own.
