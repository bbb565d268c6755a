-- spend_by_tier
SELECT p.tier, CAST(date_trunc('quarter', c.served_on) AS date) AS quarter, count(*), sum(c.allowed)
FROM claims c JOIN coverage v ON v.member_id = c.member_id AND c.served_on >= v.valid_from AND c.served_on < coalesce(v.valid_to, DATE '9999-01-01')
JOIN plans p ON p.plan_code = v.plan_code WHERE c.status = 'paid' GROUP BY 1, 2 ORDER BY 1, 2;
-- explore
SELECT m.state, r.specialty, count(DISTINCT c.claim_id), coalesce(sum(l.charge), 0) AS charged
FROM claims c LEFT JOIN members m ON c.member_id = m.member_id LEFT JOIN providers r ON c.provider_ref = r.provider_ref
LEFT JOIN claim_lines l ON l.claim_id = c.claim_id LEFT JOIN procedures d ON d.procedure_code = l.procedure_code
WHERE c.received_at >= TIMESTAMP '2025-06-01' AND c.received_at < TIMESTAMP '2025-09-01' AND d.setting = 'imaging' GROUP BY 1, 2 ORDER BY 4 DESC, 1, 2 LIMIT 500;
-- latest_status
WITH ranked AS (SELECT *, row_number() OVER (PARTITION BY claim_number ORDER BY happened_at DESC, event_id DESC) AS place FROM status_events),
latest AS (SELECT * FROM ranked WHERE place = 1)
SELECT c.form, c.status, e.status, count(*), sum(e.amount), max(e.remark) FROM claims c JOIN latest e USING (claim_number) WHERE c.status <> e.status GROUP BY 1, 2, 3 ORDER BY 1, 2, 3;
-- orphans
SELECT c.channel, count(*), sum(c.billed), min(c.source_digest) FROM claims c LEFT JOIN claim_lines l ON l.claim_id = c.claim_id WHERE l.line_id IS NULL GROUP BY 1 ORDER BY 1;
-- uniqueness_test
SELECT count(*) FROM (SELECT claim_number FROM claims WHERE claim_number IS NOT NULL GROUP BY claim_number HAVING count(*) > 1) doubled;
-- relationship_test
SELECT count(*) FROM (SELECT claim_number FROM status_events WHERE claim_number IS NOT NULL) child LEFT JOIN (SELECT claim_number AS parent FROM claims) parent ON child.claim_number = parent.parent WHERE parent.parent IS NULL;
-- employer_detail
SELECT c.*, m.email, r.name FROM claims c JOIN members m USING (member_id) JOIN providers r USING (provider_ref) WHERE m.employer = 'EMP412' ORDER BY c.billed DESC, c.claim_number LIMIT 200;
-- costliest
SELECT c.*, r.name, r.specialty FROM claims c JOIN providers r USING (provider_ref) WHERE NOT r.in_network AND extract(dow FROM c.served_on) IN (0, 6) ORDER BY c.billed - c.copay DESC, c.claim_number LIMIT 100;
-- returns
WITH visits AS (SELECT member_id, provider_ref, served_on, lag(served_on) OVER (PARTITION BY member_id ORDER BY served_on, claim_number) AS before FROM claims WHERE form = 'institutional')
SELECT r.state, count(*), count(*) FILTER (WHERE v.served_on - v.before <= 30) FROM visits v JOIN providers r USING (provider_ref) GROUP BY 1 ORDER BY 1;
-- referrals
SELECT a.specialty, b.specialty, count(*), count(DISTINCT c.member_id) FROM claims c JOIN providers a ON a.provider_ref = c.referrer_ref JOIN providers b ON b.provider_ref = c.provider_ref
WHERE a.group_id IS DISTINCT FROM b.group_id GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 100;
-- corrections
SELECT n.form, count(*), sum(n.billed - o.billed), count(*) FILTER (WHERE n.diagnosis_1 <> o.diagnosis_1) FROM claims n JOIN claims o ON o.claim_id = n.replaces_id GROUP BY 1 ORDER BY 1;
-- member_mart
WITH lines AS (SELECT claim_id, count(*) AS lines, sum(charge) AS charged FROM claim_lines GROUP BY 1),
enriched AS (SELECT c.*, coalesce(l.lines, 0) AS lines, l.charged FROM claims c LEFT JOIN lines l USING (claim_id)),
per_member AS (SELECT member_id, count(*) AS claims, sum(charged) AS charged, max(served_on) AS last_seen, sum(CASE WHEN status = 'denied' THEN 1 ELSE 0 END) AS denials FROM enriched GROUP BY 1),
final AS (SELECT m.*, coalesce(p.claims, 0) AS claims, p.charged, p.last_seen, p.denials FROM members m LEFT JOIN per_member p USING (member_id))
SELECT language, CASE WHEN claims = 0 THEN 'none' WHEN claims < 5 THEN 'few' ELSE 'many' END, count(*), sum(charged), sum(denials), max(last_seen) FROM final GROUP BY 1, 2 ORDER BY 1, 2;
-- subtotals
SELECT m.sex, c.form, count(DISTINCT c.member_id), sum(c.billed) FROM claims c JOIN members m USING (member_id) WHERE extract(year FROM c.served_on) = 2024
GROUP BY ROLLUP (m.sex, c.form) ORDER BY 1 NULLS LAST, 2 NULLS LAST;
-- diagnoses
WITH coded AS (SELECT member_id, diagnosis_1 AS code FROM claims UNION ALL SELECT member_id, diagnosis_2 FROM claims WHERE diagnosis_2 IS NOT NULL UNION ALL SELECT member_id, diagnosis_3 FROM claims WHERE diagnosis_3 IS NOT NULL)
SELECT code, count(*) FROM coded JOIN members USING (member_id) WHERE lower(split_part(email, '@', 2)) = 'mail31.example' AND born < DATE '1960-01-01' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 50;
-- overcharges
SELECT d.family, count(*), sum(l.charge - d.scheduled_fee * l.quantity) FROM claim_lines l JOIN procedures d USING (procedure_code)
WHERE l.charge > 2 * d.scheduled_fee * l.quantity AND EXISTS (SELECT 1 FROM claims c WHERE c.claim_id = l.claim_id AND c.is_emergency) GROUP BY 1 ORDER BY 1;
-- examiners
SELECT e.actor, count(*), percentile_disc(0.5) WITHIN GROUP (ORDER BY c.billed) FROM status_events e JOIN claims c USING (claim_number)
WHERE e.status = 'appealed' AND c.note LIKE '%rule 1%' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 40;
