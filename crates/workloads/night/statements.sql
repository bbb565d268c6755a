-- s1_stage_feed, into night_staged. The latest change of each parcel.
CREATE TABLE night_staged AS
SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY parcel_id ORDER BY change_id DESC) AS recency FROM parcel_feed) ranked
WHERE recency = 1
DISTRIBUTED BY (parcel_id);

-- s2_copy_parcels, into night_parcels.
CREATE TABLE night_parcels AS SELECT * FROM parcels
DISTRIBUTED BY (parcel_id);

-- s3_merge_feed, into night_parcels.
MERGE INTO night_parcels p USING night_staged s ON s.parcel_id = p.parcel_id
WHEN MATCHED AND s.operation = 'delete' THEN DELETE
WHEN MATCHED THEN UPDATE SET status = s.status, delivered_at = s.delivered_at, surcharge = s.surcharge, note = s.note,
    synced_at = s.synced_at
WHEN NOT MATCHED AND s.operation <> 'delete' THEN INSERT VALUES (
    s.parcel_id, s.tracking, s.source_id, s.account, s.booked_at, s.promised_on, s.delivered_at, s.status, s.service, s.channel,
    s.origin, s.destination, s.sender_name, s.sender_street, s.sender_city, s.sender_postcode, s.sender_country,
    s.recipient_key, s.recipient_name, s.recipient_street, s.recipient_city, s.recipient_postcode, s.recipient_country,
    s.recipient_email, s.reference, s.contents, s.packaging, s.grams, s.length_mm, s.width_mm, s.height_mm, s.declared_value,
    s.price, s.surcharge, s.currency, s.is_insured, s.needs_signature, s.voucher, s.note, s.synced_at);

-- s4_mark_claimed, into night_parcels. One column of forty, by another key than the table's.
UPDATE night_parcels SET status = 'claimed' FROM (SELECT DISTINCT tracking FROM claims) c WHERE c.tracking = night_parcels.tracking;

-- s5_build_facts, into night_facts.
CREATE TABLE night_facts AS
WITH journeys AS (SELECT tracking, count(*) AS scans, min(scanned_at) AS first_seen, max(scanned_at) AS last_seen FROM scans GROUP BY 1),
billed AS (SELECT parcel_id, sum(amount) AS billed, max(paid_on) AS paid_on FROM charges GROUP BY 1)
SELECT md5(concat_ws('-', p.tracking, p.source_id)) AS fact_key, p.parcel_id, p.tracking, p.account, a.version_key, a.tier,
    p.booked_at, p.status, p.service, p.recipient_key, p.recipient_country, o.region AS from_region, d.region AS to_region,
    p.grams, p.price, j.scans, j.first_seen, j.last_seen, b.billed, b.paid_on
FROM night_parcels p
LEFT JOIN account_history a ON a.account = p.account AND p.booked_at >= a.valid_from
    AND p.booked_at < coalesce(a.valid_to, TIMESTAMP '9999-12-31')
LEFT JOIN journeys j ON j.tracking = p.tracking
LEFT JOIN billed b ON b.parcel_id = p.parcel_id
LEFT JOIN depots o ON o.depot = p.origin
LEFT JOIN depots d ON d.depot = p.destination
DISTRIBUTED BY (fact_key);

-- s6_drop_unscanned, into night_facts.
DELETE FROM night_facts WHERE scans IS NULL AND tracking NOT IN (SELECT tracking FROM claims);

-- s7_rank_recipients, into night_recipients.
CREATE TABLE night_recipients AS
SELECT recipient_key, parcels, spent, rank() OVER (ORDER BY spent DESC) AS place,
    sum(spent) OVER (ORDER BY spent DESC) AS spent_so_far
FROM (SELECT recipient_key, count(*) AS parcels, sum(price) AS spent FROM night_facts GROUP BY 1) totals
DISTRIBUTED BY (recipient_key);
