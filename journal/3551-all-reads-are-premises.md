# All that a serializable transaction reads is a premise

[Validation](3360-serializable-by-validation.md) checked only tables. Write skew was shown through a view's text, a function's body, the catalog, the arguments of `EXECUTE` and the first statement of a pipeline.

| What was read | Rejected | Chosen |
|---|---|---|
| A view or a function | | `Premise::SameView`, which existed. |
| The catalog | Refusing it: the loaders that ask for `SERIALIZABLE` read `information_schema` first. Premises on the relations that the query saw: it also depends on those that were absent. | `Premise::SameDefinitions`. The voters read their list of changes since the snapshot, so the cost does not grow with the catalog. Temporary, derived and past tables do not count. |
| Files and `shardline` views | Comparing the files again at the commit leaves a window, and the views change all the time. | A transaction that queries them may not write. `COPY FROM` may, since its file is input as a client's rows are. |
| The arguments of `EXECUTE` | Making the two a batch would have ended the retries of upserts. | They share the transaction, and a retry computes them again. |
| A lock in a pipeline | Waiting to see whether a Sync follows would stall a client that flushes. Checking every lone `FOR UPDATE` would give 40001 after its rows were sent. | The lock counts once a second statement follows. |

The cost is more needless failures: any definition anywhere fails a serializable writer that has read the catalog, even by a cast to `regclass`. Sizes, statistics and the positions of sequences in `pg_catalog` are not checked, as no transaction orders them.
