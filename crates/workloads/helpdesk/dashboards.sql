-- ticket_header, weight 20. Every ticket has exactly one row here.
SELECT t.subject, t.status, a.name AS agent, c.email, p.name AS product
FROM tickets t
JOIN agents a ON a.tenant_id = t.tenant_id AND a.agent_no = t.agent_no
JOIN contacts c ON c.contact_id = t.contact_id
JOIN products p ON p.product_code = t.product_code
WHERE t.tenant_id = {tenant} AND t.ticket_id = {ticket};

-- conversation, weight 12.
SELECT t.subject, m.message_no, m.channel, m.words
FROM tickets t
JOIN messages m ON m.ticket_id = t.ticket_id
WHERE t.tenant_id = {tenant} AND t.ticket_id = {ticket}
ORDER BY m.message_no;

-- team_load, weight 16. It stays within the tenant's shard.
SELECT a.team, t.status, count(*) AS tickets, sum(t.minutes) AS minutes
FROM tickets t
JOIN agents a ON a.tenant_id = t.tenant_id AND a.agent_no = t.agent_no
WHERE t.tenant_id = {tenant} AND t.opened_on BETWEEN {quarter}
GROUP BY a.team, t.status
ORDER BY a.team, t.status;

-- reach, weight 10. This and the next read most of the tenant's rows.
SELECT a.team, count(*) AS tickets, count(DISTINCT t.contact_id) AS contacts
FROM tickets t
JOIN agents a ON a.tenant_id = t.tenant_id AND a.agent_no = t.agent_no
WHERE t.tenant_id = {tenant} AND t.opened_on >= DATE '{2024-01-01..2026-06-30}'
GROUP BY a.team
ORDER BY a.team;

-- search, weight 8.
SELECT a.name, count(*) AS tickets
FROM tickets t
JOIN agents a ON a.tenant_id = t.tenant_id AND a.agent_no = t.agent_no
WHERE t.tenant_id = {tenant} AND t.subject LIKE '%{amber|fern|kelp|pine|reed|zinc} {100..999}%'
GROUP BY a.name
ORDER BY a.name;

-- inbox, weight 12. This and the next two lead from a tenant's rows to a table on another key.
SELECT t.ticket_id, t.subject, c.email, (SELECT count(*) FROM messages m WHERE m.ticket_id = t.ticket_id) AS messages
FROM (SELECT * FROM tickets WHERE tenant_id = {tenant} AND status = 'open' AND agent_no = {1..20} ORDER BY ticket_id DESC LIMIT 25) t
JOIN contacts c ON c.contact_id = t.contact_id
ORDER BY t.ticket_id DESC;

-- families, weight 10.
SELECT p.family, count(*) AS tickets, sum(t.minutes) AS minutes
FROM tickets t
JOIN products p ON p.product_code = t.product_code
WHERE t.tenant_id = {tenant} AND t.opened_on BETWEEN {week}
GROUP BY p.family
ORDER BY p.family;

-- channels, weight 6.
SELECT m.channel, count(*) AS messages, sum(m.words) AS words
FROM tickets t
JOIN messages m ON m.ticket_id = t.ticket_id
WHERE t.tenant_id = {tenant} AND t.opened_on BETWEEN {week}
GROUP BY m.channel
ORDER BY m.channel;

-- contact_history, weight 6. It names no tenant, so it asks every shard.
SELECT n.plan, t.status, count(*) AS tickets
FROM tickets t
JOIN tenants n ON n.tenant_id = t.tenant_id
WHERE t.contact_id = {contact}
GROUP BY n.plan, t.status
ORDER BY n.plan, t.status;
