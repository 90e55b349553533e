# `--timeout` was waited twice

**Found by** a model testing the commands.

**How it showed.** `withdraw --timeout 20` failed after 41 s.

**Cause.** The change waited 20 s for the lock. The command's own loop took that for its first failure, and began to count. The ten seconds of first contact were added on top as well.

**Fix.** A change tells its command when a wait has used up its patience, and the command then doesn't try again. First contact counts towards the timeout.
One deadline for the whole command would be simpler, but a load may rightly work for longer than it would wait.

**Cost.** None.

**Test.** `test_a_command_waits_for_its_timeout_only_once`, in tests/cluster/test_order_of_arrival.py.
