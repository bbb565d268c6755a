# Finding rows by any key

## The problem

Half of the dashboards filter by something else than the distribution key. A customer's 400 orders lie in 400 row groups. The scan decoded the key in all groups, and then nine columns in each that had a match, at some
microseconds a column. customer_orders took 106 ms of CPU for 25 rows. Sorting by tenant had gained only 13%, and a table has one order but many keys.

The floor is one probe for each segment, and one cache miss for each value that is delivered.

## Options

Only the last was built. The others were ruled out by arithmetic.

| Option | Why not |
|---|---|
| Finer zone maps | A key that is scattered over time is within the bounds of every page |
| A Bloom filter for each row group, in the file | A new format, and every write pays for every column. Keys that are asked for most are in most groups. And it saves nothing on the other columns |
| Declared indexes, stored beside the segments | Upkeep, repair, moves and backups for one more kind of file. Users of other warehouses declare none |
| **Hash indexes and decoded pages in a cache** | Segments never change, so there is no upkeep and no format. It costs memory, and is cold after a restart |

An index entry is 32 bits: the row, and as much of the hash as fits. With its directory that is five to six bytes a row. Buckets are sorted, so a hot key's rows within a range of dates are found by bisection.
It uses the one key hash, which is equal across widening casts, so an integer key finds a bigint column. An index only proposes rows. Every condition still runs on them.

Finding rows is half of it. They are collected across row groups and segments first, and each condition and column is then handled once for all of them.

**When to build.** By the rule of ski rental: an index once scans for keys have passed over the column four times, and a page at its second use. A query that is asked once pays a counter. The cache takes only memory
that nobody wants: it does not grow once half of the pool is used, and the governor empties it before it refuses a statement.

**Listings.** With the rows found quickly, reading each shard's listing from the catalog, decoding its summaries and naming its files was about 8% of the mix. They are now kept by the version of the table's segments.

## Gains

The set-up is that of [journal 1400](1400-point-plans.md).

| | the mix, ms of CPU |
|---|---|
| d989894 | 38 to 40 |
| indexes, pages, listings and the early LIMIT, with ordinary plans | 27 to 28 |
| point plans too, before listings were kept and before the changes below (one run) | 15.1 |
| all | 13.5 to 14.5 |

The early LIMIT and the indexes were not measured apart. Both act on customer_orders, which fell from 106 to 33 ms. On the other shapes indexes alone gain at most 20%, since ordinary plans spend their time on stages.

## Wrong guesses

- That a join's keys are always worth looking up. With 3,900 dense keys a node, probing and sorting took 6% of three_weeks and saved nothing. A local join now hands over at most 2,048.
- That bounds are cheap. Testing each row group's before the probe was 5% of product_sales, all of it cache misses. A rare key is now probed first.
- That every scan of a tiny segment may use cached pages. A plain scan then no longer noticed a damaged file, and a test of repair failed. Only scans with keys use them.
- That a scan without a runtime filter may as well filter by the keys' hashes. In ordinary joins on columns of two tables that was a fifth of queries 16 and 20 on one node. Only point plans do it now, and integers pass a sieve first.

## Deletes

Each new deletion vector makes a node work out the live rows of the segments that it overlaps. For a loaded segment that now takes time for the deleted rows only. A compacted one still reads all of its ids.
