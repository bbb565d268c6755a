-- What save_release.py has a release store. Add each new type and each new kind of stored thing.
-- A blank line ends a transaction.

CREATE SCHEMA "Old Books";
CREATE TABLE every_type (
    id integer NOT NULL, flag boolean, small smallint, big bigint, price numeric(12, 2), wide numeric(38, 4), free numeric,
    single real, double double precision, word text, code varchar(8), note varchar, blob bytea, day date, moment timestamp,
    instant timestamptz, span interval, token uuid
) DISTRIBUTED BY (id)

INSERT INTO every_type
SELECT n, n % 3 = 0, nullif(n % 100 - 50, 7), n * 3000000007, n * 1.25, n * 1e24 + 0.0625, n * 0.125,
       n / 4.0, n / 16.0, (CASE n % 4 WHEN 0 THEN 'ash' WHEN 1 THEN 'birch' WHEN 2 THEN 'cedar' END), 'c' || n,
       repeat('é', (n % 9)::int) || n, decode(left(md5((n % 50)::text), 12), 'hex'), date '1960-01-01' + (n * 20)::int,
       timestamp '2001-02-03 04:05:06.789' + n * interval '1 hour', timestamptz '2020-03-01 00:00+00' + n * interval '61 minutes',
       (n % 30) * interval '1 month 2 days 3 seconds', md5((n % 60)::text)::uuid
FROM generate_series(1, 600) n

INSERT INTO every_type VALUES
    (-1, false, -32768, -9223372036854775808, -9999999999.99, -9999999999999999999999999999999999.9999, -0.000000000000000001,
     '-Infinity', '-0', '', '', '', '', '0001-01-01', '0001-01-01 00:00', '0001-01-01 00:00+00', '-1 year -1 day -00:00:00.000001',
     '00000000-0000-0000-0000-000000000000'),
    (-2, true, 32767, 9223372036854775807, 9999999999.99, 9999999999999999999999999999999999.9999, 12345678901234567890.50,
     'NaN', 1.7976931348623157e308, E'a\tb\n"c" \\ ''d''', '日本語🙂', repeat('long ', 2000), '\x00ff', '9999-12-31',
     '9999-12-31 23:59:59.999999', '9999-12-31 23:59:59.999999+00', '100000 years', 'ffffffff-ffff-ffff-ffff-ffffffffffff');
INSERT INTO every_type (id) VALUES (-3)

DELETE FROM every_type WHERE id % 7 = 0

UPDATE every_type SET word = 'changed' WHERE id % 50 = 1

ALTER TABLE every_type ADD COLUMN added integer

INSERT INTO every_type (id, added) SELECT n, n FROM generate_series(601, 620) n

-- Its rows are where the key hash of every type has put them.
CREATE TABLE keyed AS SELECT * FROM every_type WHERE id < 40
DISTRIBUTED BY (id, flag, small, big, price, wide, free, single, double, word, code, note, blob, day, moment, instant, span, token)

CREATE TABLE "Old Books".trees AS SELECT * FROM (VALUES ('ash', 35), ('birch', 25), ('yew', 20)) AS t (name, metres)
DISTRIBUTED REPLICATED

CREATE TABLE ledger (entry bigint NOT NULL, account text) DISTRIBUTED BY (entry);
CREATE TABLE emptied AS SELECT 1 AS one;
CREATE TABLE dropped AS SELECT 1 AS one

INSERT INTO ledger SELECT n, 'a' || n % 5 FROM generate_series(1, 100) n

ALTER TABLE ledger SET DISTRIBUTED BY (account)

TRUNCATE emptied;
DROP TABLE dropped

CREATE VIEW heights (tree, total, tallest) AS
SELECT word, sum(price), max(metres) FROM every_type JOIN "Old Books".trees ON word = name GROUP BY word

CREATE VIEW "Old Books"."Tall ""ones""" AS SELECT tree, rank() OVER (ORDER BY tallest DESC) AS place FROM heights

SET TimeZone = 'Asia/Kolkata'

CREATE VIEW spring AS SELECT id, instant FROM every_type WHERE instant < '2020-03-02 00:00'

SET TimeZone = 'UTC'

-- The text of the view `heights` keeps the old names.
ALTER TABLE "Old Books".trees RENAME COLUMN metres TO height

ALTER TABLE "Old Books".trees RENAME TO species

CREATE USER reader PASSWORD 'the password of reader' RIGHTS read;
CREATE USER writer PASSWORD 'one that was replaced' RIGHTS write;
CREATE USER former PASSWORD 'the password of former' RIGHTS admin

ALTER USER writer PASSWORD 'the password of writer';
DROP USER former

ANALYZE every_type
