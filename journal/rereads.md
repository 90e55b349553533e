# Pages that come back different

A section is verified at its first use. If the kernel evicts a page and the device later returns other
bytes with no error, queries were wrong until the scrub came by, which can take days.

| Option | Why not |
|---|---|
| fs-verity, or a file system with checksums | The right tool, but most disks aren't formatted for it, and the default must be safe |
| Lock verified pages in memory | Data may be larger than memory |
| Verify at every use | A warm scan would read whole sections twice |
| Verify again when the process has read from disk | Its counter is summed over all threads, and the scrub moves it all the time |
| Verify again when the scan's own thread has read from disk | Chosen |

Only the last was built. Scans already announce the ranges that they will read, so a thread notes them,
and asks the kernel at the end whether it has started or waited for a disk read. If so, all of that shard's
sections are in doubt, since the kernel may have read around the fault. Each is verified after its next use
and before the result leaves. A node that never reads from disk pays two calls of `getrusage` for a slice, of 0.34 µs each.
The cost while paging has not been measured: it is one checksum of what the scan has just read.

It leaves two gaps. Another program may read the page back, and a second scan may use the page and end
before the first does. Sound cover of those needs checksums in the kernel.
