-- backlog
SELECT a.team, t.priority, count(*) FROM tickets t JOIN agents a USING (agent_id)
WHERE t.account_id = {account} AND t.state = 'open' AND t.opened_on BETWEEN DATE '{first}' AND DATE '{last}' GROUP BY 1, 2 ORDER BY 1, 2;
-- effort
SELECT r.channel, t.priority, count(*), sum(r.seconds_spent) FROM tickets t JOIN replies r ON r.account_id = t.account_id AND r.ticket_id = t.ticket_id
WHERE t.account_id = {account} AND t.opened_on BETWEEN DATE '{first}' AND DATE '{last}' AND r.sent_on BETWEEN DATE '{first}' AND DATE '{last}' GROUP BY 1, 2 ORDER BY 1, 2;
-- countries
SELECT q.country, count(*), sum(t.minutes_to_reply) FROM tickets t JOIN requesters q USING (email)
WHERE t.account_id = {account} AND t.opened_on BETWEEN DATE '{first}' AND DATE '{last}' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
-- satisfaction
SELECT a.name, count(*), sum(g.stars) FROM tickets t JOIN ratings g USING (ticket_id) JOIN agents a USING (agent_id)
WHERE t.account_id = {account} AND t.opened_on BETWEEN DATE '{first}' AND DATE '{last}' GROUP BY 1 ORDER BY 1;
-- newest
SELECT t.ticket_id, t.subject, q.segment, a.name FROM accounts c JOIN tickets t USING (account_id) JOIN requesters q USING (email) JOIN agents a USING (agent_id)
WHERE c.account_id = {account} AND t.priority = 'urgent' AND t.opened_on BETWEEN DATE '{first}' AND DATE '{last}' ORDER BY t.ticket_id DESC LIMIT 20;
-- ticket
SELECT t.subject, q.country, r.reply_id, a.name, g.stars FROM tickets t JOIN requesters q USING (email) JOIN replies r ON r.account_id = t.account_id AND r.ticket_id = t.ticket_id
JOIN agents a ON a.agent_id = r.agent_id LEFT JOIN ratings g ON g.ticket_id = t.ticket_id WHERE t.account_id = {account} AND t.ticket_id = {ticket} ORDER BY r.reply_id;
