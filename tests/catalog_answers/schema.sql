CREATE SCHEMA s;
CREATE SCHEMA "Other one";
CREATE TABLE s.orders (id bigint NOT NULL, customer integer, total numeric(12,2), note varchar(40), day date, paid boolean);
CREATE TABLE s.customers (id integer NOT NULL, name text NOT NULL, "Émile" varchar(7), rank smallint, since timestamptz);
CREATE TABLE s."Line items" ("a_b" real, "a%b" double precision, "a\b" numeric, "it's" uuid, "select" numeric(5,0), "Name" varchar);
CREATE TABLE s.one (id bytea);
CREATE TABLE "Other one".orders (id interval, at timestamp);
CREATE TABLE "2024_totals" (id integer);
CREATE VIEW s.big AS SELECT id, total FROM s.orders WHERE total > 100;
