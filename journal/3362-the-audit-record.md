# The record of logins, grants and definitions

## The problem

`shardline.history` had grants and definitions among all quick statements, of which a node keeps 16 MiB. At a thousand queries a second that is under a minute. Logins were only in the log, and only if refused.

## Options

| Option | |
|---|---|
| Rows in the catalog, written with each commit | Exact, and as durable as the change. But a login would be a commit, so nobody could log in without a majority, and guessing passwords would write to Raft's log |
| A table | The same, and its rows would need rights, backups and a rule for their end |
| **More folders in each node's archive** | It reuses the files, their bound and the search that sends only the wanted rows. It is not synced, and goes with the node's disk |

Logins, changes of rights, definitions and refusals each have a folder. A stranger can flood only the last.
A statement is recorded when it ends, as PostgreSQL's `log_statement` has it when it begins, so one whose transaction then fails is listed too.
