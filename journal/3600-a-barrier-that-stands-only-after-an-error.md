# A barrier that stands only after an error

## The problem

A view's reader could learn hidden values from errors, for the third time ([2683](2683-conditions-that-can-fail-run-at-the-scan.md), [bugs/2761](bugs/2761-padding-raised-an-error-for-a-hidden-row.md), [bugs/2960](bugs/2960-a-long-value-told-of-a-hidden-row.md)).
Each fix had lengthened a list of what can fail, or of the errors that start a statement again. Now a cast to a short numeric was missing from one, and `extract` had been left out of the other on purpose.

## Options

| Option | Consequence |
|---|---|
| Mend the two declarations | The next function leaks again. No year could be computed before a join ([3302](3302-infinite-times.md)). |
| A barrier at every view, always | Simple, and the plan would not depend on errors. But no join is reordered across a view, no aggregate is done early, and no derived table matches, for every dashboard. |
| After any error, pin every call where it was written | Needs no mark in the plan. But `FROM a, b, c WHERE lower(a.x) = b.y` loses its key, so a true error would come only after a cross product. |
| After any error, hold each view as a shared result | The surest barrier. A lookup that fails would compute the whole view. |
| **After any error, start again with a barrier that rows stream through** | Chosen. |

The last two rows were weighed on paper only.

## How it works

The binder marks the rows of a view or a policy with a limit that leaves out nothing, as `OFFSET 0` does in PostgreSQL. Every rewrite already stops at a limit, so one that is written later is safe unasked.
The first attempt removes the marks, and gets the plans that it always had. The coordinator holds back every error that is not a node's, a constraint's, a rival's or a stop's, and plans again with them.

A condition crosses a barrier only as a copy that keeps the rows for which it fails. At the scan, a copy that only compares columns with constants loses its mark, so it still prunes.
That is a list too, but of what cannot fail, and no function is on it. A statement that reads a client's rows cannot start again, and has its barriers from the start.

I first meant to lower the barrier to a union of one input, which the search treats as opaque. It does not: conditions learned from held results pass through it, with the reader's join keys written into them. So it is a node of its own, which passes only keys that are columns.

## Figures

Four nodes, 1 million orders joined with 2 million items in a view, and a reader who has only the view. Bytes moved, and attempts. The dirty table has one hidden row with infinite times and a store that is no number.

| Filter | Clean, before | Clean, now | Dirty, before | Dirty, now |
|---|---|---|---|---|
| `extract(hour ..) = 3 AND extract(dow ..) = 0` | 20,352, 1 | 20,521, 1 | 20,269, 1 | 20,584, 1 |
| `store::int = 42` | 2,648, 1 | 2,629, 1 | 4,393, 2 | 4,343, 2 |
| `day + 1 = ..` | 1,684, 1 | 1,676, 1 | 1,681, 1 | 1,667, 1 |
| `extract(year FROM day) = 2024 AND qty = 7` | 699, 1 | 874, 1 | 0A000 | 997, 2 |

The same queries without the view moved 852 bytes for the last filter, before and now. CPU was not measured, since the new build was not optimised.

## What it costs, and what is left

- A true error in a query on a view is found twice, for admins too.
- A second attempt over dirty data no longer reorders joins across a view, nor uses derived tables.
- Time still depends on hidden rows: a second attempt takes longer, and so does a filter that keeps more of them. Only a barrier that always stands and passes no copies would end that, at the price of moving whole tables.
- A visible row may fail under one plan and be dropped first under another, as in PostgreSQL. Which plan runs can depend on hidden rows. I found no query that tells of them that way, and did not show that there is none.
