# A stalled `user add` brought back a removed user

**Found by** a model following other models' leads.

**How it showed.** `user add` was suspended, another user was removed, and the catalog was reset. The command resumed, and the removed user was back with her password and grants.

**Cause.** It refilled the empty catalog from the state that it had read at its start, and its edit then tied with the removal's serial.

**Fix.** An edit is [a commit](revoke-lost-with-the-catalog.md), made on the latest published state. The catalog's spare copy is replaced only by a state that was read after the copy's own revision.

**Test.** `test_rights_commit.py`: `test_a_stalled_command_brings_back_no_removed_user`.
