# Rights are taken whole, and what can't be known is asked

## The problem

Rights can change in two histories: in a source and its standby, or in the versions that `recover` gives up and those that follow.
0.3.1 merged the two. It kept a hash of every right, and took from the other history whatever left somebody less.

That isn't well defined. Leaving a group takes away a grant and a policy at once, so the merge copied policies from groups to users.
The copies then [piled up, or were mistaken for a user's own](bugs/standby-piled-up-policies.md). In 70 random comparisons of a standby
with its source, one user saw too much and 17 answers had too few rows.

Only the chosen designs were built. The others were reasoned about.

## In a restore

| Option | Verdict |
|---|---|
| Mend the merge, by marking where each copy came from | It ends one leak. A lifted policy still never reaches the standby |
| Always take the backup's | It undoes a revocation made on a standby that has taken over, and an old folder brings back removed users |
| Always ask | A nightly job would give the answer every time, and so hide the night when it matters |
| Take one side whole if it provably has the other's edits, and otherwise ask | Chosen |

The proof has two parts. A restore records one digest of the rights that it leaves, so the next sees any edit. It also records the backup's place
in its cluster's list of commands, and each backup now carries that list, at four bytes a command. Comparing epochs would pass a source that had been put back from a snapshot.

The digest leaves out shared rows and the types in policies, which withdrawals and drops change by themselves.

A standby now gets its source's grants and new users, which the merge never gave. It can no longer have users of its own beside them.

## After a recovery

| Option | Verdict |
|---|---|
| Gateways keep a copy, and merge what it takes away, as in 0.3.1 | It leaks until such a gateway starts, and for good if all are lost |
| Trust the catalog's copy if it is no older than the state's | A catalog from a snapshot passes that test and lacks the revocation |
| Refuse logins until the operator confirms | Safe, but PostgreSQL's refusal names no remedy, and open sessions need another guard |
| Refuse reads until the operator confirms | Chosen first. A removed user could still log in, so logins are now refused too, with the remedy added by a hook |

The refusal is in the check that already stops a removed user's open sessions, so it covers cursors, shared tables and analysts' own tables.
The catalog's copy stays, taken whole, because it usually leaves the operator nothing to repeat. A backup of unconfirmed rights restores them as unconfirmed.

## Withdrawals and retractions

0.3.1 compared clocks in three places: two commits of a batch, a drop and a backup, and two backups' rights. The first
[brought back a retracted batch](bugs/restore-goes-by-commit-times.md) with every clock right, because restores move between commits in any order.

A retraction now reaches every commit with the same table, name and files. The exception is a retraction of another commit that the restored backup itself records:
that backup had the batch in spite of it, and must restore to what it had.

No identity says whether an id in an unrelated table is the same person, or whether 0.3.0 was given `--only`. Applying such a withdrawal loses facts, and ignoring it brings
somebody back, so the operator chooses. The question comes only if the answer changes which ids are withdrawn. Its price is that a smoke test with a withdrawal now needs
an option at the first restore, where 0.3.1 went by the time of the drop.
