# `restart` passed over a named member that was not running

**Found by** a model testing the operator's tools.

**How it showed.** With one dead and one live member named, it exited 0 and left the first down.

**Cause.** Members with no process were dropped from the list, named or not.

**Fix.** A named member that isn't running refuses the command.

**Cost.** None.

**Test.** tests/cluster/test_member_commands.py.
