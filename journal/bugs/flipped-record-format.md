# One wrong bit in a witness's record kept a cluster from starting

**Found by** a model testing the core.

**How it showed.** `03` became `07` in one record. Five stopped nodes never started, since that witness counted as unread.

**Cause.** An unknown format is never overwritten, and it was judged before the checksum.

**Fix.** A record whose checksum is right for a known format, and whose number differs from that in one byte, is damaged. A later format covers its own number, so it never fits.

**Cost.** None.

**Test.** tests/cluster/test_damaged_record.py.
