-- One query on each line. Each has an answer in PostgreSQL.

-- Constants
SELECT id, 0, -1, -2147483648, 32767::int2, 9223372036854775807, -9223372036854775808, true, NULL, '' FROM typed WHERE id = 0
SELECT 0.0, -0.000012300, 1e30, 1e-30, 1e100, -1e-100, 100000000.00000001, 'NaN'::numeric, '-inf'::numeric, 1e300 FROM typed WHERE id = 0
SELECT '1e15'::float8, '-0'::float8, 'NaN'::float4, '1.1'::float4, '-Infinity'::float8, '5e-324'::float8 FROM typed WHERE id = 0
SELECT date '0001-01-01 BC', date '4713-11-24 BC', date '10000-02-29', date 'infinity', date '-infinity', date '1582-10-10' FROM typed WHERE id = 0
SELECT timestamp '0044-03-15 10:00:00.25 BC', timestamp '-infinity', timestamptz '2024-01-01 12:00+05:30', time '24:00', time '0:0:0.000001' FROM typed WHERE id = 0
SELECT interval '-14 months 3 days -1.5 seconds', interval '0', interval '-1 day +25 hours', interval '1-2', interval '1' day FROM typed WHERE id = 0
SELECT E'a\nb\\', $$it's$$, U&'d\0061t', 'é } ) :x <> "', '\x00ff'::bytea, 'x'::char(3), 'n'::name FROM typed WHERE id = 0
SELECT 'é', '{"b": 1.0,  "a": "it''s"}'::jsonb, inet E'10.0.0.1', $x$[1,5)$x$::int4range, '{a,"b c",NULL}'::text[], '{1.50,2}'::numeric[], '{}'::int[] FROM typed WHERE id = 0
SELECT id AS "a (b}", id AS "1", id AS "<>", id AS ":x", id AS "[", id AS """q" FROM typed AS "t) {" WHERE id = 0

-- Text of values
SELECT id, b::text, i2::text, n2::text, n4::text, n9::text, u8::text, f4::text, f8::text, d::text, tm::text, ts::text, tz::text, iv::text, u::text, bin::text, j::text, ia::text, ta::text FROM typed
SELECT x::text FROM typed, (VALUES ('1e15'::float8), ('123456789012345678'), ('1e-5'), ('0.0001'), ('999999999999999'), ('-1.5e300'), ('1e23'), ('1.7976931348623157e308'), ('-0'), ('NaN'), ('-inf'), ('0.1')) v(x) WHERE id = 0
SELECT x::text FROM typed, (VALUES ('1e6'::float4), ('1234567'), ('999999'), ('1.1e10'), ('0.1'), ('1e-5'), ('3.4e38'), ('16777216')) v(x) WHERE id = 0
SELECT x::text FROM typed, (VALUES (interval '-1 year -1 month +1 day -00:00:01'), ('-1 day +01:00'), ('1 month -1 day'), ('-11 days'), ('100 hours')) v(x) WHERE id = 0
SELECT id, ROW(i4, t, n2, b, ia)::text, (i2, t2) FROM typed
SELECT c::text FROM customers c
SELECT id, ARRAY[n2, n4]::text, ARRAY[ts]::text, ARRAY[b]::text, ARRAY[bin]::text, ARRAY[t, t2]::text, ARRAY[iv]::text FROM typed

-- Conditionals and display scales
SELECT id, coalesce(n2, 0), coalesce(n4, n2, n0), coalesce(n2, 0)::text, coalesce(NULL, n9, 1e40), coalesce(t, t2) FROM typed
SELECT id, CASE WHEN b THEN n2 WHEN i4 > 0 THEN n4 ELSE 1 END, CASE WHEN b THEN n2 END, CASE i4 WHEN 0 THEN 'a' WHEN 2 THEN t END FROM typed
SELECT id, CASE WHEN b THEN coalesce(n0, 0.5) ELSE coalesce(n2, 7) END::text, CASE t WHEN 'a' THEN CASE i2 WHEN 1 THEN 1 END WHEN '' THEN 2 END FROM typed
SELECT id, nullif(n2, 3), nullif(i4, i8), nullif(t, t2), nullif(3.000, n0), nullif(d, ts) FROM typed
SELECT id, greatest(n2, n0), least(n2, n0, 3.000), greatest(i4, i8, NULL), least(t, t2), greatest(d, ts), greatest(n9, 1e-40), least(ia, '{2}') FROM typed
SELECT id, b IS TRUE, b IS NOT TRUE, b IS FALSE, b IS NOT FALSE, b IS UNKNOWN, b IS NOT UNKNOWN, NOT b OR i4 > 0 AND t IS NULL FROM typed

-- Comparisons
SELECT id, n2 = n0, n2 < n9, n4 >= 0.12500001, n2 = '2.014', n9 < 1e50, n2 > -1e-50, n2 < 'NaN', n2 <> 3.0000000000000000000000000000000000000000 FROM typed
SELECT id, x, n2 < x, n2 = x, n0 >= x, n4 > x, n9 <= x FROM typed, (VALUES (1e50), (-1e50), (2.01), (2.01000), (2.010001), (-0.0100001), (-0.009), (3), (0.99999), ('NaN'), ('-inf'), (NULL)) v(x)
SELECT id, i2 < i8, t < t2, u > '80000000-0000-0000-0000-000000000000', iv > '30 days', iv = '1 day 1 hour', ia < '{3,1}', ta = '{a}', bin > '\x01', b < true FROM typed
SELECT id, i4 IS DISTINCT FROM i8, n2 IS NOT DISTINCT FROM n0, d IS DISTINCT FROM ts, t IS DISTINCT FROM NULL, (i2, t) IS DISTINCT FROM (i4, t2) FROM typed
SELECT id, i4 IN (0, 2), i4 NOT IN (0, NULL), n2 IN (3, 0.5, 2.011), t IN ('a', t2), t::varchar IN ('a', 'A'), d IN ('2000-01-01', '2024-02-29') FROM typed
SELECT id, i4 = ANY (ia), i4 <> ALL (ia), i4 > ALL (ia), t = ANY (ta), i4 = ANY ('{}'), i4 < ALL ('{}'), i4 < ANY ('{1,NULL}'), i4 = ANY (NULL::int[]), n2 = ANY (ia) FROM typed
SELECT id, t LIKE ANY (ARRAY['a%', t2]), t NOT LIKE ALL ('{a%,%b}'), i4 BETWEEN SYMMETRIC 3 AND i2 FROM typed
SELECT id, (i2, t) < (i4, t2), (i2, n2, id) >= (1, 0.5, 20), (i2, t) = (1, 'a'), (i2, b) IN ((1, true), (0, false)), (i2, b) IS NULL, (i2, b) IS NOT NULL FROM typed
SELECT id, t::char(5) = 'a', t::bpchar = t2::bpchar, t COLLATE "C" < t2 FROM typed

-- Arrays and rows
SELECT id, ia[1], ia[0], ia[-1], ia[i2], ia[2:], ia[:2], ia[-1:1], ia[2:0], ia[0:0], ia[i2:3], ia[5:6], (ARRAY[n2, 1])[2], ia::numeric[], ia::text[] FROM typed
SELECT id, (ROW(i4, t)).f2, (j::jsonb)['b']['c'][1], (j::jsonb)[0] FROM typed

-- Order and limits
SELECT i4, id FROM typed ORDER BY i4 DESC, id
SELECT i4, t FROM typed ORDER BY i4 NULLS FIRST, t DESC NULLS LAST, id
SELECT id FROM typed ORDER BY ia DESC, ta, iv USING >, u, id
SELECT 2 AS two, 'x' AS letter, id FROM typed ORDER BY two, letter, id DESC LIMIT 3
SELECT x FROM typed, (VALUES (1e50), (-1e50), (0), (-0.5), (-0.55), (-5), (-10), (0.05), (10), (9.9), ('NaN'), ('inf'), ('-inf'), (NULL)) v(x) WHERE id = 0 ORDER BY x
SELECT id FROM typed ORDER BY id LIMIT NULL OFFSET 45
SELECT id FROM typed ORDER BY id LIMIT 2.5 OFFSET (SELECT count(*) FROM typed WHERE b)
SELECT i2 FROM typed ORDER BY i2 OFFSET 2 FETCH FIRST 9 ROWS WITH TIES
SELECT i2 = ANY ('{}') FROM typed ORDER BY 1
SELECT id FROM typed LIMIT 0
SELECT * FROM (SELECT id FROM typed ORDER BY id DESC) s LIMIT 3
SELECT count(*) FROM (SELECT FROM typed) s

-- DISTINCT
SELECT DISTINCT b, i2, 1 FROM typed ORDER BY i2 DESC, b
SELECT DISTINCT coalesce(n4, 0) FROM typed
SELECT count(*) FROM (SELECT DISTINCT CASE WHEN b THEN n2 ELSE n0 END FROM typed) s
SELECT count(*) FROM (SELECT DISTINCT t::bpchar FROM typed) s
SELECT DISTINCT ON (i2) i2, id FROM typed ORDER BY i2, n2 DESC, id
SELECT DISTINCT ON (i2, b) id FROM typed ORDER BY b DESC, i2, id DESC LIMIT 7
SELECT DISTINCT ON (1) 5, id FROM typed ORDER BY 1, id DESC
SELECT DISTINCT j::jsonb FROM typed

-- Groups
SELECT 1 FROM typed HAVING true
SELECT 1 FROM typed WHERE false GROUP BY ()
SELECT 7 AS seven, 'x' AS letter, count(*) FROM typed GROUP BY seven, letter
SELECT 7 AS seven, count(*) FROM typed WHERE false GROUP BY seven
SELECT coalesce(n4, 0), count(*) FROM typed GROUP BY 1
SELECT count(*) FROM typed GROUP BY CASE WHEN b THEN n2 WHEN id < 0 THEN 1e50 ELSE n0 END
SELECT i2 + 1, i2, count(*) FROM typed GROUP BY i2 HAVING count(t) > 5 ORDER BY count(b), 2
SELECT b, i2, grouping(b, i2), grouping(i2), count(*), count(i2) FROM typed GROUP BY ROLLUP (b, i2)
SELECT b, i2, t2, count(*) FROM typed GROUP BY t2, CUBE (b, (i2, t2))
SELECT b, count(*) FROM typed GROUP BY GROUPING SETS ((), (), (b), (b), ROLLUP (b))
SELECT count(*) FROM typed GROUP BY GROUPING SETS ((), ())
SELECT b, i2, count(*) FROM typed GROUP BY DISTINCT ROLLUP (b, i2), ROLLUP (b)
SELECT 'all' AS label, t::varchar, t, count(*) FROM typed GROUP BY CUBE (1, 2, 3)
SELECT i2 IS NULL, coalesce(i2, -1), t2::char(2), count(*) FROM typed GROUP BY ROLLUP (i2, i2 IS NULL, t2::char(2))
SELECT b, count(*) FROM typed WHERE false GROUP BY ROLLUP (b)
SELECT b, grouping(b) FROM typed GROUP BY b
SELECT (SELECT max(name) FROM customers WHERE customer_id = i2 + 10), count(*) FROM typed GROUP BY 1
SELECT i2, (SELECT count(*) FROM customers WHERE customer_id < max(id) + i2) FROM typed GROUP BY i2
SELECT (SELECT max(id)) FROM typed
SELECT sum(9 / id) FILTER (WHERE id > 0), percentile_disc(0.5) WITHIN GROUP (ORDER BY 99 / id) FILTER (WHERE id > 0), sum(coalesce(n2, 9 / id)) FILTER (WHERE id > 0) FROM typed
SELECT id, s.* FROM typed o, LATERAL (SELECT o.i2, count(*) FROM customers WHERE customer_id < id GROUP BY o.i2) s
SELECT b, sum(CASE WHEN b THEN n2 ELSE 0 END), coalesce(sum(n2) FILTER (WHERE b), 0) FROM typed GROUP BY b

-- Joins
SELECT * FROM (SELECT i4 AS k, id FROM typed) a FULL JOIN (SELECT i8 AS k, id AS other FROM typed) b USING (k)
SELECT k, count(*) FROM (SELECT n4 AS k FROM typed) a NATURAL FULL JOIN (SELECT i4 AS k FROM typed) b GROUP BY k
SELECT k, (SELECT count(*) FROM typed WHERE i4 = k) FROM (SELECT i4 AS k FROM typed) a FULL JOIN (VALUES (2), (55)) b(k) USING (k)
SELECT x.id, x.name FROM (typed RIGHT JOIN customers ON id = customer_id) x
SELECT a.id, b.id, c.name FROM typed a LEFT JOIN (typed b JOIN customers c ON b.id = c.customer_id) ON a.id = b.id + 1
SELECT id, s.one, s.price FROM typed LEFT JOIN (SELECT 1 AS one, coalesce(credit_limit, 0.5) AS price, customer_id FROM customers) s ON id = customer_id
SELECT id, s.name FROM typed LEFT JOIN LATERAL (SELECT name FROM customers WHERE referrer_id = id ORDER BY customer_id DESC LIMIT 2) s ON true
SELECT id, v.* FROM typed CROSS JOIN LATERAL (VALUES ('a', n2), ('b', n4), ('c', 1)) v(label, number)

-- Subqueries
SELECT id, (SELECT coalesce(n2, 0) FROM typed b WHERE b.id = a.id + 1), EXISTS (SELECT FROM typed b WHERE b.i4 = a.id) FROM typed a
SELECT id, i4 IN (SELECT i8 FROM typed), i4 NOT IN (SELECT i8 FROM typed WHERE i8 > 0), n2 IN (SELECT n0 FROM typed), n4 IN (SELECT 0 FROM typed) FROM typed
SELECT id, i4 > ALL (SELECT i2 FROM typed WHERE i2 < 5), n2 <= ANY (SELECT i2 FROM typed), i4 = ALL (SELECT 1 WHERE false), i4 <> ALL (SELECT i2 FROM typed) FROM typed
SELECT id, t LIKE ANY (SELECT t2 FROM typed), d < ALL (SELECT ts FROM typed WHERE ts > '2000-01-01'), d IN (SELECT ts FROM typed WHERE false) FROM typed
SELECT id, (i2, b) IN (SELECT i4, b FROM typed WHERE id < 9), (i2, t) NOT IN (SELECT i4, t2 FROM typed WHERE id < 5) FROM typed
SELECT id, (i2, b) IN (SELECT i4, b FROM typed x WHERE x.id < a.id), (i2, b) <> ALL (SELECT i4, b FROM typed WHERE id < 9) FROM typed a
SELECT id, (i2, b) = (SELECT i2, b FROM typed WHERE id = 3), (i2, id) < (SELECT i2, id FROM typed WHERE id = a.i4) FROM typed a
SELECT id, ARRAY(SELECT n2 FROM typed x WHERE x.i2 = a.id ORDER BY x.id DESC), ARRAY(SELECT DISTINCT t FROM typed ORDER BY t DESC LIMIT 3) FROM typed a
SELECT id, (SELECT count(*) + 1 FROM typed x WHERE x.i4 = a.id), (SELECT count(*) FROM typed x WHERE x.i4 = a.id HAVING count(*) = 0) FROM typed a

-- Set operations
SELECT i2 FROM typed UNION SELECT i8 FROM typed ORDER BY 1 DESC LIMIT 5
SELECT n2, t FROM typed UNION ALL SELECT i4, 'x' FROM typed UNION ALL SELECT n4, NULL FROM typed UNION ALL SELECT NULL, t2 FROM typed
SELECT n4 FROM typed UNION SELECT i4 FROM typed UNION SELECT f8 FROM typed
SELECT d FROM typed UNION SELECT ts FROM typed UNION ALL SELECT tz FROM typed
SELECT count(*) FROM (SELECT n2 FROM typed UNION SELECT n0 FROM typed) s
SELECT n2 FROM typed INTERSECT SELECT i4 FROM typed
SELECT n2 FROM typed EXCEPT SELECT i4 FROM typed
SELECT n2, b FROM typed INTERSECT ALL SELECT i4, b FROM typed
SELECT n2 FROM typed EXCEPT ALL SELECT i4 FROM typed
SELECT i2 FROM typed EXCEPT ALL (SELECT i4 FROM typed INTERSECT ALL SELECT i8 FROM typed)
(SELECT id FROM typed ORDER BY id LIMIT 2) UNION ALL (WITH c AS (SELECT id FROM typed) SELECT id FROM c ORDER BY id DESC LIMIT 2)
SELECT ia FROM typed UNION SELECT ARRAY[i8] FROM typed
SELECT t::varchar FROM typed UNION SELECT t2::char(3) FROM typed
SELECT id, (SELECT a.i4 UNION SELECT a.i8 ORDER BY 1 LIMIT 1) FROM typed a

-- WITH
WITH typed AS (SELECT id, coalesce(n2, 0) AS price FROM typed), unused AS (SELECT 1), b(x) AS (SELECT id FROM typed) SELECT * FROM typed JOIN b ON x = id
WITH c AS (SELECT id FROM typed) SELECT id, (WITH c AS (SELECT id + 1 AS id FROM c) SELECT max(id) FROM c) FROM c
WITH c AS (SELECT i2 FROM typed) SELECT * FROM c UNION SELECT 5
WITH RECURSIVE r AS (SELECT customer_id, 0 AS depth, ARRAY[customer_id] AS path FROM customers WHERE referrer_id IS NULL UNION ALL SELECT c.customer_id, depth + 1, path || c.customer_id FROM customers c JOIN r ON referrer_id = r.customer_id) SELECT * FROM r
WITH RECURSIVE r(n, growing, fixed) AS (SELECT 1, n2::numeric, n2::numeric FROM typed WHERE id < 4 UNION ALL SELECT n + 1, growing * 1.05, fixed + 1 FROM r WHERE n < 5) SELECT * FROM r
WITH RECURSIVE later AS (SELECT * FROM r), r(n) AS (SELECT i2::int FROM typed UNION SELECT 4 UNION SELECT (n + 1) % 9 FROM r) SELECT * FROM later

-- Windows
SELECT id, rank() OVER w, count(*) OVER w, count(*) OVER (), row_number() OVER (ORDER BY n2 DESC, id) FROM typed WINDOW w AS (PARTITION BY b ORDER BY i2 DESC)
SELECT id, count(t) OVER (ORDER BY id ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING), count(*) FILTER (WHERE b) OVER (ORDER BY id ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING) FROM typed
SELECT id, count(*) OVER (ORDER BY i2 GROUPS 1 PRECEDING EXCLUDE TIES), count(*) OVER (ORDER BY i2 RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING EXCLUDE GROUP), count(*) OVER (w ROWS UNBOUNDED PRECEDING EXCLUDE CURRENT ROW) FROM typed WINDOW w AS (ORDER BY id)
SELECT id, count(*) OVER (ORDER BY n2 RANGE 0.505 PRECEDING), count(*) OVER (ORDER BY d DESC RANGE BETWEEN '1 month' PRECEDING AND '10 days' FOLLOWING), count(*) OVER (ORDER BY i2 RANGE 1 PRECEDING) FROM typed
SELECT id, count(*) OVER (PARTITION BY 1 ORDER BY 2), count(*) OVER (PARTITION BY CASE WHEN b THEN n2 ELSE n0 END) FROM typed
SELECT i2, count(*), rank() OVER (ORDER BY count(*) DESC), sum(count(*)) OVER (ORDER BY i2) FROM typed GROUP BY i2 HAVING count(*) > 6
SELECT id, d + i4, rank() OVER (PARTITION BY extract(year FROM ts) ORDER BY d + i4), (SELECT max(x.id) FROM typed x WHERE x.i2 = a.i2), to_json(v) FROM typed a, (SELECT 1) v
SELECT b, grouping(b), coalesce(sum(n2), 0), rank() OVER (ORDER BY max(d) + 1, to_hex(count(*))), (SELECT max(id)) FROM typed GROUP BY ROLLUP (b)

-- Set-returning functions
SELECT id, unnest(ia), unnest(ta), generate_series(1, 2) + 1 FROM typed
SELECT count(*) FROM (SELECT id, unnest(ia) FROM typed) s
SELECT id FROM typed WHERE EXISTS (SELECT unnest(ia))
SELECT unnest(ia) AS x, count(*) FROM typed GROUP BY x
SELECT b, generate_series(1, count(*)) FROM typed GROUP BY b
SELECT DISTINCT unnest(ia) FROM typed ORDER BY 1 DESC LIMIT 3
SELECT id, x.* FROM typed, unnest(ia, ta) WITH ORDINALITY x
SELECT id, x, n FROM typed LEFT JOIN unnest(ia) WITH ORDINALITY u(x, n) ON true
SELECT g, count(id) FROM generate_series(0, 4, 2) g LEFT JOIN typed ON i4 = g GROUP BY g
SELECT id, x.* FROM typed, lower(t) WITH ORDINALITY x
SELECT order_id, e.* FROM freight, json_each_text(attributes) e WHERE order_id < 9
SELECT order_id, (jsonb_each(attributes::jsonb)).* FROM freight WHERE order_id < 9

-- Calls
SELECT id, '{"a": [1.0]}'::json #>> '{a,0}', - (1 + 1), @ -2 FROM typed
SELECT id, make_interval(days => i2, months => 1), make_interval(i2), jsonb_set(j::jsonb, '{a}', '1') FROM typed WHERE j::text LIKE '{%'
SELECT count(*) FROM freight WHERE CASE floor(random() * 2) WHEN 0 THEN true WHEN 1 THEN true END
SELECT count(*) FROM (SELECT random() AS r FROM freight) s WHERE r = r
SELECT count(DISTINCT r) > 1000 FROM (SELECT random() + 1 AS r FROM freight) s
WITH c AS (SELECT id, random() AS r FROM typed) SELECT count(*) FROM c a JOIN c b USING (id, r)
SELECT count(*) FROM typed WHERE tz < now() AND d < current_date AND ts < localtimestamp(0) AND now() = current_timestamp
