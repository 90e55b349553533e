# Small nodes pass their memory, and keep statements waiting, while they build

**Found by** a model stressing the limits.

**How it showed.** Nodes of 128 MiB peaked at 156 MiB under loads. Busy ones of 64 MiB peaked at 103, and starved statements.

**Cause.** A build allocates outside any work, so it is never refused, and it starts even if no room could be made. Its share and that of staged rows,
half the account, come on top of the three quarters that large works may fill. The allocator's waste adds 15 to 35 MiB. Statements that need over 4 MiB
wait while builds have the memory, and merges follow a load with hardly a gap.

**Open.** In part mended: a running build now makes the node give freed memory back at 85%, counting what the build has yet to touch, and builds run one
at a time when memory is short. These are the peaks of anonymous memory, in MiB, with three loads and a withdrawal. Each is one run, on a busy machine.

| | 128 MiB, first load alone | 128 MiB, with 4 clients | 64 MiB, with 6 clients | Statements past 30 s, at 128 MiB |
|---|---|---|---|---|
| Before | 137 | 139 | 87 | 6 |
| Now | 111 | 143 | 77 | 2 |
| Tried: no huge pages, and a build's estimate counted as held | 122 | 135 | | 7 |

The last was not kept. With no huge pages and no delay in freeing, 64 MiB still peaked at 76. Builds would have to become works that can be stopped and
cut smaller, and that take turns with statements.

A second attempt failed too. Each row is one run with four clients, on nodes of 64 MiB. The manual allows them 80, since the program's 16 MiB aren't counted. Nodes of 128 MiB peaked at 125.

| Tried | Loads | Peak | Statements past 20 s |
|---|---|---|---|
| Nothing | 4 | 84 | 0 |
| A third of the builds' share | 4 | 80 | 0 |
| That, with no huge pages and no delay in freeing | 4 | 83 | 0 |
| And only 8 MiB uncounted, with the allocator keeping no spare pages | 4; 10 | 72; 79 | 0; 5 |
| And only 4 uncounted, with ceilings 10 MiB lower | 4 | 65 | 2 |
| Half the builds' share, and tiny works stopped during builds | 4 | 72 | 0, but a tenth as many were answered |

None was kept: what lowers the peak starves the statements. Nodes of 48 MiB reached 96 after a withdrawal. One holding was found by reading, and is mended: a build kept every slice's
numbering of participants until its end, at 12 bytes each. That made no difference at this size.

**Cost.** A node that is short of memory builds more slowly.

**Test.** tests/cluster/test_small_nodes.py, expected to fail. At 64 MiB it failed only if a build met the statements at their peak. It now has 48, which full caches alone pass.
