# Tables that look like folders

**Problem.** An outside test wrote three rows with Python's `deltalake`, updated one, deleted one, and loaded the folder. It got 8 rows instead of 2.
The loader skips names that start with `_`, by custom, and so skipped the one thing that says which files count.

| option | |
|---|---|
| read the log | Right in the end, but Delta, Iceberg and Hudi each need a large library, with deletion vectors and column mapping. A reader that is half right is the same bug. Reasoned, not tried. |
| refuse a folder that has `_delta_log` in it | Misses `table/*.parquet`, one partition, and Iceberg's `data/`, which is what people type next. |
| **look for a log below the source, and beside every folder above it** | Chosen. Below is free, since the folder is listed anyway. Above takes three listings for each folder of the path, once for all sources. |

Iceberg's log is in a folder called `metadata`, a name that anybody may use, so it counts only with one of Iceberg's own file names in it.

The first version went on with a warning after any error in looking above the source, since rights to a bucket are often given for one prefix.
Review pointed out that a timeout would then load the deleted rows. Now only a lack of rights is excused.

The error ends with a script that writes the current rows as plain Parquet. The tests of clients cut it out of the error and run it, for Delta
on a disk and in S3, and for Iceberg. Hudi was only tested with a folder made by hand, and gets no script.

The first script was one line, with `to_pyarrow_dataset` and `write_dataset`. A test then saw Python abort with "terminate called without an active
exception". On a busy machine it did so in 8 of 150 runs, and the present script in none of 150. The cause is only inferred: Arrow's own threads read the files through Python objects, and may outlive the interpreter. The present script
pulls each batch on the main thread, from a reader that does not call back into Python.

## A key with one value
`load --create` takes the first column as the key, and one file's first column had a single value. Choosing a better column would need the
distinct values of every column, which Parquet's footers do not have, and the best key is the one that queries join on, which no file tells. So it warns
afterwards. The catalog's `shard_skew` reads no rows, and only if that is high are the rows counted by key.
