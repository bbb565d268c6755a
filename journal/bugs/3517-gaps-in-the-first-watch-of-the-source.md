# Gaps in the first watch of the source

**Found by** an independent test of the fixes of bugs 3505, 3506 and 3516. No release had these fixes.

| how it showed | cause | fix |
|---|---|---|
| `SET id = id + 1` under a deferrable key lost a row and doubled another, if deletes were not published | The fix of bug 3516 folded updates by our key, which journal 3161 had warned of | Only deletes go by our key, and only if updates are left out. One that meets a new row has the round written first |
| An attached partition was missed if a subtransaction or another session had filled it, or after VACUUM FULL | A greater xid was taken for a later write | Only a later command of the attaching transaction counts as later |
| A partition that was made, filled and dropped while the subscription was disabled kept its rows here | It was in no baseline and in no look | One that the stream describes must be in a look that has seen the transaction, unless the rows were accepted since |
| A `USING` was missed beside a new type of a later column | Any new type in the transaction explained all columns | It explains only the columns after it, which it touches |
| A volatile default was missed if the next statement dropped it | The rows were asked for the `xmin` of the last change of the column | A column that has changed after its table's row counts as rewritten |
| The SKIP for one change accepted others that no error had named | Its position stood for whatever the next look found | It is for one table. The error names all of its changes, and the position has a digest of them |
| A restored source was followed, if nothing had been streamed since the first copy | The position jumped to the snapshot, without a witness | The stream is read up to the snapshot |
| A new column outside the publication's column list stopped it | The list was guessed from the columns in the stream | The look reads it |

**Tests.** `subscriptions::drifts`, and `subscriptions::identities::rows_pass_through_each_others_keys_although_deletes_are_not_published`.

**Cost.** An empty table that is attached and filled before the next look now stops the subscription for nothing. The changes that the source makes before a first copy's snapshot are sent, and dropped here.

**Still open.** A `USING` on a column after one that gets a new type, and a TRUNCATE that names all partitions, have tests that are expected to fail. A partition that comes and goes within one round is not checked, since the look before it has not seen it.
