# Clean-up deleted a pinned version whose state it couldn't read just then

**Found by** a model reviewing the code

**How it showed.** With the three holders of a state paused for 8 s, an open transaction lost its files.

**Cause.** Any failure to read the state counted as proof that it was gone, if a stale heartbeat called one holder alive.

**Fix.** A pin is ignored only if every holder that is still a member answers, with all its disks in use, that it has no copy.
Otherwise the round is given up.

**Cost.** Clean-up waits while such a pin lives.

**Test.** `tests/cluster/test_pins_kept.py`
