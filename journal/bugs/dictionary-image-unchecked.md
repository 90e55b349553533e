# A gateway's dictionary image was never checked

**Found by** two models, testing the core and reviewing the code.

**How it showed.** One changed bit gave a label that no fact had. Once the file was deleted, new sessions failed for good.

**Cause.** The image had no checksum, and was reused for as long as its sources were the same.

**Fix.** After each request, and four times a second, the gateway compares the file's inode, size and time with those that it wrote, and
verifies the next 256 KiB. Damage fails the statement, and the version gets a new view with a new image. An image, and each delta, is
verified whole before the next is built on it. In an image of over 256 KiB, a page that the device gives back wrong is found only when its
turn comes.

**Cost.** A request reads up to 256 KiB more from the page cache.

**Test.** `test_a_damaged_dictionary_is_made_again` in `tests/cluster/test_gateway_files.py`.
