# Open: a command that stalls while its libraries load undoes a later load

**Found by** a model testing the core, which paused commands at random in their first 0.6 s.

**How it shows.** `retract --where` starts and is paused. Seconds later, a load of a matching row starts and exits 0. The retraction resumes, exits 0, and has deleted that row. `load --replace-by` likewise overwrites a later correction.

The window is the first 30 to 75 ms, or longer if the disk under the program's 144 shared libraries is slow. Twelve of 13 losses had a pause in the first 76 ms, and the other is [a lead](../leads.md#from-the-testing-of-050). None of 193 pauses after the command had a second thread lost anything.

**Cause.** `cli/began.cc` notes the beginning in `.preinit_array`, which runs only after the dynamic linker has mapped and relocated every library.

| Idea, not tried | Catch |
|---|---|
| Take `starttime` from `/proc/self/stat` | That is the time of the fork. A script that runs one command and then `exec`s the next would have the second refused, and shells do that with their last command |
| Make `shellcube` a small static program that notes the time, and `exec`s the rest | A much shorter window is left |

**Test.** `test_a_retraction_that_stalls_while_linking_spares_a_later_load` in tests/cluster/test_work_not_undone.py is expected to fail. It passes if the stall comes at the first thread.
