# Four gaps in the fixes of rights

**Found by** an independent test of those fixes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Seventy `GRANT`s with long comments erased a node's record of rights. It had taken 15,000. | [3608](3608-the-audit-record-lacked-options-and-refusals.md) kept whole texts in the same room. | What follows the first KiB has a folder of its own. | `audit::a_change_of_rights_is_recorded_with_all_but_its_password` |
| An open `GRANT` committed after its sender had lost the owning role. | The right to grant is none of the binder's needs, which alone were checked again. | Such a commit fails with 40001 if its sender has lost any membership. | `rights::open_transactions::the_privileges_of_a_write_must_last_until_its_commit` |
| A write that `ROLLBACK TO` had undone failed the commit after a `REVOKE`. | Savepoints did not cover those needs. | They do. | the same |
| A new owner opened a materialized view on `information_schema.enabled_roles`. | The check knew only words and functions that ask for the role. | It also looks at the sources. | `rights::other_names::no_handover_gives_a_materialized_view_other_rows` |

**Cost.** Up to 16 MiB more on each node. Thousands of changes of rights still displace older ones, and any user can make those.
