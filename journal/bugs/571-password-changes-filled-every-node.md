# Password changes filled every node

**How it showed.** A reader kept a transaction open and changed their own password in a loop. Each change cost every node about 1 KB, for as long as the transaction lasted.

**Cause.** Every version of a user since the GC watermark stayed in memory.

**Fix.** A version that changed only the password is removed, on disk too, when the next one comes. Logins go by the latest, so no snapshot can tell. Keeping only the newest version of all
would have let `shardline.users` show changes after its snapshot. Changes of rights and of the set of users still leave a history, and only admins can make those.

**Test.** `changes_of_a_password_leave_no_history_and_those_of_rights_do` in `catalog-state/src/records.rs`.

**Cost.** None known. The rows' format is the same.
