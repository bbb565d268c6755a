# An enum type ran out of ranks

**Found by** an independent test of types.

**How it showed.** `ADD VALUE .. BEFORE 'other'` failed for good with 54000 at the seventeenth label.

**Cause.** A new label took the rank midway between its neighbours', which begin 65,536 apart. Rows hold the ranks, so they cannot be renumbered.

**Fix.** Where no rank is left, a label gets further ones, like the digits of a fraction. Each takes 12 bytes, and lasts for 32 more labels.

**Test.** `any_number_of_labels_fit_in_one_place_and_values_keep_their_order` in [enums.rs](../../crates/model/src/enums.rs).

**Wrong guesses.** Smaller steps than half the gap would have served this order for some hundreds of labels, but made other orders fail sooner.
