# Reads that hang were not noticed

**How it showed.** While one node's reads of its segments hung, a query on another node waited for as long as they did, with all nodes `up`. The node's own clients waited even once it was `unwell`.

**Cause.** The disk's probe only writes, and a pool counts as stuck only when all of its threads are. Own clients were turned away only for a hung *disk*, and the verdict named the threads.

**Fix.** Each thread counts its calls on files as they begin and end (`memory::file_call`). A probe waits for those that are under way, so one call that hangs is a symptom like any other, compared with the peers'. After 16 s it needs no verdict. A node that is unwell turns its clients away if its disk hangs, whatever the verdict names.

**Test.** `hung_files::a_query_does_without_a_replica_whose_reads_hang` and `the_clients_of_a_node_whose_reads_hang_get_an_answer_or_an_error`. On five real nodes the query was answered after 6 s.

**Cost.** Two additions to a counter of the thread for each call, and a new resource on the wire. One file that hangs for good takes its whole node out of service.
