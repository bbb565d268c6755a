# A link was convicted twice for the same losses

**Found by** `a_crowded_link_is_left_out_until_it_is_good_again`, when an unrelated change moved the times of its second seed.

**Cause.** A quarantined link passed its test just after it had got better. The complaints from before were still within their window. 70 ms later the judge looked at them again, and quarantined the link for twice as long.

**Fix.** A link that passes is cleared of the complaints against it.

**Test.** `a_link_that_has_passed_is_not_convicted_again_by_earlier_losses`.
