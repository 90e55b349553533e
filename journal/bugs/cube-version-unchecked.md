# One bit of a cube file's version gave a wrong minimum

**Found by** a model testing the core.

**How it showed.** After an erasure, a flip that made `SC-CUBE3` into `SC-CUBE2` or `SC-CUBE1` let `min` answer with the least 64-bit integer.

**Cause.** Only files of the third version were searched for the stand-in of a lost extreme, and no checksum covers the version.

**Fix.** The directory, which has a checksum, now says that a file has no stand-in. Any other file is searched for one, whatever its version. Searching
every file was tried first, and sent true extremes of 64 bits to a scan. Runs, chunks and dictionary deltas each have one valid version, so any flip there was refused already.

**Cost.** A new field. In earlier files, and those merged from them, a `min` or `max` that truly is the least or greatest 64-bit integer is scanned.

**Test.** `Cube.NoBitOfTheVersionHidesALostExtreme`. `RunFile.EachBitOfItsVersionAndTrailerIsChecked`, `Facts.EachBitOfAChunkIsChecked` and
`Dictionary.RefusesDamageAndGaps` flip the other formats' headers.
