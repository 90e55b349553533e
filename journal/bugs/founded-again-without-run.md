# With `data/` and `run/` away, a second history was founded

**Found by** a model reading this journal's open ends.

**How it showed.** The cluster started empty, and stopped with two histories once the disks were back.

**Cause.** The only mark of the founding was in `run/`, which is not copied to new hosts.

**Fix.** A second mark lies beside `cluster.toml`, where the folder can be written.

**Cost.** Emptying `data/` and `run/` no longer makes a new cluster. A folder that was copied before the first start, on hosts that are all new, is still a first start, byte for byte.

**Test.** tests/cluster/test_founded_again.py: `test_nothing_is_founded_while_data_and_run_are_not_mounted`.
