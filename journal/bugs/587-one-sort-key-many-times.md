# One sort key, many times

**How it showed.** A window whose `ORDER BY` named one text column 1,500 times took a node of 128 MiB past 450.

**Cause.** Every key of every row of a batch is encoded in one step, which asked for room for only three times the batch.

**Fix.** `Order::new` drops a column that has come before, for every operator that sorts. The keys of a batch are then about as large as the batch.

**Test.** `hostile::keys::a_window_sorts_by_a_column_once_however_often_it_is_named`.

**Cost.** Nothing that we know of.
