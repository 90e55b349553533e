# Reading S3

A load hashes its files, samples them and then reads them. The Parquet reader makes several small reads for each column of each row group, which on 160 columns would be hundreds of requests in a row.

| Option | Verdict |
|---|---|
| Hand Arrow's objects straight to the readers | Not built, for those requests |
| Download to a temporary folder | One transfer, but it needs a disk as large as the batch, and a killed loader leaves participants' facts on it |
| **Blocks of 2 MiB in a cache, fetched ahead** | Chosen. A batch that is larger than the cache is fetched twice |

An ETag can't name a batch, since it depends on how the object was uploaded, and the same bytes must be the same batch on a disk. It only shows a change: each object's ETag, version and time are taken before hashing and after reading.

Local files don't go through Arrow's file system, only through its files. One `Storage` interface has both kinds, so the rules for folders are written once.

Speed has not been measured, and no server but SeaweedFS has been tried.
