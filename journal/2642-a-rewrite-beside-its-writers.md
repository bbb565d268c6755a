# A table is rewritten beside its writers

**Problem.** An ALTER TABLE that writes all rows anew failed if anybody had committed to the table since its snapshot. One insert a second failed every change of a key or a type.

**Options for finding a deleted row in the copy.**

| | |
|---|---|
| By its values | Equal values need not be the same: 1.0 and 1.00, or the two zeros. Some types have no equality, and each round would scan the whole copy. |
| By hidden columns that hold the old id | They would stay for ever, and take positions among the 1,600. Each round would scan them. |
| **By keeping the id itself** | Compacted segments store ids already. The deleted rows go through the same expressions, which gives their new shard, and become ordinary deletions. |
| Not at all: hold the writers throughout, as PostgreSQL does | It is the simplest, and right for any change. But a hold must end within seconds if its holder dies, so it suits only a small table. |

We use the last for tables of up to 50,000 rows, and the third above that. The choice was made by reading, and no rival was measured.

**The steps.** Copy the snapshot. Apply the deleted and the added rows since then, from the table's log, until a round takes under half a second. Hold the writers, apply one more round, and commit with the version that it reached.

- **The hold serves only progress.** The commit still fails if a write has slipped past the version. So each writer may end a hold after two seconds, and no clock is in the argument for safety.
  The turns of unique keys could not serve, since they hold only commits that claim keys.
- **The key must come out the same twice.** So a random distribution takes its key from a hash of the id. A volatile key or a sequence on a large table falls back to the old behaviour.
- **A table that seems quiet is copied without ids,** on more cores and in less room. If it then turns out to have been written, it is copied again.
- **A transaction reads one snapshot.** The copy may be of a later version than its other tables, so a statement that reads it fails with 40001. That transaction would have failed before too.
- **A client may never commit.** So inside `BEGIN`, writers are held only if they have overtaken the copy.
- A unique key is checked again only if the change could make its values equal. From `integer` to `bigint` it cannot.

**Left open.** A wider type and a constant default still rewrite the table. A writer that was held gets 40001 once the table is replaced, and must run again.
