# One hung disk held up every statement in shares

**Found by** a model testing the core.

**How it showed.** Both query threads of a node stuck on a hung disk. Other statements went on, but each one in shares ran into its time-out of 75 s, also after the disk was given up.

**Cause.** The node still answered probes, so every exchange made it a merger and a first holder. Pieces are hedged after 30 s at the soonest, and the other mergers' late replies tripled the gateway's wait.

**Fix.** While a disk is given up and a query's step has run for 10 s, the node fails its requests for shares and pieces, those under way too (`node::ExchangeGate`). Other holders take them.

**Not chosen.** Replacing the stuck threads: they keep their shards' locks, on which the new ones would stick.

**Cost.** An exchange in a hang's first minute still waits until the disk is given up. If all the holders of a parcel have such a disk, exchanges fail with 08006.

**Test.** `exchange_without_a_merger_whose_scans_are_stuck` in tests/cluster/test_hung_disks.py.
