# Hot keys under outer joins, and rows that become hot

## Padding a row that is on every node
**Problem.** A hot key's rows stay, and their partners are copied to all nodes. If the partners' side is preserved, as in a full join or
with the hot key on the right of a left join, each node without a match would pad them. So such keys piled up. The options were reasoned about.

| Option | Why not, or why |
|---|---|
| An inner join, and a union with an anti join | It needs nothing new, but reads and moves the preserved side twice. |
| Number the copies, and pad one that all nodes have padded | It serves any condition, but needs row ids and one more exchange. |
| Never pad a copy, since a hot key surely has rows | Statistics would decide an answer. |
| **Of each batch, one row with the key goes where it hashes to, and only that node pads** | Chosen. |

That node sees a row with the key if there is any, so it can tell, provided that the key alone decides a match. The validator demands that the
shuffle has all keys of the join and that the rest of the condition does not read the hot side. A row stays only if its key *equals* that of the one that
went, so a collision of hashes is still harmless. With a key that holds 30% of the rows on 8 nodes, the busiest receives under 1.3 times the mean, and
over 2.5 times without this (`tests/bytes.rs`).

A window's partition still needs all of its rows on one node, and so does a condition that reads both sides.

## A join order that never ended
**Problem.** The fuzzer's seed 1030221472, query 297, gave no answer in a minute with broadcasts forced. It joins four copies of a view in which one
value fills two thirds of the rows, and the planner expected 61,000 rows from three of them.

The view joins `x.b = y.a::double` and delivers `y.a`. We had marked only the two keys as hot. But the one row of `y` that meets the hot key is
repeated as often, so *every* column of it is as hot. Estimates now say so, and the query takes under 0.2 s with every strategy.
