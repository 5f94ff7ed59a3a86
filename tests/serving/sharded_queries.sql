-- One query per line. A leading number is the most rows that the query nodes may return for it.

-- Filters and projections
FROM freight
1 SELECT * FROM freight WHERE order_id = 17
0 SELECT * FROM freight WHERE order_id < 0
60 SELECT f.order_id, Amount * 2, upper(f.city) FROM FREIGHT f WHERE customer_id = 3
60 SELECT public.freight.order_id FROM public.freight WHERE public.freight.customer_id = 3
60 SELECT a, c FROM freight f(a, b, c) WHERE b = 3
20 SELECT amount * 2 AS doubled FROM freight WHERE doubled < 40
20 SELECT order_id AS amount FROM freight WHERE amount < 20
9 SELECT * EXCLUDE (tier) REPLACE (amount + 1 AS amount) FROM freight WHERE order_id < 9
9 SELECT COLUMNS('.*_id') FROM freight WHERE order_id < 9
SELECT COLUMNS('.*_id') FROM freight WHERE COLUMNS('.*_id') < 9
9 SELECT f, f::VARCHAR, to_json(f) FROM freight f WHERE order_id < 9
9 SELECT #2, #3 FROM freight WHERE #1 < 9
9 SELECT city.upper(), f.tier.lower() FROM freight f WHERE order_id.abs() < 9
9 SELECT unnest(tags), details.weight, f.details.label FROM freight f WHERE order_id < 9
9 SELECT details.*, list_transform(tags, lambda tier: tier + customer_id) FROM freight WHERE order_id < 9
9 SELECT 1 FROM freight WHERE order_id < 9
3 SELECT order_id FROM freight WHERE order_id IN (VALUES (1), (5), (9))
3 SELECT order_id FROM freight WHERE order_id = ANY([1, 5, 9])
9 SELECT order_id FROM freight WHERE order_id < 9 AND random() < 2 AND current_user = 'crossfeed'
SELECT order_id FROM freight WHERE user = 'crossfeed' AND current_setting('timezone') <> 'UTC'
1 SELECT * FROM "Odd ""name" WHERE "user" = 'a''b' AND "select x" = 1
SELECT order_id FROM freight WHERE city COLLATE nocase = 'OSLO'
SELECT count(*) FROM freight WHERE "current_date" > day AND EXISTS (SELECT 1 AS current_date)
4 SELECT count(*), count(DISTINCT now()), max(now()) = now() FROM freight WHERE day < current_date - 7 AND created_at < now()
3 SELECT count(*) FROM (SELECT current_date, day FROM freight) t WHERE day < today()
SELECT count(*) FROM freight WHERE (details).weight = 1 AND details['label'][7:] <> '2' AND tags[:1] <> tags[2:] AND tags[:-:2] = tags[1:order_id:2]
SELECT * FROM (SELECT [x + 1 FOR x IN tags IF x > 0] AS a, MAP {'k': tier}['k'] AS b, {n: -order_id}.n AS c, city SIMILAR TO 'O.*' AS d, TRY(city::INTEGER) AS e, 2 ** (order_id % 3) AS f, (customer_id % 4)! AS g, ~order_id AS h, 'a{0}'[order_id % 5] AS i, -1 - -order_id AS j, is_express IS TRUE AS k, position('s' IN city) AS l, trim(BOTH 'O' FROM city) AS m, INTERVAL (order_id) DAY AS n, ARRAY[rate] AS o, (tier, city) = ('gold', 'Oslo') AS p, city GLOB 'O*' AS q, 1e3 + 1_000 + order_id AS r, city LIKE 'O!%' ESCAPE '!' AS s, TRY_CAST(rate AS TINYINT) AS t FROM freight) WHERE g > 0

-- Aggregates
3 SELECT count(*), count(tier), sum(amount), avg(amount), min(city), max(created_at) FROM freight
0 SELECT count(*), count(tier), sum(amount), avg(amount), min(city), count_if(is_express), regr_count(rate, rate) FROM freight WHERE false
3 SELECT count(*), coalesce(sum(hash(hash(view_row))), 0)::VARCHAR FROM freight AS view_row
12 SELECT tier, count(*), sum(amount) FROM freight GROUP BY tier
12 SELECT tier AS t, sum(amount) / count(*) FROM freight GROUP BY t ORDER BY 2 DESC
12 SELECT upper(tier) AS tier, sum(amount) AS amount FROM freight GROUP BY tier HAVING tier <> 'gold' AND amount > 0 ORDER BY amount
12 SELECT upper(tier), count(*) FROM freight GROUP BY ALL ORDER BY ALL
12 SELECT sum(amount) FROM freight f GROUP BY f.tier HAVING min(order_id) > 0 ORDER BY max(order_id) LIMIT 2
12 SELECT tier FROM freight GROUP BY 1
3 SELECT 1 FROM freight HAVING count(*) > 5
3 SELECT 1 FROM freight GROUP BY ()
0 SELECT 1, count(*) FROM freight WHERE false GROUP BY ALL
40 SELECT date_trunc('month', created_at), avg(rate) FROM freight GROUP BY 1
21 SELECT (order_id + customer_id) % 7 + 1, count(*) FROM freight GROUP BY (order_id + customer_id) % 7
21 SELECT order_id % 7 AS a, a + 1 AS b, sum(amount) AS c, c * 2 FROM freight GROUP BY a
75 SELECT coalesce(tier, 'all'), city, grouping(tier, city), sum(amount), avg(rate) FROM freight GROUP BY ROLLUP (tier, city)
75 SELECT tier, lower(city), count(*) FROM freight GROUP BY GROUPING SETS ((tier), (lower(city)), (), (tier))
0 SELECT tier, count(*) FROM freight WHERE false GROUP BY CUBE (tier)
12 SELECT tier, sum(amount) / sum(sum(amount)) OVER (), rank() OVER (ORDER BY min(order_id)) AS r FROM freight GROUP BY 1 QUALIFY r < 3
12 SELECT tier, count(*) FILTER (is_express), sum(amount) FILTER (order_id = 5), avg(rate) FILTER (order_id < 3) FROM freight GROUP BY tier
75 SELECT tier, count(DISTINCT city), sum(amount), string_agg(DISTINCT city, '-' ORDER BY city) FROM freight GROUP BY ALL
150 SELECT count(DISTINCT customer_id), sum(DISTINCT customer_id), count(*) FROM freight
SELECT count(DISTINCT (tier, city)) FILTER (is_express), count(DISTINCT f) FROM freight f
12 SELECT tier, stddev(rate), var_pop(amount), corr(rate, amount), regr_slope(rate, order_id), skewness(rate), fsum(rate) FROM freight GROUP BY 1
12 SELECT tier, arg_max(city, order_id), min_by(amount, order_id) FILTER (is_express), bit_xor(order_id), bool_and(is_express), any_value(tier), first(tier) FROM freight GROUP BY 1
3 SELECT approx_count_distinct(customer_id), count_if(is_express), sum(is_express), product(1 + rate / 1e4) FROM freight
SELECT median(amount), quantile_cont(rate, [0.1, 0.9]), max(order_id, 3), histogram(tier), geomean(rate + 1) FROM freight
SELECT tier, list(order_id ORDER BY order_id), first(city ORDER BY order_id), percentile_disc(0.5) WITHIN GROUP (ORDER BY amount) FROM freight GROUP BY 1
SELECT first(order_id) FILTER (order_id = 7), first(order_id) FILTER (order_id = 8), min(NULL), max((tier, city)) FROM freight
SELECT min(COLUMNS('.*_id')), count(*) FROM freight
SELECT lower(min(city COLLATE nocase)), count(*) FROM freight GROUP BY city COLLATE nocase
SELECT unnest([min(order_id), max(order_id)]), unnest([1, 2]), count(*) FROM freight
SELECT wavg(rate, amount) FROM freight LIMIT 1
SELECT (SELECT sum(f.amount)) FROM freight f
SELECT (SELECT sum(f.amount)), count(*) FROM freight f
SELECT * FROM (SELECT tier, city FROM freight) GROUP BY ALL
15 SELECT details.label, sum(details.weight) FROM freight GROUP BY details.label
15 SELECT tier, sum(amount) / (SELECT sum(amount) FROM freight) FROM freight GROUP BY 1
12 SELECT DISTINCT tier FROM freight ORDER BY tier LIMIT 2
40 SELECT DISTINCT month(day) FROM freight
12 SELECT DISTINCT count(*) FROM freight GROUP BY tier ORDER BY count(*)
SELECT DISTINCT ON (tier) tier, order_id FROM freight ORDER BY tier, order_id DESC LIMIT 3
SELECT DISTINCT tier, count(*) OVER (PARTITION BY tier) FROM freight
SELECT count(*) FROM freight WHERE EXISTS (SELECT 1 FROM range(3) WHERE range = order_id)
SELECT sum((SELECT credit FROM customers c WHERE c.customer_id = f.customer_id)) FROM freight f
SELECT tier || count(*), count(f.*) FROM freight f GROUP BY tier
SELECT {tier: tier, n: count(*)}, struct_pack(tier, s := sum(amount)), [min(day), max(day)] FROM freight GROUP BY tier
SELECT s: sum(amount), amount.max(), list_transform([1, 2], lambda x: x + count(*)) FROM freight
SELECT tier, lag(sum(amount)) OVER w FROM freight GROUP BY tier WINDOW w AS (ORDER BY min(order_id))
SELECT CASE WHEN rate > 5 THEN 'high' ELSE 'low' END AS rate, count(*) FROM freight GROUP BY rate
SELECT extract(hour FROM created_at AT TIME ZONE 'Asia/Tokyo'), to_json(details) ->> 'label', count(*) FROM freight WHERE city ILIKE 'o%' ESCAPE '!' AND day + INTERVAL 1 MONTH NOT BETWEEN DATE '2024-03-01' AND '2024-05-01' AND tier IS DISTINCT FROM E'go\x6cd' GROUP BY 1, 2

-- Top-k
30 SELECT * FROM freight ORDER BY amount DESC LIMIT 10
45 SELECT order_id, -amount AS amount FROM freight WHERE is_express ORDER BY amount LIMIT 10 OFFSET 5
15 SELECT city, order_id FROM freight ORDER BY ALL DESC LIMIT 2 + 3
15 SELECT city FROM freight ORDER BY tier NULLS FIRST, 1, order_id LIMIT '5'::BIGINT
15 SELECT count(*) FROM (FROM freight LIMIT 5)
0 SELECT * FROM freight LIMIT 0
(FROM freight ORDER BY order_id LIMIT 2) OFFSET 1
(FROM freight ORDER BY order_id LIMIT 2) ORDER BY order_id DESC
SELECT d.weight FROM (SELECT details AS d, order_id AS weight FROM freight) ORDER BY weight LIMIT 5
SELECT order_id FROM freight ORDER BY order_id LIMIT 1%
SELECT order_id FROM freight ORDER BY order_id LIMIT NULL OFFSET 2990
SELECT order_id FROM freight ORDER BY order_id LIMIT (SELECT count(*) FROM customers)
SELECT order_id, sum(amount) OVER (ORDER BY order_id DESC) FROM freight ORDER BY order_id LIMIT 3
SELECT order_id, unnest(tags) AS tag FROM freight ORDER BY order_id DESC, tag LIMIT 3
SELECT order_id FROM freight QUALIFY row_number() OVER (PARTITION BY tier ORDER BY amount DESC) = 1 ORDER BY 1 LIMIT 2

-- Subqueries and CTEs
12 SELECT t, sum(a) FROM (SELECT upper(tier) AS t, amount * 2 AS a FROM freight WHERE is_express) GROUP BY t
12 WITH a(x) AS (SELECT tier, amount FROM freight), b AS (FROM a WHERE amount > 5) SELECT y, max(amount) FROM b c(y) GROUP BY y
9 SELECT sum(DISTINCT tag), count(*) FROM freight, unnest(tags) t(tag)
SELECT sum(tag) FROM (SELECT unnest(tags) AS tag FROM freight)
12 SELECT * FROM (SELECT tier, sum(amount), count(*) + 1, avg(f.rate) FROM freight f GROUP BY tier)
12 SELECT max("sum(amount)") FROM (SELECT sum(amount) FROM freight GROUP BY tier)
3 SELECT * FROM (SELECT (SELECT max(order_id) FROM freight))
9 SELECT * FROM (SELECT tier, tier, order_id + 1, NULL AS n, (1, city) AS t FROM freight WHERE order_id < 9)
4 SELECT * FROM freight WHERE order_id = (SELECT max(order_id) FROM freight)
6 SELECT count(*) FROM freight WHERE amount > (SELECT avg(amount) FROM freight)
170 WITH top AS (SELECT customer_id FROM freight GROUP BY 1 ORDER BY sum(amount) DESC LIMIT 3) SELECT tier, count(*) FROM freight WHERE customer_id IN (FROM top) GROUP BY 1
SELECT count(*) FROM freight WHERE tier NOT IN (SELECT tier FROM customers)
SELECT count(*) FROM freight WHERE order_id > ALL (SELECT customer_id FROM customers WHERE false)
SELECT count(*) FROM freight WHERE city IN (SELECT 'OSLO' COLLATE nocase FROM customers)
SELECT count(*) FROM freight WHERE (customer_id, tier) IN (SELECT customer_id, tier FROM customers)
SELECT count(*) FROM freight WHERE order_id IN (SELECT order_id * 2 + i FROM freight, range(4) t(i))
SELECT order_id FROM freight a WHERE amount > (SELECT avg(amount) FROM freight b WHERE b.tier = a.tier)
SELECT name FROM customers c WHERE EXISTS (SELECT * FROM freight WHERE customer_id = c.customer_id AND amount > 3700)
SELECT name, (SELECT count(*) FROM freight WHERE order_id < credit) FROM customers
SELECT name, (SELECT sum(amount + credit) FROM freight) FROM customers
SELECT name, t.* FROM customers c, LATERAL (SELECT order_id FROM freight f WHERE f.customer_id = c.customer_id ORDER BY amount LIMIT 2) t
SELECT tier, (SELECT count(*) FROM customers c WHERE c.tier = f.tier), count(*) FROM freight f GROUP BY tier
WITH freight AS (SELECT order_id + 1 AS order_id FROM freight) SELECT min(order_id) FROM freight
WITH a AS (FROM freight) SELECT * FROM (WITH freight AS (SELECT 5 AS order_id) SELECT count(*) FROM a JOIN freight USING (order_id))
WITH t AS MATERIALIZED (SELECT tier, sum(amount) AS s FROM freight GROUP BY 1) SELECT * FROM t WHERE s = (SELECT max(s) FROM t)
62 SELECT order_id FROM freight a WHERE order_id = 5 AND EXISTS (FROM freight b WHERE b.customer_id = a.customer_id AND b.amount > a.amount)
0 WITH unused AS (SELECT sum(city::INTEGER) FROM freight) SELECT 1
WITH RECURSIVE chain(id) AS (SELECT 1::BIGINT UNION ALL SELECT order_id * 2 FROM chain JOIN freight ON order_id = id) FROM chain
WITH RECURSIVE customers(id) AS (SELECT max(customer_id) FROM customers UNION SELECT customer_id - 1 FROM freight WHERE customer_id IN (FROM customers)) FROM customers

-- Set operations
SELECT tier FROM freight EXCEPT ALL SELECT tier FROM customers
6 SELECT sum(amount) FROM freight UNION ALL SELECT sum(credit) FROM customers ORDER BY sum(amount)
SELECT tier, count(*) FROM freight GROUP BY 1 UNION ALL BY NAME SELECT count(*), max(name) FROM customers
(SELECT order_id FROM freight ORDER BY 1 LIMIT 5) INTERSECT (SELECT customer_id FROM customers) ORDER BY 1

-- Joins
200 SELECT name, sum(amount), count(*), avg(f.rate) FROM freight f JOIN customers c ON c.customer_id = f.customer_id GROUP BY name
61 SELECT * FROM freight f JOIN customers c ON c.customer_id = f.customer_id WHERE c.name = 'name 3'
42 SELECT order_id FROM freight f, customers c WHERE (f.customer_id = c.customer_id AND order_id = 1 AND credit > 9) OR (f.customer_id = c.customer_id AND order_id = 2 AND credit < 60)
SELECT count(*) FROM freight f JOIN customers c ON credit = order_id OR (credit = order_id AND rate > 1)
2 SELECT * FROM freight a LEFT JOIN freight b USING (order_id) WHERE order_id = 5
12 SELECT label, sum(amount) FROM freight JOIN (VALUES ('gold', 1), ('gold', 2), ('silver', 2)) v(tier, label) USING (tier) GROUP BY 1
0 SELECT i, count(*) FROM freight, range(3) t(i) WHERE order_id < 0 GROUP BY i
SELECT name, count(*), count(order_id), sum(coalesce(amount, 1)) FROM customers c LEFT JOIN freight f ON f.customer_id = c.customer_id AND order_id < 20 GROUP BY 1
SELECT name FROM customers c LEFT JOIN freight f ON f.order_id = c.credit * 100 WHERE f.order_id IS NULL
SELECT customer_id, count(*), sum(credit), sum(amount) FROM freight FULL JOIN customers USING (customer_id) WHERE customer_id > 30 GROUP BY 1
SELECT customer_id, count(*) FROM freight RIGHT JOIN customers USING (customer_id) WHERE customer_id < 3 GROUP BY 1
SELECT count(*), sum(amount * credit) FROM freight NATURAL JOIN customers
SELECT count(*) FROM freight f ANTI JOIN customers c ON c.customer_id = f.customer_id WHERE amount > 5
SELECT count(*) FROM customers c SEMI JOIN freight f ON c.customer_id = f.order_id * 2
SELECT count(DISTINCT name), count(DISTINCT city) FROM freight JOIN customers USING (customer_id)
SELECT name, order_id FROM customers c ASOF JOIN freight f ON f.order_id <= c.credit WHERE f.is_express
SELECT j.name, j.amount FROM (freight JOIN customers USING (customer_id, tier)) j WHERE j.amount < 99
SELECT sum(amount) FROM freight, (SELECT 7 AS weight) details WHERE details.weight = 7
SELECT count(*) FROM freight CROSS JOIN (customers JOIN (SELECT 3 AS customer_id) USING (customer_id)) WHERE customer_id = 3
SELECT count(*) FROM customers c TABLESAMPLE 5 ROWS JOIN freight f ON f.order_id = c.credit
SELECT count(*), max(credit) FROM freight, customers WHERE order_id = credit AND name <> 'name 1'
SELECT count(*) FROM freight POSITIONAL JOIN range(10) WHERE order_id IS NULL OR order_id < 5
SELECT tag, count(*) FROM freight, unnest(tags) t(tag) GROUP BY tag
SELECT count(*) FROM (SELECT 5.0::DOUBLE AS order_id) JOIN freight USING (order_id) WHERE order_id::VARCHAR = '5.0'
SELECT version, count(*) FROM freight, crossfeed.positions WHERE view_name = 'freight' GROUP BY 1

-- Other forms
SELECT count(*) FROM freight USING SAMPLE 10 ROWS
SELECT count(*) FROM freight TABLESAMPLE 10 ROWS
SELECT count(*) FROM (FROM freight TABLESAMPLE 10 ROWS)
SELECT count(*) < 10 FROM freight WHERE order_id < 10 USING SAMPLE 10 ROWS
FROM freight PIVOT (sum(amount) FOR tier IN ('gold', 'silver') GROUP BY city)
FROM customers PIVOT (sum(credit) FOR tier IN ('gold', 'silver'))
FROM (SELECT name, customer_id, credit FROM customers) UNPIVOT (v FOR k IN (customer_id, credit))
0 DESCRIBE freight
SELECT column_name, min, max, count FROM (SUMMARIZE customers)

-- Names that mean something else outside the query, or after it is rewritten
SELECT count(*) FROM customers city JOIN freight ON credit = order_id WHERE city IS NULL
SELECT count(city) FROM customers city JOIN freight ON credit = order_id
SELECT unnamed_subquery2 FROM (SELECT 1), (SELECT tier FROM customers)
SELECT count(*) FROM (SELECT * RENAME (day AS current_date) FROM freight) t WHERE current_date < '2024-02-01'
SELECT to_json(struct_pack(sum(amount))) FROM freight
SELECT alias(sum(amount)) FROM freight
SELECT v FROM (SELECT {j: to_json(details), "JSON,": 1} v FROM freight WHERE order_id < 3)
SELECT customer_id IN (SELECT credit FROM customers), count(*) FROM freight GROUP BY customer_id IN (SELECT credit FROM customers)
SELECT (SELECT max(credit) FROM customers), count(*) FROM freight GROUP BY ROLLUP ((SELECT max(credit) FROM customers))

-- GROUP BY ALL takes keys from HAVING too, and does not group if it finds neither a key nor an aggregate
SELECT customer_id % 3, count(*) FROM freight GROUP BY ALL HAVING customer_id > 4
SELECT tier, count(*) FROM freight GROUP BY ALL HAVING city <> 'Oslo'
SELECT 1 FROM customers GROUP BY ALL
SELECT lower(tier) FROM customers GROUP BY ALL
SELECT row_number() OVER () FROM customers GROUP BY ALL
12 SELECT tier FROM freight GROUP BY ALL

-- Aggregates that would fail on the rows that the gateway removes
SELECT sum((order_id - 1)::UINTEGER) FROM freight JOIN customers ON credit + 1 = order_id
SELECT sum(order_id::TINYINT) FROM freight WHERE EXISTS (FROM customers WHERE credit = order_id)

-- Errors
SELECT sum(city::INTEGER) FROM freight
SELECT order_id FROM freight WHERE order_id + 9223372036854775807 > order_id * 2
SELECT order_id FROM freight WHERE order_id = (SELECT customer_id FROM customers)
SELECT missing FROM freight
SELECT city, count(*) FROM freight GROUP BY tier
SELECT sum(city::INTEGER) FROM freight JOIN customers ON credit = order_id
SELECT c10::UUID FROM typed WHERE id = 1
