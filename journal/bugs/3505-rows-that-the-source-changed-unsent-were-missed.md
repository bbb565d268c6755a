# Rows that the source changed without sending them were missed

**Found by** an independent test of connectors, for a column that was dropped and added. The manual had admitted the rest.

**How it showed.** After such a column, a swap of two names, a rewrite by `USING` or an `ATTACH PARTITION`, the rows differed and the state was `streaming`.

**Cause.** PostgreSQL sends none of that, and only the sets of names and types in the stream were compared.

**Fix.** The applier reads the source's catalog before each commit, compares it with a stored baseline, and stops before the transaction that has made the change (journal 3501). The stream's order of columns is compared too. The stop is recorded, and only a new copy or a SKIP ends it.

**Test.** `subscriptions::drifts`, and the random histories. What is still missed is in the known issues, with tests that are expected to fail.

**Cost.** A connection to the source, and two queries of its catalog for each commit. A dropped partition now stops the subscription.
