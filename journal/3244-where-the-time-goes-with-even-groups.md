# Where the time goes, with even groups

## The question

[3040](3040-where-the-time-goes.md) found the machines waiting. Replica groups now lie evenly on them ([3240](3240-replica-groups-lie-evenly.md)), and the leader places heavy queries ([3241](3241-tickets-by-replica-group.md)).
On one machine all nodes share the same cores, so neither can show there. Does the mix now hold 18,000 or 40,000 queries an hour, how long does the load take, and does the long statement end within 200 s under a death every 80 s?
Only a cluster like that of 3040 answers this: 48 machines of 2 cores with eight nodes each, and two more of the same size for the clients and DuckDB.
