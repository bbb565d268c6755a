# Large uploads, and the metadata service

## S3 takes 10,000 parts

**Problem.** Parts had one size, so one file ended at 49 GiB from a node and at 98 GiB from the command line. The size of an export is not known beforehand, and a part is held in memory.

| Option | A file of 40 GiB from a node needs parts of | Reaches |
|---|---|---|
| Double after every 1,000 parts | 40 MiB, which a node of 128 MiB may not have. That file worked before | 4.9 TiB |
| Upload pieces, and have S3 copy them together | 5 MiB | 5 TiB, but the pieces are visible objects meanwhile |
| Keep 8,000 parts equal, then double after every 200 | 10 MiB | 1.9 TiB |

We took the last. It needs more memory only for files that were near the old limit, and stores that demand equal parts work up to 39 GiB. The test scales the first parts down to one byte. No file of that size was sent to a real store.

## The tools asked the metadata service

Without keys in the environment, `object_store` asks the machine's metadata service. The command line now signs nothing in that case, as a node does, unless `AWS_EC2_METADATA_DISABLED` is `false`.
Variables that name a web identity or a container's credentials count as being told. The test points the service's address at a mock on loopback, in every case.

## Odd keys and headers

Those were mended in [2663](bugs/2663-an-odd-header-or-key-in-s3.md), with unit tests only. There is now a test through a gateway, which covers the listings of tables' logs too.
