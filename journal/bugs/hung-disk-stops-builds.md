# One hung disk stopped a rewrite for good, and every load behind it

**Found by** a model testing the core

**How it showed.** A withdrawal and a load still ran 180 s after one disk hung, although it had been out of use for two minutes.

**Cause.** A build opened its local inputs with no limit, and the node still answered probes.

**Fix.** A build opens and reads through a local input on a thread of its own. Once the store has given up the disk, it leaves
that thread behind and fetches another copy. A page that is evicted between that read and its use can still hang a build.

**Cost.** The build still waits the minute that it takes to give up a disk.

**Test.** `tests/cluster/test_sick_builder.py`
