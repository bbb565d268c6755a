# `statement_timestamp()` stood still in a pipeline

**How it showed.** Outside `BEGIN`, every statement of a pipeline had the start of the first. Within `BEGIN`, the statements of one string had different ones.

**Cause.** It was the time of binding within a block, and the transaction's start elsewhere.

**Fix.** It is when the frontend took up the request, as in PostgreSQL.

**Test.** `raw_client::each_statement_of_a_pipeline_has_its_own_start`.

**Cost.** One reading of the clock for each message.
