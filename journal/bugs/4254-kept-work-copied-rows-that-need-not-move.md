# Kept work copied rows that need not move

**Found by** an independent test of kept work.

**Symptom.** `sum(x) OVER ()` over 24 million rows moved 55 MB instead of 1.5 KB. A window by ranges moved 97 MB instead of 35.

**Cause.** A long statement turns each held result into a kept one, which has a second copy on another node.

**Fix.** A query keeps nothing if its largest held result has over three times the rows that it moves, and its whole work comes to under sixteen operators for each such row. Copying them would then cost about as much as the query. It keeps its work once it has lost two seconds. The sixteen is a judgement: the first guess of eight missed the query above, whose plan has nine such operators, most of them nearly free.

**Left open.** Sorts and windows by ranges, and writes, still copy what they hold. Here two promises conflict: the same rule would make a failure repeat all of a long sort. The real cure is to compute a cheap held result again instead of keeping it, which needs the cutter to put its plan into later stages.

**Also left open:** a statement that is long because of its expressions keeps no work before its first failure. It could start again in waves once it has proved slow. But elapsed time cannot tell costly rows from crowded cores, and on an overloaded cluster every short join would then be run twice. That needs the CPU time of all nodes while a stage runs, which only comes with their final reports.

**Test.** `keeping_adds_few_bytes_to_a_query_that_moves_no_rows` in the simulation. `keeping_adds_few_bytes_to_a_sort_by_ranges` is expected to fail.

**Cost.** Such a query repeats all of its work after its first failure.
