# A dictionary larger than a node's memory

A load stored all its new labels as one file, and a file travels as one message. With a million labels of 1 KB, and three nodes limited to 512 MiB,
a node took two to four times its limit.

Streaming a file to disk as it arrives would have needed a second protocol for writes, reads and copies. Cutting deltas at 8 MiB needed none, since a dictionary
was already a list of them. It also lets a purge rewrite only the files that lose a label.

| Peak resident MiB, and time | 0.2.0 | Cut |
|---|---|---|
| Load: a node | 1,045 | 182 |
| Load: the command | 7,493, 22.4 s | 5,855, 6.5 s |
| Withdrawal of one: a node | 1,991 | 113 |
| Withdrawal of one: the command | 3,529, 15.0 s | 214, 3.7 s |
| Backup: a node | 1,018 | 113 |

Files have since become smaller still, [for the sake of full disks](erasure-on-full-disks.md). Each figure is one run, on 32 cores shared with other work, so the times are rough. The loader no longer makes whole copies of its new labels, but it is still
large. It reads a piece on every core, and a piece's bound counts rows, not the length of their labels.

Three million full-width facts on the same nodes peaked at 317 MiB before and 326 after, so builds were already within their share.
The exception was a run built with more memory, as after a restore onto smaller nodes. That is now decoded in parts.
