# Loads and restores on 400 nodes

**The problem.** `shardline bench --nodes 400 --memory 128MiB --gb 17 --dir D --variants 1` had failed once at `5263efc3`, with "No majority of the catalog's voters answered". No restore into 400 nodes had been seen to finish.

**Loads.** At `2134351a`, on 32 idle cores and one ext4 disk, it passed six times in a row, each in a new directory and with all 22 answers right. Beside it, a process appended to a file and synced it three times a second, as a voter does.

| Load, seconds | That process's longest sync | The nodes' warnings |
|---|---|---|
| 84.4 | 0.3 s | none |
| 85.6 | 0.4 s | 4 verdicts for a slow sync |
| 74.1 | 0.3 s | none |
| 114.9 | 0.5 s | 13 such verdicts, 75 statements started again for them, 5 attempts lost to a silent node, and the leader handed over |
| 79.1 | 0.3 s | none |
| 88.8 | 0.3 s | the leader handed over |

**A guess that this does not support.** We had taken the failure for voters' syncs that wait behind 400 nodes' writes. No sync of that kind took over half a second, even in the run with 13 verdicts.
The failure did not recur, so its cause is unknown, and nothing was changed for it. The fourth run shows what [1040](1040-a-verdict-is-advice.md) is for: the overload cost half a minute and no statement.

**A load that failed.** On a machine that was also compiling and testing, with 250 threads ready to run and a saturated disk, a load of only 1 GB into 400 nodes ended with 58000, "this node is unwell: its disk hangs".
Fifteen seconds earlier, many nodes' file threads had been called stuck within the same moment, 71 in all. So the one disk had probably stalled for all of them, though nothing measured it from outside.
A coordinator gives up after 16 seconds of that, as it must for a disk that really hangs. An overload from outside the cluster can therefore still fail a load. It was not run again.

**Backups and restores**, by the nodes, through a folder on the same disk, one run each:

| 400 nodes of 128 MiB | Backup | Restore into 400 new nodes | Largest node | Checked |
|---|---|---|---|---|
| That cluster: 29 tables, 81 million rows, 2.5 GiB in 3,230 files | 7.4 s | 23.1 s | 104 MiB | the files' checksums and each table's count |
| 100 tables of up to 50,000 rows, on an overloaded machine | 11.5 s | 117 s | 91 MiB | every value |

The script that was to compare the first one's values used a call that DuckDB 2.0 no longer has.

**What is left.** A restore takes its tables one after the other, and each wakes all nodes however small it is.
