# Stopping a run without its attempt

## The problem

The only way to end work was to close the attempt's channels, which also frees every held result. A planner that sees a join explode should give up that one stage,
keep what it has measured, and plan again.

## The protocol

`Stop` goes down the run's tree, also to nodes that have reported `Done`, since those have held their part of the result. Each node reads its meters, drops its fragments,
abandons the run's exchanges and answers `Stopped`. The coordinator waits for all answers. It does not wait for the tasks to end, so a thread that is stuck in a file call delays nothing.

| Question | Options | Chosen, and why |
|---|---|---|
| How do nodes hear of it? | Close the run's channels; send a message | A message. A node forgets the attempt when its last channel closes, so closing those of a first stage would end it. And the lower bounds need a way up. |
| How are late rows kept from the next run? | The run's id in every frame; an `exchange::Attempt` for each run; new exchange ids for each run | New ids, given by the executor. They add no byte to a frame. An `Attempt` for each run would also have turned the limit on rows sent unasked into one for each stage. |
| How is a late task kept from the next run? | Wait for it; give it nothing to reach | The latter. Held results, the client's input and the answer are in a `LocalRun`. Only the stream that `Stop` drops passes results on to the attempt. |
| What of segments that are already on their replicas? | Delete them at once; leave them to the sweep | The sweep, as after a failed attempt. No commit lists them. They take disk space until the transaction has ended. |

The rivals were weighed, and not built.

Closing an exchange's inboxes is not enough. A relay's task would wait for rows until the attempt ends, with up to 12 MB that it is merging. So each exchange's tasks have a token of their own.

The client's rows cannot be read twice. A run that reads them takes them, even if it is stopped before its first row, and the next fails unless it is given them anew. It never sees the rest.

## How it was checked

`executor/src/tests` stops runs on up to 19 nodes: while they spill, after some nodes are done, after segments are written, and at ever later moments. It then checks the held results,
the reserved memory, the spill space, the files, and the rows of the next run.

For one trial the coordinator was patched to stop every stage up to three times, each after a random time of at most 26 ms, and to run it again. Stages that read a client's rows were spared.
On six nodes, 1,000 fuzzed queries in 5,000 runs met 16,213 stops. None failed against PostgreSQL, and no attempt failed. Another 1,501 queries on 2, 3 and 6 nodes passed too; their stops were not counted.
The patch is not kept. Stops were not tried together with failures of nodes.

## What a policy still needs

Nothing decides to stop yet. The coordinator sees other nodes' meters only at the end of a run, so a node that passes its estimate must say so with a new message.
The planner also needs a way to hear lower bounds, and to give out its last stage a second time.
