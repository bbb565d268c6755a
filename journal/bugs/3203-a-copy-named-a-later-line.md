# A COPY named a later line than its first bad one

**How it showed.** By reading. A line with an odd line end is found by the task that cuts the chunks, which failed at once, while earlier chunks were still being parsed. Which error came depended on the node's threads.

**Fix.** The chunks in flight are finished first. **Test.** `copy::a_bad_line_is_named_and_undoes_the_whole_copy`. **Cost.** None for a COPY that succeeds.
