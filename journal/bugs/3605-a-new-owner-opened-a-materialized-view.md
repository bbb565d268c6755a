# A new owner opened a materialized view

**Found by** an independent test of rights.

**How it showed.** After `REASSIGN OWNED` and a refresh, the view's readers had the new owner's rows, or all rows.

**Cause.** The check compared the names of policies on the view's direct sources. In a refresh the owner is also `current_user`, and the caller of every function, even through other views.

**Fix.** It follows all texts below a materialized view. What a function reads is compared as the owner's. If any text or governing policy asks for the role, a view with readers cannot change owners.

**Test.** `rights::other_names::no_handover_gives_a_materialized_view_other_rows`.

**Cost.** It goes by words, so a view that merely shows `current_user` is refused too, until its grants are revoked.
