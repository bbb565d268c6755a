# Tables were followed by name here and by oid there

**Found by** an independent test of connectors.

**How it showed.** After a rotation and the steps of the hints, the renamed table had none of its 1,000 rows and counted as copied. Two followed tables that swapped names got each other's changes.

**Cause.** `is_copied` went by the source's oid alone, and a change went to whatever table had its name here.

**Fix.** Each table's baseline has the origin of our table that got the copy. A change whose name leads to another one stops the subscription, and a refresh then has it copied again, once it is empty.

**Test.** `subscriptions::drifts::tables_are_followed_by_their_identity_on_both_sides`.

**Cost.** A new stored form, from cluster version 10. A table that is dropped and created here now stops the subscription.
