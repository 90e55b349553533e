# A new backup folder, an export's name and the keys that `rekey` saves were not synced

**Found by** a model checking the code against outside sources.

**How it showed.** A trace showed no sync of their folders. No power cut was tried.

**Cause.** `MakeFolder`, the export's rename and `rekey`'s copy ended without one.

**Fix.** Each syncs what it made, as does the log of changes. The name of a gateway's new data folder and the gateways' audit log were [mended later](audit-record-not-synced.md).

**Cost.** None.

**Test.** `tests/cluster/test_written_files.py`: `test_new_names_are_synced`.
