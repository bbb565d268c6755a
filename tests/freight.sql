-- A freight forwarder: a schema that shares nothing with Larkspur or TPC-H. Statements end at a semicolon and a line break.

CREATE TABLE ports AS SELECT i AS port_id, (i * 7919) % 190 AS country, md5(i::text) AS name
FROM generate_series(1, 20000) AS s(i) DISTRIBUTED BY (port_id);

CREATE TABLE shippers AS
SELECT i AS shipper_id, (i * 31) % 97 AS industry, (i * 17) % 11 AS rating, md5('s' || i::text) AS name
FROM generate_series(1, 100000) AS s(i) DISTRIBUTED BY (shipper_id);

-- One shipper books 30% of all shipments, and half of them have no broker.
CREATE TABLE shipments AS
SELECT i AS shipment_id,
       CASE WHEN i % 10 < 3 THEN 7 ELSE (i::bigint * 48271 % 99991)::integer + 1 END AS shipper_id,
       CASE WHEN i % 2 = 0 THEN (i::bigint * 69621 % 99989)::integer + 1 END AS broker_id,
       (i::bigint * 16807 % 19997)::integer + 1 AS origin, (i::bigint * 39373 % 19993)::integer + 1 AS destination,
       (i::bigint * 742938285 % 365)::integer AS day, (i::bigint * 950706376 % 2147483647 % 30000)::integer AS kilos,
       md5('m' || i::text) || md5('n' || i::text) AS manifest
FROM generate_series(1, 400000) AS s(i) DISTRIBUTED BY (shipment_id);

CREATE TABLE events AS
SELECT i AS event_id, (i::bigint * 1343714438 % 399989)::integer + 1 AS shipment_id, i % 12 AS kind,
       (i::bigint * 62089911 % 2147483647 % 5000)::integer AS minutes
FROM generate_series(1, 800000) AS s(i) DISTRIBUTED BY (event_id);

ANALYZE ports;
ANALYZE shippers;
ANALYZE shipments;
ANALYZE events;
