# A test of the voters' reserve took one refusal for a lasting one

**Found by** CI on crowded cores. `only_what_makes_room_may_use_the_second_half_of_the_reserve` saw a clone refused, and then a `CREATE TABLE` accepted.

**Cause, from reading only.** It did not recur in 108 runs. The leader goes by the median of the disks that it has heard of, and each figure is up to a second old. In a cluster's first second it may know only its own disk, which is short.
It then hears the older figures of the two other voters, and accepts again until those are renewed. The product promises no more.

**Fix.** The test was wrong to expect that. It now demands that clones are refused for two seconds without a break, and each with 53100, where any one error used to do. The rest is unchanged.

**Cost.** None.
