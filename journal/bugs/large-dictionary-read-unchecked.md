# A large dictionary could give a wrong label until its turn came

**Found by** the developer who [added the image's check](dictionary-image-unchecked.md).

**How it showed.** One changed bit in an image of 40 MB gave a label that no fact had.

**Cause.** The gateway verified 256 KiB at a time, while backends read the mapping directly.

**Fix.** The image has a checksum for each 128 bytes. Each read copies its blocks and verifies the copies, so it needs no memory. A backend that meets
damage fails its statement and tells the gateway, which makes a new image. An image is built in a mapped file, so once it is sealed it is compared with
the deltas, through those same reads.

**Cost.** Images are a sixteenth larger. Each new one takes about 1.1 µs more of CPU for every label in it, on up to 8 threads: with 2 million labels, adding one took
2.6 s and not 0.3. `LIKE '%abc%'` over them took 0.54 s and not 0.42. One run each, on a busy machine.

**Test.** `test_no_label_of_a_large_dictionary_is_read_unchecked` in `tests/cluster/test_gateway_files.py`, and `tests/unit/schema/dictionary_test.cc`.
