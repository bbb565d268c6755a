# A large message near the ceiling

`test_a_crowd_of_loaders_and_of_readers_that_stall` failed once on an overloaded machine: two of twelve ingests were stopped within 0.2 seconds, at least one with 53200. Fifteen more runs passed.

The likely cause: a Flight message was admitted while the node held under 80% of its budget, and then took 12% at once. The backstop cancels above 85%.
Such a message now also waits until its own bytes fit, for up to three seconds. The failure could not be repeated, so nothing shows that this was its cause.
