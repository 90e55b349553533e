# A new controller forgot that a node had an old disk

**Found by** a model testing the core under faults.

**How it showed.** A node came back with a disk from before a withdrawal, and `purged` rightly turned false. The node died before it was cleaned, and the leading controller restarted.
`purged` was true again, while that disk had the withdrawn label. It turns false when the node returns, and the disk is then cleaned. No answer is affected.

**Cause.** The catalog records how far all members once came, and that is taken to hold for those that a controller has never heard. Only the old leader's memory knew better. The same held for a gateway.

**Fix.** The catalog has a key for each member that was last heard to be behind the finished purge. Any controller writes it, before a fresh report says so, and it goes when the member is heard to be clean.

| Option | Verdict |
|---|---|
| Count no unheard member as purged | One dead node would turn `purged` false at each election, until it is removed |
| Lower the catalog's record while any disk lags | Every restart and every purge makes disks lag for a heartbeat, so an election at that moment has the same effect |
| Record in the catalog which members lag | Chosen. It costs two small writes for each controller when a node restarts |

Even then, nobody knows what is done to the disks of a node that is down.

**Test.** tests/cluster/test_forgotten_old_disk.py does it to a node and to a gateway. It holds clean-up at a named point, so that the member always dies first.
