# Clients that had left were served if their messages waited for room

**How it showed.** The hostile fuzzer's seed 71: 64 clients flood one node with portals of 65,535 parameters, and leave. The node worked on for 0.64 to 0.95 s, where one second is promised.

**Cause.** A profile showed no long step, but one message after another being decoded and bound. A client that leaves with input unsent is noticed only when it is sent something, so a session that is behind its client sends a probe.
But a session whose long message waited for room counted as waiting for its client, and sent none. So each kept its place in the line, and learned of the end only from answering that message.

**Fix.** Such a session is probed too. In four runs of each build, by turns, the node stopped after 0.09 to 0.24 s, where it had taken 0.64 to 0.89.

**Test.** `hostile::threads::a_client_whose_long_message_waits_for_room_is_probed`, which fails on 37f61fa.

**Cost.** A client whose message waits for room gets a ParameterStatus that changes nothing, four times a second.

**The next slowest** of CI's 200 seeds took 0.35 s or less, on 37f61fa. Four of those five have 99 to 450 clients, so each client's end took a few milliseconds. The fifth, seed 126, took 0.03 s when it ran again. Nothing was changed for them.
