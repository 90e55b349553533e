# Open: a new controller forgets that a node had an old disk

**Found by** a model testing the core under faults.

**How it showed.** A node came back with a disk from before a withdrawal, and `purged` rightly turned false. The node died before it was cleaned, and the leading controller restarted.
`purged` was true again, while that disk had the withdrawn label. It turns false when the node returns, and the disk is then cleaned. No answer is affected.

**Cause.** The catalog records how far all members once came, and that is taken to hold for those that a controller has never heard. Only the old leader's memory knew better. By reading, the same holds for a gateway.

**Still open.** Three designs were worked through, and none was built.

| Option | Verdict |
|---|---|
| Count no unheard member as purged | One dead node would turn `purged` false at each election, until it is removed |
| Lower the catalog's record while any disk lags | Every restart and every purge makes disks lag for a heartbeat, so an election at that moment has the same effect |
| Record in the catalog which members lag | Right, but a new stored record, and there was no time left for testers to try one |

Even then, nobody knows what is done to the disks of a node that is down.

**Test.** tests/cluster/test_forgotten_old_disk.py is expected to fail. It holds up clean-up, so that the node always dies first.
