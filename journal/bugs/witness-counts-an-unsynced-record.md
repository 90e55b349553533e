# A witness that was killed while it wrote its record later counted that as synced

**Found by** the simulator, in 4 of its first 3,400 seeds.

**How it showed.** Queries read a version that no write quorum of the witnesses had synced. Had those machines then lost their power, the witnesses could have gone back to the version before.

**Cause.** The process died between renaming the record into place and syncing its folder. After the restart it read the new root from the page cache, saw that the disk had it, and wrote nothing. The roster was treated alike.

**Fix.** A witness that finds a root on its disk syncs the folder before it answers. It syncs the roster's folder once after each start.

**Cost.** One sync for each disk at a start.

**Test.** The simulator counts only what is durable. `experiments/simulator/witness-counts-an-unsynced-record.patch` brings the bug back.
