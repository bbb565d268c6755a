# Clones and past states copied inlined rows until the voters were full

**Who found it.** An independent test of history.

**How it showed.** Seventy clones of a fresh table of 3 MB filled disks of 400 MB, and every statement then got 58000. So did a `DROP SCHEMA` of twelve such tables with 40 MB free. 25 MB of small `UPDATE`s grew the voter's file to 300 MB.

**Cause.** Each clone stored all of its source's unflushed commits again, outside every limit. So n states between two flushes stored n²/2 commits. The entry was in the log by then, and failed again at each start. Later each clone also flushed the same rows to files of its own.

**Fix.** A clone borrows the commits (`loans.rs`), and tables with the same commits share the files of one flush (`shared_flush.rs`). See [3401](../3401-the-room-of-a-commit.md). The same updates now take 50 MB, and 42 clones have 13 files instead of 273.

**Test.** `clones_store_and_flush_no_inlined_commit_again_and_the_last_reader_frees_each`, and two in `tests/voters_room.rs`.

**Cost.** Three new kinds of row on voters, from cluster version 10. Erasing commits that were lent decodes them once more.
