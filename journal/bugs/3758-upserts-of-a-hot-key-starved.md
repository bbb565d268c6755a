# Upserts of one hot key starved

**Found by** an independent test of the limits.

**Symptom.** Of 300 clients that added to one counter, some waited a minute and got 40001. The cluster committed 6 to 12 a second.

**Cause.** A loser tried again after a random pause of at most half a second, however many competed. Nearly all work was lost, and age counted for nothing.

**Fix.** From its second loss on, a small write waits in its node's line for the table. The head tries without pause, and holds up the others for at most a second. A first version sent an overtaken head to the back, and the longest wait was 39 seconds. Now it is 20, at 32 commits a second and with no error, on a barely optimised build and three cores. An optimised build was not measured.

**Test.** `upserts_of_one_hot_key_need_few_tries_however_many_they_are` in the simulation.

**Cost.** The line is by table and not by key, so repeated losers of different keys wait for each other. The heads of different nodes still race, so the rate stays below one client's.
