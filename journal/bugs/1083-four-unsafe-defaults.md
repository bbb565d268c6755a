# Any database name, others' statements, old options and the host's memory

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `DROP TABLE` in `dev` dropped the table of `prod` | The name was only echoed | 3D000, also for Flight's catalogs and headers | `an_unknown_database_is_refused` |
| A reader saw other users' literals and errors | The history had no notion of who asks | The question names its viewer, and each node withholds before it sends | `only_its_user_and_admins_see_a_statement` |
| `cluster up --encrypt` changed no running node ([930](930-small-things-of-clients-and-tools.md)) | It started only the stopped ones | It restarts the others, one at a time | `up_gives_new_options_to_running_nodes_or_refuses_them` |
| Under systemd or cgroup v1, the budget was 3/4 of the host | Only the root's `memory.max` was read | The least limit of the cgroup and its ancestors | in `machine.rs` |

**Names.** `postgres` and the user's name are what clients give by default. `db` stays as well: existing scripts use it as a placeholder, and it names no environment. To remember the first name that a client
used would have needed new state in the catalog, and would let a typing error name the cluster.

**Statements.** Users are compared by id, since a name can pass to a new user. `CANCEL QUERY` had compared names, and now does the same. Advice names the columns on which statements join, so only an admin's draws on everybody's.
The first draft decided who is an admin before the statement had its snapshot, when a node may not yet have heard of a demotion.

**Options.** To refuse was simpler, but a cluster could then not change over while it serves. The launcher compares each process's own command line, and not `cluster.json`, which an interrupted run has
already changed. That needs no new field there. A certificate is tried before any node is stopped for it.
