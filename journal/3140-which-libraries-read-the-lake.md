# Which libraries read the lake

**Problem.** Iceberg and Delta tables should be read with our own Parquet reader, within a node's budget, and without a second Arrow, TLS library or `object_store`.
A library that changes the features of one that we already build also makes every checkout rebuild everything.

**How we knew.** Each candidate was added to `files` in a copy of the tree, and `cargo tree -f '{p} {f}'` compared with the tree before.

| Candidate | New or changed lines of the tree | What it changes or doubles | Taken |
|---|---|---|---|
| `iceberg` 0.11 | 86 | Needs Arrow and Parquet 58, where we have 59, `reqwest` 0.12 beside 0.13, and `apache-avro` 0.21. None is optional. Changes `flate2` and `crypto-common` | no |
| `delta_kernel` 0.32 with Arrow 59 | 24 | That feature brings `object_store` 0.13 beside our 0.14. Changes `arrow`, `parquet`, `serde_json`, `tracing`, `url` and `hyper-rustls` | no |
| `delta_kernel` without Arrow | 13 | Changes `serde_json`, `tracing`, `url` and `derive_more`. We would have to supply its engine: JSON, Parquet and an evaluator of its expressions | no |
| `apache-avro` 0.23 with Snappy and Zstandard | 26 | Zstandard 0.14 beside 0.13, which changes `zstd-sys` | no |
| `apache-avro` 0.23 with Snappy | 24 | nothing | yes |
| `roaring` 0.11 | 1 | nothing | yes |

**Choice.** Avro and the bitmaps come from libraries. The two logs are our own code, in the crate `lake`, written from the specifications and tested against pyiceberg and deltalake.
The price is that a manifest compressed with Zstandard cannot be read. The writers that we know use Deflate unless they are told otherwise.

**A wrong guess.** We meant to write our own Avro decoder, expecting the library to allocate whatever a file says. Version 0.23 bounds blocks, collections and depth, and one call sets the bound. That was still too little: the bound is for each collection, and they nest.
So we cut the blocks ourselves, and the library decodes from a source that checks the memory on each read. A schema whose values take no bytes is refused.

**What the library does not do.** Avro has no mark at its end, so a file that is cut between two blocks just ends. A manifest is checked against the length in its list. A list has no such length, and is only checked for being empty while its snapshot has rows.
We write the header of our files ourselves, so that the schema in it is exactly our text, with Iceberg's attributes.
