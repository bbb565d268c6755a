-- accounts
SELECT n::INTEGER AS account_id, 'account-' || substr(md5('account' || n), 1, 8) AS slug, one_of(n, 'tier', ['free', 'team', 'enterprise']) AS tier FROM range({accounts}) t(n);
-- agents
SELECT n AS agent_id, (n // 12)::INTEGER AS account_id, 'Agent ' || substr(md5('agent' || n), 1, 6) AS name, 'team ' || n % 3 AS team FROM range({accounts} * 12) t(n);
-- requesters
SELECT 'r' || n || '@customer.example' AS email, 'C' || skewed(n, 'country', 60) AS country, one_of(n, 'segment', ['consumer', 'business', 'partner']) AS segment,
    (pick(n, 'value', 500000) / 100)::DECIMAL(10, 2) AS lifetime_value FROM range({tickets} // 6) t(n);
-- tickets
SELECT account_id, n AS ticket_id, 'r' || (account_id * 7919::BIGINT + skewed(n, 'who', 1 + {tickets} // 6 // (4 + account_id))) % ({tickets} // 6) || '@customer.example' AS email,
    account_id * 12::BIGINT + pick(n, 'agent', 12) AS agent_id, DATE '2026-01-01' + (n * 360 // {tickets})::INTEGER AS opened_on,
    one_of(n, 'state', ['solved', 'open', 'waiting']) AS state, one_of(n, 'priority', ['normal', 'low', 'high', 'urgent']) AS priority,
    'Trouble with ' || md5('subject' || n) AS subject, skewed(n, 'wait', 5000)::INTEGER AS minutes_to_reply
FROM (SELECT n, CASE WHEN dice(n, 'largest') < 0.15 THEN 0 ELSE floor(pow({accounts}, sqrt(dice(n, 'account'))))::INTEGER END AS account_id FROM range({tickets}) t(n));
-- replies
SELECT t.account_id, t.ticket_id * 4 + k AS reply_id, t.ticket_id, t.account_id * 12::BIGINT + pick(t.ticket_id * 4 + k, 'author', 12) AS agent_id, t.opened_on + k::INTEGER AS sent_on,
    one_of(t.ticket_id * 4 + k, 'channel', ['mail', 'chat', 'phone']) AS channel, skewed(t.ticket_id * 4 + k, 'seconds', 3000)::INTEGER AS seconds_spent
FROM tickets t, range(3) r(k) ORDER BY reply_id;
-- ratings
SELECT ticket_id, (5 - skewed(ticket_id, 'stars', 5))::INTEGER AS stars, 'theme ' || skewed(ticket_id, 'theme', 30) AS theme FROM tickets WHERE dice(ticket_id, 'rated') < 0.4;
