# A padded list that had been used before withdrew nobody

**Found by** a model testing repeated commands.

**How it showed.** `A1 ` was withdrawn with `--only` from a table where A1 had no facts, and then from all. The command exited 0, and A1's facts stayed. A command that was killed between two tables did the same.

**Cause.** With no facts to go by, both spellings are barred. The next run found the padded one on a list, took it for a stored spelling, and dropped the bare one.

**Fix.** A padded id was a stored spelling only if some table lists it without the bare one. An id that was withdrawn for every table is passed on as it was, and any other is judged again by the facts. If the tables' lists disagree, as the bug left them, the command refuses and names the id that has facts.

Ignoring the lists was not built: once `P3 ` is purged, a repeat would withdraw its twin `P3`.

**Cost.** None.

**Test.** The last three in `tests/cluster/test_misread_removals.py`. The third guards the twin, and passed before.
