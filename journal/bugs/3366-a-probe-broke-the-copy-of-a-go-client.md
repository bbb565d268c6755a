# A probe broke the COPY of a Go client

**Symptom.** Sling failed about one load in three with "driver: bad connection", and the node logged nothing.

**Cause.** A proxy that logged each message showed it. A client that is ahead of its session is [probed](831-clients-left-while-their-messages-waited.md) with a ParameterStatus, which the protocol allows at any time.
During a `COPY`, Go's lib/pq takes only four kinds of message, and that is not one. So every program on that driver could fail at any load that took a quarter of a second.

**Options.** With no probe during a `COPY`, the node would parse all that a client's kernel still holds after the client has left. A notice suits lib/pq, but psql would print four a second.

**Fix.** A client that starts as only lib/pq does is probed with a notice.

**Test.** `hostile::threads::gos_lib_pq_is_probed_with_a_notice`. Sling itself is not in CI.
