# A cursor kept the time zone of its DECLARE

**How it showed.** After `DECLARE .. SELECT moment::text` and `SET TIME ZONE`, a `FETCH` gave texts in the old zone. PostgreSQL gives the new one.

**Cause.** It computes rows when they are fetched. We compute them at `DECLARE`, and cannot do so again, since the transaction may have written meanwhile.

**Fix.** Binding notes whether the statement computes anything by the zone. If so, a `FETCH` or `MOVE` in another zone is refused (0A000). For a cursor `WITH HOLD`, the zone of the commit counts, since PostgreSQL computes the rest of its rows then. A plain `timestamptz` column is still printed in the zone of the `FETCH`.

**Test.** `tests/sql/spellings.slt`.

**Cost.** The refusal. It also meets any cursor on the catalog, and queries whose rows PostgreSQL had computed already, as for a sort.
