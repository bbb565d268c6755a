# What a short statement need not do again

## The snapshot

Each statement called the leader, which then asked the four other voters whether it still leads: ten messages, as many as a small join needs for its rows.

Now one mechanism serves both places. While a call is under way, those who arrive gather for the next. Nobody joins a call that has begun, since it may have left before a commit that the newcomer knows of.
A leader's lease would spare the voters altogether, but would put a clock into a safety argument.

| Choice | Why |
|---|---|
| The call is a task of the node, and not of the first caller | Sessions take turns on their threads. One user's starved session would hold up everybody's snapshot |
| A call waits at most 5 ms for the one before | That one may be stuck on a dead leader, or cross an ocean |
| No pause to gather more | It would save an estimated 0.3 ms of CPU at 1,400 statements a second, and cost a lone client 1 to 2 ms each time |

So it gains nothing for a lone client, and more the busier the leader is. Its gain was not measured apart. Ending a statement already cost the leader nothing: pins lapse, and a lent ticket is returned by the node's next call.

## The plan

The design expected that a repeated shape would have to remember its plan. That was true of a search for each of five stages. With [point plans](1400-point-plans.md), the planner's own functions are about 1.5% of
order_header, which has six tables, and about 1% of the mix. With their share of allocation it may be twice that. The tokenizer, the parser and the binder cost more.

A cache would save that much, and would need rules for literals, rights, definitions and moved shards. It was not built. `shardline.reuse = off` exists, and keeps a session's statements from the adviser.
