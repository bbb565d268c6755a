-- n01_revenue_by_tier, weight 8. A dimension as it was on the day of each row.
SELECT a.tier, p.service, count(*) AS parcels, sum(p.price) AS revenue
FROM parcels p
LEFT JOIN account_history a ON a.account = p.account AND p.booked_at >= a.valid_from
    AND p.booked_at < coalesce(a.valid_to, TIMESTAMP '9999-12-31')
WHERE p.booked_at >= DATE '{day}'
GROUP BY 1, 2;

-- n02_last_scan, weight 5. The latest row of each key.
WITH ranked AS (SELECT *, row_number() OVER (PARTITION BY tracking ORDER BY scanned_at DESC, scan_id) AS recency FROM scans),
latest AS (SELECT * FROM ranked WHERE recency = 1)
SELECT d.region, l.kind, count(*), max(l.courier), max(l.remark)
FROM latest l LEFT JOIN depots d ON d.depot = l.depot
GROUP BY 1, 2;

-- n03_staged_feed, weight 3. The same over wide rows, of which most stay.
WITH latest AS (SELECT DISTINCT ON (parcel_id) * FROM parcel_feed ORDER BY parcel_id, change_id DESC)
SELECT operation, status, count(*), sum(price), max(recipient_name), max(recipient_street), max(recipient_email),
    max(sender_street), max(reference), max(contents), max(note), max(synced_at)
FROM latest GROUP BY 1, 2;

-- n04_parcel_mart, weight 3. A model that joins several others, and is filtered only at its end.
WITH stg_parcels AS (
    SELECT parcel_id, tracking, account, CAST(booked_at AS date) AS booked_on, lower(service) AS service, origin, destination,
        price + coalesce(surcharge, 0.00) AS gross
    FROM parcels),
journeys AS (SELECT tracking, count(*) AS scans, min(scanned_at) AS first_seen, max(scanned_at) AS last_seen FROM scans GROUP BY 1),
billed AS (SELECT parcel_id, sum(amount) AS billed, max(paid_on) AS paid_on FROM charges GROUP BY 1),
claimed AS (SELECT tracking, sum(claimed) AS claimed FROM claims GROUP BY 1),
final AS (
    SELECT p.*, j.scans, j.last_seen, b.billed, c.claimed, o.region AS from_region, d.region AS to_region
    FROM stg_parcels p
    LEFT JOIN journeys j ON j.tracking = p.tracking
    LEFT JOIN billed b ON b.parcel_id = p.parcel_id
    LEFT JOIN claimed c ON c.tracking = p.tracking
    LEFT JOIN depots o ON o.depot = p.origin
    LEFT JOIN depots d ON d.depot = p.destination)
SELECT from_region, to_region, count(*), sum(scans), max(last_seen), sum(gross), sum(billed), sum(claimed)
FROM final WHERE booked_on BETWEEN DATE '{day}' AND DATE '{day}' + 30 GROUP BY 1, 2;

-- n05_night_shift, weight 6. Filters on functions of columns.
SELECT s.kind, p.service, count(*), sum(p.grams)
FROM scans s JOIN parcels p ON p.tracking = s.tracking
WHERE extract(hour FROM s.scanned_at) = {digit} AND upper(p.channel) = 'KIOSK'
GROUP BY 1, 2;

-- n06_one_account, weight 12. Few text keys, which must reach a large scan.
SELECT p.tracking, p.status, s.kind, s.scanned_at, d.name
FROM parcels p JOIN scans s ON s.tracking = p.tracking LEFT JOIN depots d ON d.depot = s.depot
WHERE p.account = '{account}' AND p.booked_at >= DATE '{day}'
ORDER BY s.scanned_at DESC, s.scan_id LIMIT 200;

-- n07_unbilled, weight 4. An anti join that keeps few of its wide rows.
SELECT p.service, count(*), sum(p.price), max(p.recipient_name), max(p.sender_street), max(p.reference), max(p.contents)
FROM parcels p
WHERE NOT EXISTS (SELECT 1 FROM charges c WHERE c.parcel_id = p.parcel_id)
    OR p.status = 'lost'
GROUP BY 1;

-- n08_never_scanned, weight 4.
SELECT p.origin, count(*), max(p.recipient_email), max(p.recipient_street), max(p.sender_name), max(p.note)
FROM parcels p LEFT JOIN scans s ON s.tracking = p.tracking
WHERE s.tracking IS NULL
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 50;

-- n09_reach, weight 4. Subtotals of distinct counts.
SELECT service, channel, recipient_country, count(DISTINCT recipient_key), count(DISTINCT account), sum(price)
FROM parcels WHERE booked_at >= DATE '{day}'
GROUP BY ROLLUP (service, channel, recipient_country);

-- n10_dwell_times, weight 3. The row before, within each key.
WITH steps AS (
    SELECT depot, scanned_at, lag(scanned_at) OVER (PARTITION BY tracking ORDER BY scanned_at, scan_id) AS before FROM scans)
SELECT d.region, count(*), sum(CASE WHEN s.scanned_at > s.before + INTERVAL '20 hours' THEN 1 ELSE 0 END)
FROM steps s JOIN depots d ON d.depot = s.depot WHERE s.before IS NOT NULL GROUP BY 1;

-- n11_price_deciles, weight 2. A window over all rows.
SELECT decile, count(*), min(amount), max(amount), sum(amount)
FROM (SELECT amount, ntile(10) OVER (ORDER BY amount) AS decile FROM charges) ranked GROUP BY 1;

-- n12_nth_parcel, weight 2. A window whose largest partition has a tenth of the rows.
SELECT least(nth, 20) AS place, count(*), sum(price)
FROM (SELECT price, row_number() OVER (PARTITION BY account ORDER BY booked_at, source_id) AS nth FROM parcels) numbered
GROUP BY 1;

-- n13_weight_percentiles, weight 3.
SELECT service, percentile_cont(0.5) WITHIN GROUP (ORDER BY grams), percentile_disc(0.99) WITHIN GROUP (ORDER BY grams)
FROM parcels WHERE booked_at >= DATE '{day}' GROUP BY 1;

-- n14_timeline, weight 12. One key, joined to a UNION ALL of joins.
WITH events AS (
    SELECT p.recipient_key, s.scanned_at AS happened_at, s.kind FROM scans s JOIN parcels p ON p.tracking = s.tracking
    UNION ALL
    SELECT p.recipient_key, CAST(c.charged_on AS timestamp), c.kind FROM charges c JOIN parcels p ON p.parcel_id = c.parcel_id
    UNION ALL
    SELECT p.recipient_key, CAST(c.opened_on AS timestamp), c.reason FROM claims c JOIN parcels p ON p.tracking = c.tracking)
SELECT e.kind, count(*), max(e.happened_at)
FROM events e JOIN (SELECT recipient_key FROM parcels WHERE tracking = '{tracking}') one ON one.recipient_key = e.recipient_key
GROUP BY 1;

-- n15_claims_explore, weight 8. A tool joins every table of its model, whether or not the chart needs it.
SELECT a.industry AS "accounts.industry", CAST(date_trunc('quarter', c.opened_on) AS date) AS "claims.quarter",
    count(DISTINCT c.claim_id) AS "claims.count", coalesce(sum(c.paid), 0.00) AS "claims.paid"
FROM claims c
LEFT JOIN parcels p ON c.tracking = p.tracking
LEFT JOIN account_history a ON p.account = a.account AND a.valid_to IS NULL
LEFT JOIN depots o ON p.origin = o.depot
LEFT JOIN depots d ON p.destination = d.depot
WHERE (c.opened_on >= DATE '{day}') AND (NOT (p.status = 'cancelled') OR p.status IS NULL)
GROUP BY 1, 2 ORDER BY 4 DESC, 1, 2 LIMIT 500;

-- n16_overdue_invoices, weight 5. A join by UUIDs, and groups by a text.
SELECT c.invoice, max(p.account), count(*), sum(c.amount) AS owed
FROM charges c JOIN parcels p ON p.parcel_id = c.parcel_id
WHERE c.paid_on IS NULL AND c.charged_on < DATE '{day}'
GROUP BY 1 ORDER BY owed DESC, 1 LIMIT 100;
