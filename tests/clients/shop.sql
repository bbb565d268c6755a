create table orders (
    id bigint not null, customer integer not null, total numeric(12,2), note varchar(40), paid boolean, qty smallint,
    weight real, score double precision, body text, scan bytea, day date, at timestamp, at_zone timestamptz,
    wait interval, token uuid, ratio numeric
) distributed by (customer, id);
create table "Mixed Case" ("A b" int) distributed replicated;
create schema sales;
create table sales.regions (code text not null check (code <> ''), name varchar);
comment on column sales.regions.name is 'As the atlas has it';
create view big as select id, total from orders where total > 100;
insert into orders (id, customer, total) select n, n % 7, n * 1.25 from generate_series(1, 1000) n;
