# A commit brought back a file that clean-up was about to delete

**Found by** [the simulator](../simulator.md), in its first run after retractions began to read under no lock.

**How it showed.** Clean-up deleted a cuboid's file that the latest version named.

**Cause.** A retraction kept the cuboids' files as it had read them. Compaction replaced one meanwhile, and clean-up read that version. The retraction's commit then named the old file again.
Clean-up is safe only if every file that a version adds has its change's tag, and nothing enforced that.

**Fix.** The check before each commit already asks the holders for every added file. It now reads their tags too, and tags an older one again. If the file is gone, the change starts again.

**Cost.** None for files that the change wrote.

**Test.** `FilesTest.ConfirmKeepsAnEarlierChangesFileFromCleanUp`.
