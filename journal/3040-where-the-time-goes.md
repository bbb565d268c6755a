# Where the time goes

## The question

On one machine, 400 nodes share 32 cores, so a node's wait says nothing about the node. Only separate machines can tell whether the main job's time goes into
computing, sending, the disk, a tail or waiting for others, and whether kept work outlives deaths on 400 nodes. It has never run on more than 32.
The smallest cluster that answers this is that of the earlier runs: 50 virtual machines of 2 cores, and two more for the clients and DuckDB.
