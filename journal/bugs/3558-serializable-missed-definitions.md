# SERIALIZABLE missed views, functions and the catalog

**Found by** a review of the design, and known before.

**How it showed.** Two transactions both committed, one on the old text of a view that the other had replaced.

**Cause.** Only tables were premises.

**Fix.** [All reads are](../3551-all-reads-are-premises.md).

**Test.** `a_writer_fails_if_a_definition_that_it_has_read_has_changed`.

**Cost.** A new premise, from cluster version 10. More 40001, and a refusal for files and `shardline` views.
