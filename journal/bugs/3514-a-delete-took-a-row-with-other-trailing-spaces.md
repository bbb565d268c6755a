# A delete took a row with other trailing spaces

**Found by** an independent test of the connectors.

**How it showed.** With a full identity and no key here, the delete of one of the `bpchar` values 'a' and 'a ' removed the other.

**Cause.** The list of types whose equality hides a difference lacked `bpchar`.

**Fix.** Such values are compared as they print. A cast to text would not do, since it drops the spaces.

**Test.** `subscriptions::identities::with_a_full_identity_the_row_with_the_very_same_values_goes`.
