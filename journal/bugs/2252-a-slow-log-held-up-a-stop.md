# A slow log held up a stop

**Found by** the check of the promises, once, while the disk of the nodes' logs was saturated: a node exited 19.7 seconds after SIGTERM, where 19 are promised.

**Cause**, from reading, since the run was not repeated. The grace of 15 seconds, the notice and the clients' last words fit in 19. But the process then waited up to 5 more for its log.

**Fix.** That wait ends three seconds after the grace at the latest. A node that ends for any other reason still waits for five.

**Perhaps a wrong guess.** A later stop took 18.9 seconds on overloaded cores, of which 3.3 came after its last line. A process ends only when its nice threads have had a core too.
So they now get their usual priority back first ([2250](2250-other-programs-starved-heavy-work.md)). Neither cause is proved.

**Test.** `a_log_that_is_behind_holds_up_no_stop_beyond_its_promise` in `logging/mod.rs`. It checks the limit, and times no process.
