# Seeds of the simulation were taken to hang while they waited for a core

**How it showed.** On a machine that had lost much of its CPU to its host, seeds that pass elsewhere ended in the middle of their traces, with no failed assertion. The suite took over 1,200 seconds, where it takes 110.

**Cause.** Each seed is ended after 900 real seconds. Each test ran up to half as many seeds at once as there are cores, and as many tests run at once as there are cores: up to 512 processes on 32. That fits what we saw, but the runner did not say which signal ended a seed.

**Fix.** All tests together run one seed for each core, so a seed's 900 seconds are its own. The limit, the seeds and what they do are the same. The runner names the signal.

**Test.** None of its own.

**Cost.** Nothing that we know of.
