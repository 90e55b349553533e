# An earlier release started an upgraded cluster as new, if its catalog was empty

**Found by** a model testing the operator's tools.

**How it showed.** After an upgrade and `reset-catalog`, 0.2.0's `up` said "Healthy" at epoch 0, and the tables were gone.

**Cause.** A witness took a record of an unknown format for an empty disk. Only the catalog's root made an earlier release refuse.

**Fix.** Released programs can't be changed, but they leave alone a disk with an owner's mark that they don't know. So every disk gets a second mark, whose name says what it is. This release counts a record of an
unknown format as unread, and never overwrites it.

**Cost.** Once this release has started on a disk, 0.3.0 and 0.2.0 won't use it. Roots and states have format `03`.

**Test.** `test_the_earlier_release_leaves_the_disks_alone_even_with_an_empty_catalog` and `test_a_record_of_a_later_format_is_not_an_empty_disk`.
