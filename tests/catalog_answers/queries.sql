-- One query on each line, on the tables of schema.sql. Each must have PostgreSQL's answer or SQLSTATE, unless it is marked as refused.

-- Numbers and casts.
SELECT n / 2, -n / 2, n % 3, -n % 3, n / -4, 7 / n FROM c
SELECT n / 0 FROM c
SELECT n % 0 FROM c
SELECT n::float8 / 0 FROM c
SELECT n / 0.0 FROM c
SELECT n / 2.0, n * 1.5, n + 0.1 + 0.2, n * 0.1 = 0.3 FROM c
SELECT (n / 2.0)::int, (n * 1.5)::bigint, (n::float8 / 2)::int, (-n / 2.0)::smallint FROM c
SELECT round(n / 2.0), round(n::float8 / 2), round(n / 3.0, 2), trunc(n / 3.0, 1), ceil(n / 4.0), floor(-n / 4.0) FROM c
SELECT n ^ 2, power(n, 2), power(n, -1), sqrt(n), mod(n, 4), abs(-n), sign(3 - n), log(n), ln(n), exp(n) FROM c
SELECT n & 3, n | 8, n # 5, n << 2, n >> 1, ~n FROM c
SELECT n << 33, n::bigint << 33 FROM c
SELECT n + 2147483647 FROM c
SELECT n::bigint + 2147483647, n * 3000000000 FROM c
SELECT -(-2147483647 - n) FROM c WHERE n = 1
SELECT (-2147483647 - n) / -1 FROM c WHERE n = 1
SELECT (n * 10000)::smallint FROM c
SELECT sum(n + 9223372036854775800) FROM c
SELECT (n * 1.25)::numeric(4,1), n::numeric, n::numeric(6,2), n::numeric / 8, 1.50, 1e3 FROM c
SELECT (n * 1000)::numeric(4,1) FROM c
SELECT n::text || 'x', (n > 2)::text, (n > 2)::int, (n - 1)::boolean, n::float8::text, (n / 4.0)::real::text, (n * 1e15::float8)::text FROM c
SELECT name::int FROM c
SELECT ' 12 '::int + n, 'yes'::boolean, 'off'::bool, nullable::boolean, '1e2'::float8 FROM c
SELECT '1.5'::int + n FROM c
SELECT name::varchar(3), name::char, t::"char", name::name, cast(name AS character varying(2)) FROM c
SELECT name::char(3) FROM c
SELECT name FROM c WHERE n = '2'
SELECT name FROM c WHERE n > '10' OR p < '9'
SELECT name FROM c WHERE n IN ('1', '02')
SELECT name FROM c WHERE n = 2.0 OR n < 1.5 OR n IN (3.5, 4.0)
SELECT name FROM c WHERE name = 1
SELECT name FROM c WHERE n BETWEEN '2' AND '10'
SELECT name FROM c WHERE n BETWEEN SYMMETRIC 4 AND 2
SELECT name FROM c WHERE (n > 2) = 't'
SELECT n, CASE WHEN n > 2 THEN n ELSE '07' END, coalesce(p, '010'), nullif(n, '02'), greatest(n, '10'), least(p, l, 20) FROM c
SELECT n, CASE WHEN n > 2 THEN n ELSE 0.5 END, coalesce(p, 1.5) FROM c
SELECT n FROM c UNION SELECT '01'
SELECT avg(n), avg(p), sum(n) / count(*), sum(n) / 4.0, avg(n)::int, round(avg(n), 2), sum(n::bigint) / 7 FROM c
SELECT round(n / 4.0), count(*), sum(n) FROM c GROUP BY 1
SELECT t, n / 2.0 AS half, count(*) FROM c GROUP BY t, half
SELECT count(*) FROM (SELECT DISTINCT CASE WHEN n > 2 THEN 1.5 ELSE 1.50 END FROM c) d
SELECT count(*) FROM c GROUP BY CASE WHEN n > 2 THEN 1.5 ELSE 1.50 END
SELECT DISTINCT t, round(n / 3.0, 1) FROM c
SELECT n / 2.0 FROM c UNION SELECT n / 4.0 + 100 FROM c
SELECT name, rank() OVER (ORDER BY n / 3.0), count(*) OVER (PARTITION BY CASE WHEN n > 2 THEN 1.5 ELSE 1.50 END) FROM c
SELECT stddev(n) FROM c
SELECT sum(n::bigint) / count(*), sum(n::smallint), avg(n * 1.5), sum(n / 4.0), sum(n::real) FROM c
SELECT '2024-01-31'::date + n, '2024-03-01'::date - '2024-02-01'::date, date '2024-01-31' + interval '1 month', extract(year FROM now()) > 2000 FROM c
SELECT now()::date = current_date, interval '1 day' * n, timestamp '2024-01-02 03:04:05'::text, to_char(n, '99') FROM c

-- Text.
SELECT name || n, n || name, name || NULL, name || p, name || (n > 2), concat(name, p, NULL, n > 2), concat_ws('-', name, p, l) FROM c
SELECT upper(name), lower(name), initcap(name), length(name), octet_length(name), reverse(name), ascii(name), md5(name) FROM c
SELECT substr(name, 0, 3), substr(name, -1, 3), substr(name, n), substring(name FROM 2 FOR 2), substring(name FOR 2), left(name, -1), right(name, -1), left(name, n) FROM c
SELECT substr(name, 1, -1) FROM c
SELECT substring(name FROM '[a-e]+'), substring(name FROM 'a(.)') FROM c
SELECT lpad(name, 4), rpad(name, 8, 'xy'), lpad(name, -1), repeat(name, n - 3), replace(name, '', 'x'), translate(name, 'ae', 'X') FROM c
SELECT trim(name), trim(BOTH 'ie' FROM name), trim(LEADING 'n' FROM name), rtrim(name, 'de'), btrim(' ' || name) FROM c
SELECT position('a' IN name), strpos(name, ''), split_part(name, 'a', 2), split_part(name, 'a', -1), split_part(name, '', 1), starts_with(name, 'n'), overlay(name PLACING 'x' FROM 2) FROM c
SELECT quote_ident(name), quote_ident(t), quote_literal(name), format('%s.%s', t, name), to_hex(-n), chr(64 + n) FROM c
SELECT format('%I.%I', t, name), format('%L', name) FROM c
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY n) FROM c
SELECT quote_ident(w) FROM c, (VALUES ('user'), ('name'), ('int'), ('a1'), ('1a'), ('a$'), (''), ('a"b'), ('left'), ('between')) v (w) WHERE t = 'one'
SELECT name, name LIKE 'a_b', name LIKE 'a\_b', name LIKE 'a\%b', name LIKE 'a\\b', name LIKE '_mile', name ILIKE 'NAME', name ILIKE 'é%', name NOT LIKE '%a%', name LIKE '\n%' FROM c
SELECT name, name LIKE t, t LIKE name, name LIKE NULL, name LIKE '%%', name LIKE '', name ~~ 'i%', name !~~* 'I%' FROM c
SELECT name FROM c WHERE name LIKE ANY (ARRAY['i%', 'n%'])
SELECT name FROM c WHERE name NOT LIKE ALL (ARRAY['i%', 'n%'])
SELECT name, name ~ '^(id|name)$', name ~* '^NAME$', name !~ 'a', name ~ '\d', name ~ '\mid\M', name ~ '[[:upper:]]', name ~ '', name ~ '\w+$', name ~ 'a\b' FROM c
SELECT name FROM c WHERE name ~ '^a_b$' OR name ~ 'a%'
SELECT name FROM c WHERE name OPERATOR(pg_catalog.~) '^(id)$' COLLATE pg_catalog.default
SELECT name FROM c WHERE name SIMILAR TO '(id|n%)'
SELECT regexp_replace(name, '[aeiou]', '*'), regexp_replace(name, '([aeiou])', '\1\1', 'g'), regexp_replace(name, 'a', '$0\&'), regexp_like(name, 'A', 'i'), regexp_count(name, 'a') FROM c
SELECT name, name < 'a', name > 'Name', name BETWEEN 'a' AND 'n', greatest(name, t), least(name, NULL) FROM c
SELECT E'a\tb' || name, $$it's$$, 'a\b' FROM c
SELECT pg_size_pretty(n::bigint * 10239), pg_size_pretty(-n::bigint * 10485247), pg_size_pretty(n * 1000000.5), pg_size_pretty(sum(n::bigint * 99999) OVER ()) FROM c
SELECT pg_size_pretty(v) FROM c, (VALUES (10485247::bigint), (10485248), (10736893951), (10736893952), (9223372036854775807)) x (v) WHERE t = 'one'

-- NULL.
SELECT name FROM c WHERE p NOT IN (32, NULL)
SELECT name, p IN (32, NULL), p NOT IN (32, 64), p IN (l, 12), NULL IN (1), n IN (NULL), n NOT IN (NULL) FROM c
SELECT name FROM c WHERE p IN (32, 64) AND p NOT IN (64, NULL)
SELECT name, p IN (32, 64) AND p IN (12, 5), p NOT IN (32, 64) OR p NOT IN (12, 5), p = 32 AND p = 64, p = p, p <> p, p - p, p * 0, p / p, p % 1 FROM c
SELECT name, p > 20 OR NULL, p > 20 AND NULL, NOT (p > 20), p > 20 OR NOT p > 20, p > 20 AND NOT p > 20, (p > 20) IS NOT TRUE, (p > 20) IS UNKNOWN, (p > 20) = true FROM c
SELECT name, p IS DISTINCT FROM l, p IS NOT DISTINCT FROM NULL, p = NULL, p BETWEEN l AND 64, p NOT BETWEEN 20 AND NULL FROM c
SELECT name FROM c WHERE p IS DISTINCT FROM 32 AND n > 1 OR l IS NOT DISTINCT FROM 7
SELECT name, CASE p WHEN NULL THEN 1 WHEN 32 THEN 2 END, CASE WHEN p > 20 THEN true WHEN l > 10 THEN false END, CASE WHEN n = 1 THEN 0 ELSE 10 / (n - 1) END, coalesce(n, 1 / (n - n)) FROM c
SELECT name, (n, p) = (1, 64), (n, p) <> (1, 64), (n, p) < (2, 30), (n, p) IN ((1, 64), (3, NULL)) FROM c
SELECT name, (l, p) IS NULL, (n, p) IS NOT NULL FROM c
SELECT name FROM c WHERE (t, n) IN (SELECT t, max(n) FROM c GROUP BY t)
SELECT count(*), count(p), count(DISTINCT p), sum(l), min(name), max(l), bool_and(p > 20), bool_or(l > 99), every(n > 0), count(NULL) FROM c
SELECT count(*), sum(n), max(name), avg(n), bool_and(n > 0), string_agg(name, ','), array_agg(n) FROM c WHERE n > 99
SELECT sum(DISTINCT p), avg(DISTINCT p), count(*) FILTER (WHERE p > 20), sum(n) FILTER (WHERE false) FROM c

-- Subqueries.
SELECT name FROM c WHERE p NOT IN (SELECT l FROM c)
SELECT name FROM c WHERE p NOT IN (SELECT l FROM c WHERE l > 999)
SELECT name, n NOT IN (SELECT p / 8 FROM c d WHERE d.t = c.t), p IN (SELECT n * 8 FROM c d WHERE d.t <> c.t) FROM c
SELECT name, n + 9007199254740992 IN (SELECT 9007199254740992), n IN (SELECT 2.0), '2' IN (SELECT n FROM c), (n > 1) IN (SELECT p > 1 FROM c) FROM c
SELECT name, p > ALL (SELECT l FROM c), p > ANY (SELECT l FROM c), n >= ALL (SELECT n FROM c d WHERE d.t = c.t), p < ALL (SELECT l FROM c WHERE false), p <> ANY (SELECT 32), p = ALL (SELECT 32) FROM c
SELECT name FROM c WHERE n > ALL (SELECT p FROM c d WHERE d.t = c.t AND d.n > 3)
SELECT name FROM c WHERE n < ANY (SELECT l FROM c d WHERE d.t = c.t)
SELECT name, (SELECT count(*) FROM c d WHERE d.p = c.p), (SELECT max(d.n) FROM c d WHERE d.t = c.t AND d.n < c.n), (SELECT d.name FROM c d WHERE d.t = c.t AND d.n > c.n ORDER BY d.n LIMIT 1) FROM c
SELECT name FROM c WHERE NOT EXISTS (SELECT FROM c d WHERE d.p = c.p AND d.t <> c.t)
SELECT name FROM c WHERE EXISTS (SELECT 1 FROM c d WHERE d.t = c.t GROUP BY d.nullable HAVING count(*) > c.n) OR n = 6
SELECT t, (SELECT max(c.n)) FROM c GROUP BY t
SELECT t, (SELECT count(*) FROM c d WHERE d.t = c.t) FROM c GROUP BY t HAVING count(*) > (SELECT min(n) + 1 FROM c)
SELECT name, (SELECT count(*) FROM c WHERE c.n < x.n) FROM c x
SELECT name, (SELECT count(*) FROM c x WHERE EXISTS (SELECT 1 FROM c WHERE c.n = x.n + 4)) FROM c
SELECT name, (SELECT count(*) FROM c d WHERE d.n IN (SELECT e.n + c.n FROM c e WHERE e.t = d.t)) FROM c
SELECT name, (SELECT n FROM c d WHERE d.t = c.t) FROM c
SELECT name, (SELECT n, p FROM c LIMIT 1) FROM c
SELECT name, CASE WHEN t = 'one' THEN (SELECT n FROM c d WHERE d.t = c.t) END FROM c
SELECT c.name, x.m FROM c, LATERAL (SELECT max(n) AS m FROM c d WHERE d.t = c.t AND d.n < c.n) x
SELECT c.name, x.k FROM c LEFT JOIN LATERAL (SELECT count(*) AS k FROM c d WHERE d.p = c.p) x ON true
SELECT c.name, x.name FROM c LEFT JOIN LATERAL (SELECT name FROM c d WHERE d.t = c.t AND d.n > c.n ORDER BY d.n LIMIT 1) x ON true
SELECT name, g FROM c, generate_series(5, 1, -2) g WHERE t = 'one'
SELECT name, generate_series(1, n) FROM c
SELECT c.name, d.name FROM c JOIN c d ON d.t = c.t AND d.n = (SELECT max(n) FROM c e WHERE e.t = c.t)

-- Joins and sets.
SELECT c.name, d.name FROM c LEFT JOIN c d ON d.p = c.p AND d.t < c.t AND c.n > 1
SELECT c.name, d.name FROM c FULL JOIN c d ON d.l = c.p + 8 WHERE c.n IS DISTINCT FROM 2
SELECT c.name, d.name FROM c JOIN c d ON d.l IS NOT DISTINCT FROM c.l AND d.n = c.n + 4
SELECT * FROM (SELECT n, name FROM c WHERE t = 'one') a RIGHT JOIN (SELECT p, n FROM c WHERE t = 'orders') b USING (n)
SELECT n FROM (SELECT n FROM c WHERE t = 'one') a RIGHT JOIN (SELECT n FROM c WHERE t = 'orders') b USING (n)
SELECT n FROM (SELECT n FROM c WHERE t = 'orders') z LEFT JOIN (SELECT n FROM c WHERE t = 'one') b USING (n) WHERE n > 2
SELECT * FROM (SELECT name, n FROM c WHERE t = 'big') a JOIN (SELECT p, n FROM c WHERE t = 'orders') b USING (n)
SELECT * FROM (SELECT name, n FROM c WHERE t = 'big') z NATURAL LEFT JOIN (SELECT p, n FROM c WHERE t = 'one') b
SELECT b.* FROM (SELECT name, n FROM c WHERE t = 'big') a LEFT JOIN (SELECT p, n FROM c WHERE t = 'one') b USING (n)
SELECT n FROM (SELECT n FROM c WHERE t = 'one') a FULL JOIN (SELECT n FROM c WHERE t = 'orders') b USING (n)
SELECT c.name, d.k FROM c LEFT JOIN (SELECT n, 1 AS k FROM c WHERE t = 'big') d ON d.n = c.n WHERE coalesce(d.k, 0) = 0
SELECT p FROM c UNION SELECT l FROM c
SELECT p FROM c EXCEPT SELECT l FROM c
SELECT p, l FROM c INTERSECT SELECT p, l FROM c WHERE n > 2
SELECT p FROM c EXCEPT ALL SELECT 32
SELECT p FROM c UNION ALL (SELECT n FROM c INTERSECT ALL SELECT n FROM c WHERE t = 'big')
SELECT n FROM c UNION SELECT 9 INTERSECT SELECT 1
SELECT n, name FROM c UNION ALL SELECT 1.5, NULL
SELECT x, x / 3, x::text FROM (SELECT n FROM c UNION ALL SELECT 1.50 UNION ALL SELECT n / 4.0 FROM c) u (x) WHERE x < 3
SELECT round(n % 2, n % 3) AS k, t, n FROM c ORDER BY k, t, n -- in order
SELECT t, sum(n / 3.0), avg(coalesce(p, 0.5)), max(n / 7.0), sum(n / 3.0) FILTER (WHERE false) FROM c GROUP BY t
SELECT n, t, sum(n / 3.0) OVER (PARTITION BY t ORDER BY n) FROM c
SELECT count(*) FROM c GROUP BY round(n % 2, n % 3)
SELECT count(DISTINCT round(n % 2, n % 3)) FROM c
SELECT n FROM c WHERE n IN (SELECT n / 1.0 FROM c)
SELECT * FROM (VALUES (1.5), (2)) v
SELECT lag(n * 1.25, 1, 0) OVER (ORDER BY t, n) FROM c
SELECT n AS a, p AS b FROM c UNION ALL SELECT p AS b, n AS a FROM c
WITH r AS (SELECT random() AS x FROM c WHERE t = 'one') SELECT a.x = b.x FROM r a, r b

-- Groups and windows.
SELECT p, count(*) FROM c GROUP BY p
SELECT n / 2 AS n, count(*) FROM c GROUP BY n
SELECT n / 2 AS h, count(*) FROM c GROUP BY h HAVING count(*) > 2
SELECT n / 2 AS n, count(*) FROM c GROUP BY 1 HAVING min(n) > 1
SELECT n + 1, upper(t), count(*) FROM c GROUP BY n + 1, upper(t)
SELECT 1 FROM c HAVING count(*) > 0
SELECT t, nullable, count(*), grouping(t, nullable) FROM c GROUP BY ROLLUP (t, nullable)
SELECT t, count(*) FROM c WHERE n > 99 GROUP BY GROUPING SETS ((t), ())
SELECT t, count(*) FROM c GROUP BY CUBE (t) HAVING t IS NULL
SELECT t, string_agg(name, ', ' ORDER BY n DESC), array_agg(p ORDER BY n DESC) FROM c GROUP BY t
SELECT bit_or(n), bit_and(n) FROM c
SELECT t, n, row_number() OVER w, rank() OVER (ORDER BY p), dense_rank() OVER (ORDER BY p DESC), lag(p) OVER w, lead(name, 2, 'x') OVER w, ntile(4) OVER w FROM c WINDOW w AS (PARTITION BY t ORDER BY n)
SELECT t, n, sum(n) OVER (ORDER BY p), count(p) OVER (ORDER BY t, n ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING), sum(n) OVER (ORDER BY p RANGE BETWEEN 20 PRECEDING AND CURRENT ROW), last_value(n) OVER (PARTITION BY t ORDER BY n), avg(n) OVER (PARTITION BY t), percent_rank() OVER (ORDER BY n), cume_dist() OVER (ORDER BY n) FROM c
SELECT t, sum(count(*)) OVER (ORDER BY t), rank() OVER (ORDER BY t) - 3, -row_number() OVER (ORDER BY t) FROM c GROUP BY t
SELECT DISTINCT ON (t) t, name FROM c ORDER BY t, p DESC, n -- in order

-- Order.
SELECT name, t FROM c ORDER BY name, t -- in order
SELECT p, name, t FROM c ORDER BY p, 2, 3 -- in order
SELECT p, name, t FROM c ORDER BY p DESC, l NULLS FIRST, 2, 3 LIMIT 9 OFFSET 2 -- in order
SELECT -n AS n, t FROM c ORDER BY n, t -- in order
SELECT -n AS n, t FROM c ORDER BY n + 0, t
SELECT -n AS n, t FROM c ORDER BY c.n, t
SELECT (n * 3)::text, t FROM c ORDER BY n, t -- in order
SELECT name AS t, t AS name FROM c ORDER BY t, name -- in order
SELECT name FROM c ORDER BY p > 20, upper(name), t, name -- in order
SELECT DISTINCT p FROM c ORDER BY 1 DESC NULLS LAST -- in order
SELECT name FROM c ORDER BY name LIMIT NULL -- in order
SELECT name FROM c ORDER BY name LIMIT ALL OFFSET 1 + 2 -- in order
SELECT name FROM c ORDER BY name OFFSET 2 ROWS FETCH FIRST 3 ROWS ONLY
SELECT n FROM c ORDER BY n FETCH FIRST 1 ROW WITH TIES
SELECT name FROM c ORDER BY name LIMIT -1
SELECT name FROM (SELECT name FROM c ORDER BY name DESC LIMIT 5) x WHERE name < 'select' ORDER BY 1 -- in order
SELECT string_agg(name, ',') FROM (SELECT name FROM c ORDER BY name DESC) x -- in order
SELECT array_agg(name) FROM (SELECT name FROM c ORDER BY name DESC) x -- in order
(SELECT n FROM c ORDER BY n LIMIT 2) UNION ALL (SELECT p FROM c ORDER BY p LIMIT 2) ORDER BY 1 DESC -- in order
SELECT count(*) FROM pg_type TABLESAMPLE SYSTEM (0) -- refused

-- Arrays.
SELECT name, p = ANY (ARRAY[32, NULL]), p <> ALL (ARRAY[32, 64]), p <> ALL (ARRAY[32, NULL]), p = ANY (ARRAY[l, 12]), name = ANY (ARRAY['id', 'day']) FROM c
SELECT name, p > ANY (ARRAY[32, NULL]), p < ALL (ARRAY[33, 64]), p = ALL (ARRAY[32]), p <> ANY (ARRAY[32, 64]) FROM c
SELECT name, p = ANY ('{32,NULL}'), p > ALL ('{9,20}'), n = ANY (NULL::int[]), n = ANY ('{01}'::int[]), p <> ALL ('{}'::int[]) FROM c
SELECT name, p = ANY (ARRAY(SELECT l FROM c)), p <> ALL (ARRAY(SELECT p FROM c WHERE n = 2)), 's' = ANY (current_schemas(false)) FROM c
SELECT ARRAY[n, p], ARRAY[name, NULL, ''], ARRAY[n > 2], (ARRAY[n, p])[2], (ARRAY[n, p])[0], (ARRAY[n, p])[-1] FROM c
SELECT (ARRAY[1, 2, 3])[2:n] FROM c
SELECT ARRAY[ARRAY[n], ARRAY[p]] FROM c -- refused
SELECT array_to_string(ARRAY[name, NULL, t], ','), array_to_string(ARRAY[n, p], ',', '*'), array_length(ARRAY[n, p], 1), cardinality(ARRAY[n]), array_upper(ARRAY[n, p], 1), array_lower(ARRAY[n], 1) FROM c
SELECT array_length(ARRAY(SELECT n FROM c WHERE false), 1), cardinality(ARRAY(SELECT n FROM c WHERE false)), array_upper(ARRAY(SELECT n FROM c WHERE false), 1), array_to_string(ARRAY(SELECT name FROM c WHERE false), ',')
SELECT ARRAY[n] || ARRAY[p], CASE WHEN n > 2 THEN ARRAY[n] END || ARRAY[p], coalesce(CASE WHEN n > 2 THEN ARRAY[n] END, ARRAY[p]) FROM c
SELECT ARRAY[n, p] = ARRAY[n, p] FROM c
SELECT name::text[] FROM c
SELECT ARRAY[name, t]::text, ARRAY[n, p]::text, array_agg(n) OVER (PARTITION BY t, n)::text FROM c
SELECT name, unnest(ARRAY[n, p]) FROM c
SELECT u, i FROM c, unnest(ARRAY['a', 'b']) WITH ORDINALITY x (u, i) WHERE t = 'one'

-- The catalog's own types and functions.
SELECT relname, oid::regclass, oid::regclass::text, relnamespace::regnamespace, relkind, relnatts FROM pg_class WHERE relnamespace IN ('s'::regnamespace, '"Other one"'::regnamespace)
SELECT r FROM (SELECT oid::regclass AS r FROM pg_class WHERE relnamespace = 's'::regnamespace) x
SELECT oid::regclass || '!', concat(oid::regclass), format('%s', oid::regclass), coalesce(oid::regclass, NULL) FROM pg_class WHERE relnamespace = 's'::regnamespace
SELECT attrelid::regclass, count(*), array_agg(atttypid::regtype ORDER BY attnum) FROM pg_attribute WHERE attrelid = 's.orders'::regclass AND attnum > 0 GROUP BY 1
SELECT attrelid::regclass, count(*) FROM pg_attribute WHERE attrelid = 's.orders'::regclass AND attnum > 0 GROUP BY attrelid
SELECT atttypid::regtype FROM pg_attribute WHERE attrelid = 's.orders'::regclass AND attnum > 0 ORDER BY 1 -- in order
SELECT to_regclass('s.orders'), to_regclass('S.ORDERS')::text, to_regclass('s."Line items"') IS NULL, to_regclass('orders'), to_regtype('int8'), to_regtype('nothing'), to_regnamespace('s')
SELECT 'pg_class'::regclass, 'pg_class'::regclass::text, 'int[]'::regtype, 'timestamptz'::regtype, 'float'::regtype, 'char'::regtype, '"char"'::regtype, 'numeric(3,1)'::regtype, 0::regclass
SELECT format_type(oid, NULL), format_type(oid, -1) FROM pg_type WHERE oid IN (16, 18, 19, 23, 25, 1007, 1015, 1043, 1231, 1700)
SELECT format_type(1042, 8), format_type(1114, 3), format_type(1042, -1), format_type(1042, NULL)
SELECT attname, attnum * attlen, attlen / 3, atttypmod >> 16, (atttypmod - 4) & 65535, attnotnull::int FROM pg_attribute WHERE attrelid = 's.orders'::regclass AND attnum > 0
SELECT typname, typlen, typbyval, typcategory, typelem, typarray, typinput FROM pg_type WHERE oid < 30 ORDER BY oid -- in order
SELECT relname, pg_table_is_visible(oid), has_table_privilege(oid, 'SELECT') FROM pg_class WHERE relnamespace = 's'::regnamespace
SELECT has_table_privilege('s.nothing', 'SELECT')
SELECT schemaname, tablename FROM pg_tables WHERE schemaname IN ('s', 'Other one') UNION ALL SELECT schemaname, viewname FROM pg_views WHERE schemaname = 's'
SELECT table_name, table_type FROM information_schema.tables WHERE table_schema = 's'
SELECT json_build_object('a', name, 'b', n > 2, 'c', p) FROM c
SELECT json_build_object('e', json_build_object('f', p)) FROM c
SELECT json_build_object('e', ARRAY[p]) FROM c
SELECT current_setting('TimeZone'), current_setting('nothing', true), current_schemas(true), current_schema
SELECT count(*), max(indexrelid), coalesce(sum(indnatts), 0) FROM pg_index WHERE indrelid = 's.orders'::regclass
SELECT name, (SELECT count(*) + 1 FROM pg_enum), (SELECT coalesce(max(enumlabel), 'none') FROM pg_enum), p NOT IN (SELECT 1 FROM pg_enum), (SELECT 1 FROM pg_enum UNION SELECT 2) FROM c
SELECT count(*) FROM c HAVING EXISTS (SELECT 1 FROM pg_tables WHERE tablename = 'nothing')
SELECT * FROM (SELECT t, count(*) FROM c GROUP BY ROLLUP (t)) totals WHERE 1 = 2
SELECT to_regclass('2024_totals') IS NULL, to_regclass(' S . "Line items"')::text, to_regclass('s."a""b"') IS NULL
SELECT 'timestamp(3) with time zone'::regtype, 'character varying (3)'::regtype, 'float(10)'::regtype
SELECT to_regclass('information_schema.nothing')
SELECT row_number() OVER (w ORDER BY n) FROM c WINDOW w AS (PARTITION BY t)
SELECT t, count(*) FROM c GROUP BY GROUPING SETS ((t), (1, nullable))
SELECT string_agg(DISTINCT name, ',' ORDER BY name), string_agg(DISTINCT name, ',' ORDER BY name DESC) FROM c
SELECT (SELECT max(c.n)) FROM c
SELECT j.* FROM (c a JOIN c b USING (name)) j
SELECT lag(n, NULL) OVER (ORDER BY n) FROM c
SELECT to_regclass('information_schema.columns')::text, 'pg_views'::regclass

-- A sort must stay although nothing above it reads its keys.
SELECT q.name FROM (SELECT name, t, n FROM c ORDER BY n DESC, t LIMIT 3) q, c WHERE c.t = 'one'
SELECT q.name FROM (SELECT name, t, n FROM c ORDER BY n DESC, t OFFSET 20) q JOIN c ON c.name = q.name
SELECT 'x' UNION ALL (SELECT name FROM c ORDER BY n DESC, t LIMIT 1)
SELECT q.name FROM (SELECT DISTINCT ON (t) name FROM c ORDER BY t DESC, n DESC LIMIT 2) q, c WHERE c.t = 'one'
SELECT string_agg(name, ',') FROM (SELECT name FROM c ORDER BY n DESC, t) q
-- A constant is none after an outer join.
SELECT x, t, n FROM c LEFT JOIN (SELECT 5 AS x) b ON n = 3 ORDER BY x, t, n -- in order
SELECT array_agg(n ORDER BY x, t, n) FROM c LEFT JOIN (SELECT 5 AS x) b ON n = 3
SELECT n, array_agg(name) OVER (ORDER BY n), array_agg(name) OVER (ORDER BY n DESC) FROM c WHERE t = 'orders'
SELECT n, t FROM c ORDER BY (1) DESC, (2) LIMIT 3 -- in order
SELECT t, max('-Infinity'::float8 * n), min('Infinity'::float8 * n) FROM c GROUP BY t
SELECT DISTINCT ON (1) t FROM c
SELECT array_agg(n ORDER BY 1 DESC, t, n) FROM c
SELECT nth_value(n, -1) OVER (ORDER BY t, n) FROM c
SELECT DISTINCT t, u FROM (SELECT t, unnest(ARRAY[2, 1]) AS u FROM (SELECT t FROM c GROUP BY t) g) q
SELECT count(DISTINCT (n - 3) * 0::float8) FROM c
SELECT CASE WHEN n < 3 THEN interval '1 day' ELSE interval '25 hours' END FROM c ORDER BY 1
SELECT max(CASE WHEN n < 3 THEN interval '1 day' ELSE interval '25 hours' END) FROM c
SELECT DISTINCT CASE WHEN n < 3 THEN interval '1 day' ELSE interval '24 hours' END FROM c

-- Distinct values come sorted.
SELECT array_agg(DISTINCT n), array_agg(DISTINCT name), array_agg(DISTINCT p), array_agg(DISTINCT n > 2), array_agg(DISTINCT -n::bigint) FROM c
SELECT t, array_agg(DISTINCT l), string_agg(DISTINCT name, ', '), string_agg(DISTINCT l::text, '-') FROM c GROUP BY t
SELECT string_agg(DISTINCT name, NULL), string_agg(DISTINCT name, ',') FILTER (WHERE n > 2), string_agg(DISTINCT '', ',') FROM c
SELECT array_agg(DISTINCT n), string_agg(DISTINCT name, ',') FROM c WHERE n > 1000
SELECT array_agg(DISTINCT name), array_agg(name ORDER BY n DESC, t) FROM c
SELECT t FROM c GROUP BY t HAVING string_agg(DISTINCT nullable, '') = 'NOYES'
SELECT t, (SELECT string_agg(DISTINCT name, ',') FROM c d WHERE d.t = c.t) FROM c WHERE n = 1
SELECT array_agg(DISTINCT relkind), array_agg(DISTINCT relname) FROM pg_class WHERE relnamespace = 's'::regnamespace AND relkind IN ('r', 'v')
-- A constant key is a position, or an error.
SELECT n FROM c ORDER BY -1
SELECT n FROM c ORDER BY (0)
SELECT n FROM c ORDER BY 'n'
SELECT count(*) FROM c GROUP BY -1
SELECT count(*) FROM c GROUP BY NULL
SELECT n FROM c ORDER BY -(-1)
SELECT t, count(*) FROM c GROUP BY ALL t
SELECT -(-2147483648), -(2147483648), -(-(-n)), -(-1.50), -(-(-3)) / 2, E'\xc3\xa9' FROM c
SELECT '{a}'::text ARRAY FROM c
-- Only texts are joined.
SELECT string_agg(DISTINCT attnum, ',') FROM pg_attribute WHERE attnum = 1
SELECT string_agg(n, ',') FROM c
SELECT string_agg(n > 2, ',') OVER () FROM c
SELECT string_agg(n::text, ',' ORDER BY n), string_agg(NULL, ',') FROM c
-- An item of an array is named after the array.
SELECT array_agg FROM (SELECT (array_agg(attnum))[1] FROM pg_attribute WHERE attnum = 1) q
SELECT a, q.array FROM (SELECT d.a[2], ARRAY[n] FROM (SELECT ARRAY[p, n] a, n FROM c) d) q
SELECT a[1], a[2], a FROM (SELECT ARRAY[n, -n] a FROM c) d ORDER BY a[2] -- in order
SELECT a[1], count(*) FROM (SELECT ARRAY[n, -n] a FROM c) d GROUP BY a[1] HAVING a[1] > 1
SELECT a[1] FROM (SELECT ARRAY[n, -n] a FROM c) d WHERE a[2] < -1 GROUP BY a HAVING a[2] < -2
SELECT DISTINCT ON (a[2]) a[1] FROM (SELECT ARRAY[n, -n] a FROM c) d
SELECT a[1], rank() OVER (ORDER BY a[2]) FROM (SELECT ARRAY[n, -n] a FROM c) d
SELECT *, a[1], ARRAY[1], ARRAY[2] FROM (SELECT ARRAY[n, -n] a FROM c) d
SELECT DISTINCT a[1] FROM (SELECT ARRAY[n, -n] a FROM c) d ORDER BY a[1]
-- Rare spellings.
SELECT n, n OPERATOR(pg_catalog.=) ANY (ARRAY[1, 3]), n OPERATOR(pg_catalog.<) ALL (SELECT p FROM c WHERE p > 0) FROM c
SELECT relname FROM pg_class WHERE relkind OPERATOR(pg_catalog.=) ANY (ARRAY['r', 'v']) AND relnamespace = 's'::regnamespace
SELECT name'abc', name FROM c WHERE t <> name 'abc'
