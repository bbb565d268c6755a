# An export names its files last

**The problem.** When all nodes write, a second attempt writes every row again, and a node that was given up may wake and finish its file after the export has ended. Other programs read `*.parquet`, and know no manifest of ours.

| Option | A late node | Price |
|---|---|---|
| Unique names, a manifest that says which count, and a sweep | adds a file that DuckDB or Spark counts | none |
| Write to a hidden prefix, and rename | adds a hidden file | S3 cannot rename, so every byte is copied |
| **Nodes leave hidden files or incomplete uploads, and the coordinator names them** | adds nothing that is listed | one request of the coordinator for each file. A failed attempt's finished uploads wait for a lifecycle rule |

Only the last was built. A node reports the hidden name, or the upload's id and parts, and reports reach the coordinator only from a run that was proved complete. Names still carry the attempt, and a manifest is still written last,
because a backup needs its checksums.

**Two exports to one folder.** The client's exports collide on `part-00001`. Names that are unique do not collide, so both could have passed the test for an empty folder and both succeeded. The marker
`export-is-unfinished` is therefore created only if it does not exist, and the folder is listed again while it is held.

**One mechanism for all cores.** Any thread encodes a whole row group or a run of lines, and one appends those to the file. Nodes and the command line share it. Exporting `lineitem` from four nodes takes 8 s of CPU,
2 s on each. It took 40 s through the client, and DuckDB takes 8 to 11 s with the same codec.

**Wrong guess.** That one file should also be written by the nodes. One machine must append it, so `shardline export` keeps that case, where it takes no cores from queries.
