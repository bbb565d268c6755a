# A restore gave a sequence away

**How it showed.** A sequence that belonged to a column, but to another role than the table, came back as the table owner's.

Found by: a comparison of odd catalogs with their restores.

**Cause.** The table's `OWNER TO` came later, and took its sequences along.

**Fix.** In a restore it does not.

**Test.** `a_sequence_keeps_another_owner_than_its_tables` in [restored_behaviour.rs](../../tests/restored_behaviour.rs).
