-- facts_built
CREATE TABLE facts AS SELECT c.*, m.state AS member_state, m.employer, r.specialty, r.in_network, l.lines, l.charged
FROM claims c LEFT JOIN members m USING (member_id) LEFT JOIN providers r USING (provider_ref)
LEFT JOIN (SELECT claim_id, count(*) AS lines, sum(charge) AS charged FROM claim_lines GROUP BY 1) l USING (claim_id)
WHERE c.served_on < DATE '2025-11-01' DISTRIBUTED BY (claim_id);
-- latest_built
CREATE TABLE latest AS SELECT event_id, claim_number, happened_at, status, actor, amount, remark
FROM (SELECT *, row_number() OVER (PARTITION BY claim_number ORDER BY happened_at DESC, event_id DESC) AS place FROM status_events) e WHERE place = 1 DISTRIBUTED BY (claim_number);
-- facts_appended
INSERT INTO facts SELECT c.*, m.state, m.employer, r.specialty, r.in_network, NULL, NULL FROM claims c LEFT JOIN members m USING (member_id) LEFT JOIN providers r USING (provider_ref)
WHERE c.served_on >= DATE '2025-09-01' AND NOT EXISTS (SELECT 1 FROM facts f WHERE f.claim_id = c.claim_id);
-- facts_merged
MERGE INTO facts f USING (SELECT * FROM latest WHERE happened_at >= TIMESTAMP '2025-10-01') e ON f.claim_number = e.claim_number
WHEN MATCHED AND e.status = 'appealed' AND f.status = 'void' THEN DELETE WHEN MATCHED THEN UPDATE SET status = e.status, examiner = e.actor, version = f.version + 1;
-- facts_updated
UPDATE facts SET copay = copay + 5 WHERE form = 'pharmacy';
-- facts_pruned
DELETE FROM facts USING members m WHERE m.member_id = facts.member_id AND m.language = 'tl' AND facts.served_on < DATE '2024-01-01';
