# A loader takes several times the size of a file's labels

**Found by** a model trying the journal's [leads](../leads.md).

**How it showed.** 200,000 different labels of 1,000 bytes, in CSV, took `shellcube load` to 1,316 and 1,378 MiB in two runs. The loads succeeded.

**Cause.** The loader chose its number of threads so that their pieces would fill half of the memory, and counted nothing else. The labels came on top, and so did freed memory, which the allocator keeps for 30 s.
A piece of 32 MiB of new labels is copied several times on its way to the book.

**Fix.** The labels count against that half, and threads retire as they grow. Freed memory is given back near it. A CSV piece is at most a 256th of the memory. If the labels alone would pass the half, the load is refused.

**Cost.** A load whose labels take between half and all of the memory is refused, where it might have got through. With memory to spare, a loader still takes 200 MB for each core.

**Test.** tests/cluster/test_loader_memory.py. It used to ask for twice the labels' size on a machine of any size, which nothing promises. It now asks for the same bytes where those are half of the memory.
