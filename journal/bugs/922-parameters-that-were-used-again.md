# Flight used parameters again if the text gave rows

**How it showed.** `INSERT ..; SELECT ..` with one row of parameters, and then with an empty batch, wrote the row twice. A plain query answered for the earlier parameters. Found by: an independent tester of the clients.

**Cause.** ADBC sends nothing for an empty batch. The node forgot parameters only after a text whose last statement had succeeded and given no rows.

**Fix.** Every execution uses its parameters up, whatever comes of it.

**Test.** `test_an_empty_batch_of_parameters_does_not_use_the_last_ones_for_a_text_that_gives_rows` in `tests/clients/test_flight_sessions.py`. It failed before.

**Cost.** A client that binds once and runs a query twice gets 42P02. The ADBC driver binds each time.
