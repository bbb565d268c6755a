# Splitting the coordinator

**Problem.** The crate `coordinator` had grown to 37 files, and held sessions, logins, the system views and the running of statements. Most of its
files imported each other in one circle. Two types tied them together: `Coordinator`, to which five files added methods, and `Scope`, which gave
every step of a statement the user, the session's settings and the whole node.

It is now five crates, in which no file imports one that imports it. Nothing that a client sees has changed. The options below were reasoned, not built.

| question | options | choice |
|---|---|---|
| What does a statement carry? | one `Scope` in a crate below all others; or each layer wraps the one below | Wrapping. `coordinator::Scope` has limits and settings, `system::Caller` adds the environment, and the session adds the login. A shared `Scope` would have let the coordinator see the user again. |
| Where is the transaction? | in `session`, which ends it; or in `coordinator`, which fills it | The snapshot and the changes are the coordinator's. The session wraps them with the right that must still hold at the commit, and the row in `shardline.transactions`. |
| Who records a statement? | the coordinator calls the history; or the history reads the coordinator's `Tracker` | The second. The history needs the user, and advice needs to plan, so `system` stands above `coordinator`. A COPY, which outlives its call, is given a closure to report its end. |
| Does the cluster's queue move to `scheduler`? | move it; or leave it with the catalog's leader | It stays. A slot is lent with a snapshot and ends with the leader's term, so moving it would need a trait for the catalog to call upwards, with one implementation. `scheduler` has the statement's side, the `AdmissionTicket`. |
| What does a frontend depend on? | four crates; or one | One: `session` passes on the types that frontends meet. |

`system` still reaches the clerk of `introspection` for `pg_catalog`. The version of the wire format rose, because the test of formats knows
types by their crate and name ([335](335-format-versions.md)). No message changed.
