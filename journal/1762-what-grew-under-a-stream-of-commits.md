# What grew under a stream of commits

**The problem.** After ten minutes of the live workload a node had 775 MiB and was still growing. Each voter's file reached 570 MB. A transaction moved 68 to 91 KB, where the aim is ten times its text, or 52 KB.

## Memory

The caches of pages, indexes and live rows dropped nothing until they were full, which is at half of the pool between them. Two things filled them.

1. Flushes and compaction replace small segments all the time, and what was cached of those stayed. The sweep now tells the caches which files it has deleted. Listings that are out of date go too.
2. A page was kept from its second use on, however far apart the two were. Given time, rare keys bring in every page of a table. A page now goes after two to four minutes without use, and so does the note of a first use.

| option for the first | verdict |
|---|---|
| Let all entries age | An index would be built again after every quiet spell, and that is what makes the first seconds slow |
| Forget a segment when it leaves the latest version | Older snapshots still read it, and the copies of replicated tables would be missed |
| **Forget it when its file is deleted** | Chosen. Nobody can read it any more |

| MB on 16 nodes after | 1 min | 2 | 4 | 6 | 8 | 10 |
|---|---|---|---|---|---|---|
| before | 1,327 | 2,130 | 3,125 | 3,537 | 3,758 | 4,039 |
| with the first change | 1,230 | 1,846 | 1,919 | 2,193 | 2,385 | 2,530 |

Both ran side by side with 1 GB and 25 joins a second. Other work starved them, so that they reached only 9 of 15 commits a second. No checked answer was wrong.

**A wrong guess** was that the first cause was the only one. The growth that was left, 5 MB a minute on each node, fits the pages of a wide column that each UPDATE of an old order reads. That led to the second change.
On one node, 100 MB of pages fell to 2 MB four minutes after the last lookup. **The ten minutes were not run again with it.**

In that run the files stayed between 11,600 and 14,800 from the second minute on. So small segments and vectors do not pile up at that rate. A new vector is now applied on top of the live rows that the others left, instead of all being read again. That was not measured by itself.

## The voters' files

They hold each commit until the GC watermark has passed its flush, which takes up to a minute. So they grow with the rate of commits, and not with time. In the run above their lengths did not change after the first minute.
The library doubles a file when it is full, and shortens it only if its last half is free. So a file stays near its largest size. A bookmark or a derived table that lags holds the watermark back, up to the limit of 1 GiB.

We suspected that erasing a range copied pages for each key. It does not.

## Bytes

An inlined row travels to the leader, to four more voters, to three replicas and to the node that flushes it. An UPDATE sends whole rows, so one long value costs nine times its size.

| option | verdict |
|---|---|
| Compress the messages | Each hop would compress again, and the disks would gain nothing |
| An UPDATE sends only the changed columns | Every scan would need the old row. Not built |
| **The coordinator compresses each run of 192 bytes or more, once, with LZ4** | Chosen. All limits still count the plain size, since they bound what is decoded |

| 60 transactions a second for 25 s, 1 GB, one run each | before | after |
|---|---|---|
| KB for each | 69.6 | 56.2 |
| a voter's file on the disk, MB | 30.6 | 24.4 |
| ms of CPU for each, with [1761](1761-cheaper-lookups-among-inlined-rows.md) | 29.4 | 28.0 |

That is 10.8 times the text, so **the aim is still missed**. The workload also flatters: a loaded order repeats one event twelve times, and real documents shrink less.

The mark is a bit beside the number of columns, and not a new field, so rows that were stored before keep their meaning.
