# A lapsed lease was reported as lost data

**How it showed.** A transaction whose node had been paused for 45 seconds got XX001, "table 37 has lost data". Nothing committed was lost.

**Cause.** Its intent had been aborted and its own files collected, and a scan cannot tell that from a loss.

**Fix.** Before a statement reports XX001, it asks the catalog's leader whether its snapshot and its intent are still leased. If not, the error is 72000.

**Test.** `simulation/src/lost_data.rs`: `a_transaction_whose_files_were_collected_..`.

**Cost.** One more call to the leader for an attempt that meets a missing or damaged file.
