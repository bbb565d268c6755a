# Row policies

## The problem

Once GRANT worked, a dump with row policies became dangerous: its policies were refused, its grants loaded, and readers saw all rows. A view cannot stand in, since the reader's conditions may be tested first.

## Keeping the reader's expressions away from hidden rows

`WHERE note::integer > 0` quotes the value that it fails on. Our planner moves conditions into scans, builds runtime filters from them, and tests them on samples for its estimates, which EXPLAIN prints.

| Option | For | Against |
|---|---|---|
| A plain filter above the scan | Free | Leaks by errors and estimates |
| A barrier in the planner, and a list of operators that cannot leak, as PostgreSQL has | Equalities still reach the scan | Every technique, present and future, must respect it. One that forgets leaks silently |
| **The filter, and each column as `CASE WHEN visible THEN column END`** | Safe in any order of evaluation, with no change to the planner. A rollup of the whole table cannot match | The reader's conditions skip no rows, and the distribution key is no longer known |

We took the third. Its cost was not measured. The next step would be to let equalities with the key through.

## Writes

A policy on writes has other rules for each of INSERT, UPDATE, RETURNING, ON CONFLICT and MERGE. Half of those would be worse than none, so a role under policies cannot write at all.
Policies for writes are stored, so that dumps and backups keep them. A backup keeps ENABLE with the table and the policies with the grants, so a restore without rights shows no rows, and never all.
