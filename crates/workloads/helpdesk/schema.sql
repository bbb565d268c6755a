CREATE TABLE tenants (tenant_id integer NOT NULL, name text, plan text, region text) DISTRIBUTED BY (tenant_id);
CREATE TABLE agents (tenant_id integer NOT NULL, agent_no integer NOT NULL, name text, team text) DISTRIBUTED BY (tenant_id);
CREATE TABLE tickets (tenant_id integer NOT NULL, ticket_id bigint NOT NULL, agent_no integer, contact_id integer, product_code text, status text, opened_on date, minutes integer, subject text, follows bigint) DISTRIBUTED BY (tenant_id);
CREATE TABLE messages (ticket_id bigint NOT NULL, message_no integer NOT NULL, channel text, words integer, digest text) DISTRIBUTED BY (ticket_id);
CREATE TABLE contacts (contact_id integer NOT NULL, email text, language text, tickets_opened integer) DISTRIBUTED BY (contact_id);
CREATE TABLE products (product_code text NOT NULL, name text, family text) DISTRIBUTED BY (product_code);
