# Seeds of the simulation spun for a lock of the kernel

**How it showed.** On a virtual machine that lost 40% of its CPU to its host, seeds that pass elsewhere ended in the middle of their traces, with no failed assertion. The suite took over 1,200 seconds, where it takes 110. Later a seed of 10 seconds had not ended after 150.

**Cause.** Each seed is ended after 900 real seconds, which fits, though the runner did not say which signal ended it. Up to 512 seeds ran on 32 cores, and each starts a thread for every piece of disk work. A profile with 32 at once had 76% of its samples at one kind of write lock in the kernel, presumably that of the list of tasks. Whoever waits for it spins, also while the host has descheduled its holder.

**Fix.** All tests together run seeds on every second core, each bound to its own. Sixteen such seeds took 13 seconds, where eight that were not bound had not ended after 20. The limit, the seeds and what they do are the same. The runner names the signal.

**Test.** None of its own.

**Cost.** On a machine of its own the suite uses only half of the cores.

**Failed attempt.** One seed for each core, unbound, finished 17 of 111 tests in twelve minutes.
