# Catalog servers with no data stayed out while the others had no quorum

**Found by** models testing the core.

| How it showed | Cause | Fix |
|---|---|---|
| Two blank hosts that started first after a whole stop ended, and needed a second `start` | They began as founders, with ids that the others had long removed | The watcher starts a server again if it has ended and the others turn it away. It then takes the seat that they know |
| After [`reset-catalog` on only some hosts](reset-on-some-hosts.md), those died at each start | etcd refuses a founder whose seat has been used | It asks the others first, and takes that seat with no data |
| Two servers lost their disks while a third restarted, and changes stopped until `reset-catalog` | The third had discarded its data to rejoin, which left two voters of four. The other two waited for a quorum | After ten seconds with no leader, and if a server is between seats, they take their old seats too |

A voter with no data can help the catalog to go back in time. So can an old disk, and [nothing relies on it keeping anything](../../docs/internals/epochs.md#the-catalog).
Having the third wait while another is down was rejected: it would stay out for as long as that one is dead.

**Cost.** At a first start, each server asks the others once more.

**Tests.** tests/cluster/test_blank_catalog_hosts.py and test_partial_reset.py.
