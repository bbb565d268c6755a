-- plans
SELECT 'PLN-' || upper(substr(md5('plan' || n), 1, 8)) AS plan_code, one_of(n, 'tier', ['bronze', 'silver', 'gold', 'platinum']) AS tier,
    one_of(n, 'market', ['employer', 'individual', 'public', 'student']) AS market, (500 + pick(n, 'ded', 14) * 250)::INTEGER AS deductible
FROM range(600) t(n);
-- procedures
SELECT chr(65 + (n % 26)::INTEGER) || lpad((n * 37 % 100000)::TEXT, 5, '0') AS procedure_code, 'family ' || pick(n, 'family', 90) AS family,
    one_of(n, 'setting', ['office', 'laboratory', 'imaging', 'surgery', 'therapy']) AS setting, (20 + skewed(n, 'fee', 900000) / 100)::DECIMAL(12, 2) AS scheduled_fee
FROM range(12000) t(n);
-- providers
SELECT 'npi:' || (1000000000 + n * 7919) AS provider_ref, 'Practice ' || substr(md5('practice' || n), 1, 10) AS name, 'specialty ' || skewed(n, 'specialty', 70) AS specialty,
    'S' || skewed(n, 'state', 50) AS state, maybe(n, 'has', 0.7, key(skewed(n, 'group', 2000), 'group')) AS group_id, dice(n, 'network') < 0.8 AS in_network
FROM range({providers}) t(n) ORDER BY dice(n, 'order');
-- members
SELECT key(n, 'member') AS member_id, 'm' || substr(md5('mail' || n), 1, 12) || '@mail' || skewed(n, 'host', 40) || '.example' AS email,
    DATE '1935-01-01' + pick(n, 'born', 31000)::INTEGER AS born, one_of(n, 'sex', ['F', 'M', 'X']) AS sex, 'S' || skewed(n, 'state', 50) AS state,
    lpad(pick(n, 'zip', 30000)::TEXT, 5, '0') AS postcode, maybe(n, 'has', 0.6, 'EMP' || skewed(n, 'employer', 9000)) AS employer,
    one_of(n, 'language', ['en', 'es', 'zh', 'vi', 'tl']) AS language, (dice(n, 'risk') * 4)::DECIMAL(6, 3) AS risk_score
FROM range({members}) t(n) ORDER BY dice(n, 'order');
-- coverage
SELECT key(n // 3, 'member') AS member_id, 'PLN-' || upper(substr(md5('plan' || skewed(n, 'plan', 600)), 1, 8)) AS plan_code,
    DATE '2023-01-01' + (n % 3 * (200 + pick(n // 3, 'span', 200)))::INTEGER AS valid_from,
    CASE WHEN n % 3 < 2 THEN DATE '2023-01-01' + ((n % 3 + 1) * (200 + pick(n // 3, 'span', 200)))::INTEGER END AS valid_to,
    (200 + pick(n, 'premium', 90000) / 100)::DECIMAL(10, 2) AS premium
FROM range({members} * 3) t(n) ORDER BY dice(n, 'order');
-- claims
SELECT key(n, 'claim') AS claim_id, 'CLM' || (n * 104729 + 17) AS claim_number,
    key(CASE WHEN dice(n, 'unknown') < 0.04 THEN 0 ELSE skewed(n, 'member', {members}) END, 'member') AS member_id,
    'npi:' || (1000000000 + skewed(n, 'provider', {providers}) * 7919) AS provider_ref,
    maybe(n, 'referred', 0.3, 'npi:' || (1000000000 + pick(n, 'referrer', {providers}) * 7919)) AS referrer_ref,
    DATE '2023-01-01' + pick(n, 'day', 1090)::INTEGER AS served_on,
    TIMESTAMP '2023-01-02' + to_days(pick(n, 'day', 1090)::INTEGER) + to_seconds(skewed(n, 'lag', 4000000)) AS received_at,
    one_of(n, 'status', ['paid', 'denied', 'pending', 'appealed', 'void']) AS status, one_of(n, 'form', ['professional', 'pharmacy', 'institutional', 'dental']) AS form,
    one_of(n, 'channel', ['edi', 'portal', 'paper']) AS channel, (skewed(n, 'billed', 2000000) / 100)::DECIMAL(12, 2) AS billed,
    maybe(n, 'allowed', 0.9, (skewed(n, 'billed', 2000000) * dice(n, 'share') / 100)::DECIMAL(12, 2)) AS allowed, (pick(n, 'copay', 8) * 10)::DECIMAL(12, 2) AS copay,
    'D' || skewed(n, 'dx1', 9000) AS diagnosis_1, maybe(n, 'has2', 0.5, 'D' || skewed(n, 'dx2', 9000)) AS diagnosis_2, maybe(n, 'has3', 0.2, 'D' || skewed(n, 'dx3', 9000)) AS diagnosis_3,
    maybe(n, 'has4', 0.15, 'reason ' || skewed(n, 'denial', 120)) AS denial_reason, maybe(n, 'has5', 0.1, key(pick(n, 'replaced', {claims}), 'claim')) AS replaces_id,
    maybe(n, 'has6', 0.25, 'AUTH-' || upper(substr(md5('auth' || n), 1, 12))) AS authorization_ref, 'place ' || skewed(n, 'place', 45) AS place_of_service,
    'batch-' || pick(n, 'day', 1090) || '-' || pick(n, 'batch', 40) AS batch_ref, 'clearing-' || skewed(n, 'house', 12) AS clearing_house,
    maybe(n, 'has7', 0.35, 'examiner' || pick(n, 'examiner', 800)) AS examiner, pick(n, 'units', 30)::INTEGER AS units, dice(n, 'emergency') < 0.06 AS is_emergency,
    dice(n, 'accident') < 0.02 AS is_accident, maybe(n, 'has8', 0.08, pick(n, 'stay', 20)::INTEGER) AS days_in_hospital, 'USD' AS currency,
    maybe(n, 'has9', 0.3, 'Reviewed under rule ' || pick(n, 'rule', 400) || ', see attachment ' || md5('note' || n)) AS note,
    md5('row' || n) AS source_digest, 'feed/' || skewed(n, 'feed', 25) || '/' || pick(n, 'day', 1090) || '.x12' AS source_file, (1 + skewed(n, 'version', 4))::INTEGER AS version
FROM range({claims}) t(n) ORDER BY dice(n, 'order');
-- claim_lines
SELECT key(n, 'line') AS line_id, key(pick(n, 'claim', {claims}), 'claim') AS claim_id,
    chr(65 + (skewed(n, 'code', 12000) % 26)::INTEGER) || lpad((skewed(n, 'code', 12000) * 37 % 100000)::TEXT, 5, '0') AS procedure_code,
    maybe(n, 'has', 0.2, 'M' || skewed(n, 'modifier', 60)) AS modifier, (1 + skewed(n, 'quantity', 9))::INTEGER AS quantity,
    (skewed(n, 'charge', 700000) / 100)::DECIMAL(12, 2) AS charge, one_of(n, 'outcome', ['approved', 'reduced', 'rejected']) AS outcome
FROM range({claims} * 2) t(n) ORDER BY dice(n, 'order');
-- status_events
SELECT n * 977 + 5 AS event_id, 'CLM' || (pick(n, 'claim', {claims}) * 104729 + 17) AS claim_number, TIMESTAMP '2023-01-01' + to_seconds(pick(n, 'at', 95000000)) AS happened_at,
    one_of(n, 'status', ['pending', 'paid', 'denied', 'appealed']) AS status, 'examiner' || skewed(n, 'by', 800) AS actor, (skewed(n, 'paid', 900000) / 100)::DECIMAL(12, 2) AS amount,
    maybe(n, 'has', 0.4, 'remark ' || skewed(n, 'remark', 3000)) AS remark
FROM range({claims} * 3 // 2) t(n) ORDER BY dice(n, 'order');
