-- Ordinary queries of analysts and BI tools, one a line. An outer ORDER BY leaves no ties.

-- Totals and ratios
SELECT count(*), count(tier), count(DISTINCT customer_id), sum(amount), avg(amount), min(amount), max(amount) FROM freight
SELECT tier, sum(amount) AS revenue FROM freight GROUP BY tier ORDER BY revenue DESC
SELECT tier, count(*) FROM freight GROUP BY 1 ORDER BY 1 DESC
SELECT status, avg(quantity), avg(order_id), avg(weight), sum(quantity), sum(order_id) FROM freight GROUP BY status
SELECT city, round(avg(amount), 2) FROM freight GROUP BY city HAVING avg(amount) > 990
SELECT tier, sum(amount) / count(*) FROM freight GROUP BY tier
SELECT tier, sum(amount * rate) / sum(amount) AS weighted_rate FROM freight GROUP BY tier ORDER BY 2
SELECT tier, 100.0 * count(*) FILTER (WHERE status = 'cancelled') / count(*) FROM freight GROUP BY tier
SELECT tier, round(100.0 * sum(CASE WHEN is_express THEN 1 ELSE 0 END) / nullif(count(*), 0), 1) FROM freight GROUP BY tier
SELECT tier, count(*) FILTER (WHERE is_express)::numeric / count(*) * 100 FROM freight GROUP BY tier
SELECT tier, count(shipped_at)::float / count(*) FROM freight GROUP BY tier
SELECT tier, count(shipped_at) * 100 / count(*) FROM freight GROUP BY tier
SELECT avg(is_express::int), avg(CASE WHEN status = 'paid' THEN 1.0 ELSE 0 END) FROM freight
SELECT city, sum(CASE WHEN status = 'paid' THEN amount ELSE 0 END), sum(CASE WHEN status = 'lost' THEN amount ELSE 0 END) FROM freight GROUP BY city
SELECT city, coalesce(sum(amount) FILTER (WHERE quantity > 8 AND amount > 1950), 0) FROM freight GROUP BY city
SELECT sum(amount * (1 - discount)), sum(amount * (1 - discount) * (1 + rate)), sum(amount * quantity) FROM freight
SELECT sum(amount / quantity), avg(amount / quantity), max(amount / quantity) FROM freight
SELECT sum(amount / 100), sum(amount / 1000.0), sum(amount) / 1e6 FROM freight
SELECT tier, sum(round(amount / quantity, 2)) FROM freight GROUP BY tier
SELECT order_id, amount / quantity AS unit_price FROM freight ORDER BY unit_price DESC, order_id LIMIT 20
SELECT order_id, amount / 1.19 * 0.19, amount / rate, (amount / quantity)::numeric(10,2) FROM freight WHERE order_id < 50
SELECT count(*) FROM freight WHERE amount / quantity > 250
SELECT count(*) FROM freight WHERE order_id / 1000 = 1 AND customer_id % 7 = 3
SELECT sum(amount / nullif(weight, 0)), avg(weight * rate) FROM freight
SELECT tier, round(avg(weight)::numeric, 2), round(sum(weight)), trunc(max(weight)) FROM freight GROUP BY tier
SELECT sum(coalesce(rate, 1) * amount), avg(coalesce(rate, 0)) FROM freight
SELECT order_id, coalesce(rate, 0), greatest(amount, 500), least(rate, 1, discount * 10) FROM freight WHERE order_id < 40
SELECT floor(amount / 250) * 250 AS bucket, count(*) FROM freight GROUP BY 1 ORDER BY 1
SELECT width_bucket(amount, 0, 2000, 10), count(*) FROM freight GROUP BY 1 ORDER BY 1
SELECT width_bucket(weight, 0, 500, 5), count(*) FROM freight GROUP BY 1 ORDER BY 1
SELECT round(amount, -2), count(*) FROM freight GROUP BY 1 ORDER BY 1
SELECT ceil(weight / 50), sum(ceil(amount)), sum(abs(amount - 1000)), sum(sign(amount - 1000)), sum(trunc(amount, 1)) FROM freight GROUP BY 1
SELECT amount::int / 500, sum(amount::bigint), sum(amount::float) FROM freight GROUP BY 1
SELECT floor(log(amount)), count(*) FROM freight GROUP BY 1
SELECT exp(avg(ln(weight))), sqrt(sum(power(weight, 2))) FROM freight WHERE weight > 0
SELECT tier, power(sum(amount) / 1000, 0.5), sqrt(count(*)) FROM freight GROUP BY tier
SELECT sum(amount), avg(amount), count(*), max(city), bool_or(is_express), array_agg(city) FROM freight WHERE order_id < 0
SELECT tier, status, sum(amount), grouping(tier, status) FROM freight GROUP BY ROLLUP (tier, status)
SELECT tier, is_express, avg(amount) FROM freight GROUP BY CUBE (tier, is_express)
SELECT coalesce(tier, 'all'), city, count(*) FROM freight GROUP BY GROUPING SETS ((tier), (city), ())
SELECT CASE WHEN amount < 100 THEN 'small' WHEN amount < 1000 THEN 'medium' ELSE 'large' END AS size, count(*) FROM freight GROUP BY size
SELECT CASE tier WHEN 'gold' THEN 0.1 WHEN 'silver' THEN 0.05 ELSE 0 END AS rebate, sum(amount) FROM freight GROUP BY 1
SELECT sum(amount * CASE tier WHEN 'gold' THEN 0.9 WHEN 'silver' THEN 0.95 ELSE 1 END) FROM freight GROUP BY tier
SELECT count(DISTINCT (customer_id, city)), sum(DISTINCT discount), avg(DISTINCT quantity) FROM freight
SELECT count(DISTINCT CASE WHEN is_express THEN customer_id END) FROM freight

-- Statistics
SELECT tier, percentile_cont(0.5) WITHIN GROUP (ORDER BY amount) FROM freight GROUP BY tier
SELECT tier, percentile_disc(0.9) WITHIN GROUP (ORDER BY amount), percentile_disc(0.25) WITHIN GROUP (ORDER BY due_date DESC) FROM freight GROUP BY tier
SELECT percentile_cont(ARRAY[0.25, 0.5, 0.75]) WITHIN GROUP (ORDER BY weight) FROM freight
SELECT percentile_cont(0.95) WITHIN GROUP (ORDER BY shipped_at - created_at) FROM freight
SELECT percentile_cont(0.95) WITHIN GROUP (ORDER BY extract(epoch FROM shipped_at - created_at) / 3600) FROM freight
SELECT tier, mode() WITHIN GROUP (ORDER BY city) FROM freight GROUP BY tier
SELECT tier, stddev(amount), variance(amount), stddev_pop(quantity), var_pop(quantity) FROM freight GROUP BY tier
SELECT tier, round(stddev_samp(amount), 2), stddev(weight), var_samp(weight) FROM freight GROUP BY tier
SELECT corr(amount, weight), covar_pop(amount, weight), regr_slope(amount, weight), regr_intercept(amount, weight), regr_r2(amount, weight), regr_count(amount, rate) FROM freight
SELECT order_id FROM freight WHERE amount > (SELECT avg(amount) + 1.7 * stddev(amount) FROM freight)
SELECT order_id, round((amount - avg(amount) OVER ()) / stddev(amount) OVER (), 3) FROM freight WHERE order_id < 60
SELECT customer_id, bool_and(is_express), bool_or(tier = 'gold'), every(amount > 10) FROM freight GROUP BY 1
SELECT tier, string_agg(DISTINCT city, ', ' ORDER BY city) FROM freight GROUP BY tier
SELECT customer_id, string_agg(order_id::text, ',' ORDER BY created_at DESC) FROM freight GROUP BY 1
SELECT customer_id, array_agg(amount ORDER BY order_id), array_agg(DISTINCT city) FROM freight GROUP BY 1
SELECT customer_id, (array_agg(status ORDER BY created_at DESC))[1] FROM freight GROUP BY 1
SELECT tier, json_agg(order_id ORDER BY order_id) FROM freight WHERE order_id < 20 GROUP BY tier
SELECT jsonb_object_agg(status, total) FROM (SELECT status, sum(amount) AS total FROM freight GROUP BY 1) s

-- Dates and times
SELECT created_at::date AS day, count(*) FROM freight GROUP BY 1 ORDER BY 1
SELECT date(created_at), sum(amount) FROM freight WHERE created_at >= '2024-03-01' AND created_at < '2024-04-01' GROUP BY 1
SELECT date_trunc('month', created_at), sum(amount) FROM freight GROUP BY 1 ORDER BY 1
SELECT date_trunc('week', created_at)::date, count(DISTINCT customer_id) FROM freight GROUP BY 1 ORDER BY 1
SELECT date_trunc('quarter', due_date), date_trunc('year', shipped_at), count(*) FROM freight GROUP BY 1, 2
SELECT date_trunc('hour', created_at), count(*) FROM freight WHERE created_at BETWEEN '2024-11-01' AND '2024-11-06' GROUP BY 1
SELECT date_trunc('day', created_at AT TIME ZONE 'America/Sao_Paulo'), count(*) FROM freight GROUP BY 1
SELECT date_trunc('day', created_at, 'Asia/Kolkata'), count(*) FROM freight GROUP BY 1
SELECT (shipped_at AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Oslo')::date, count(*) FROM freight GROUP BY 1
SELECT extract(hour FROM created_at AT TIME ZONE 'PST'), count(*) FROM freight GROUP BY 1
SELECT extract(year FROM created_at) AS year, extract(month FROM created_at) AS month, sum(amount) FROM freight GROUP BY 1, 2 ORDER BY 1, 2
SELECT extract(dow FROM created_at), extract(hour FROM created_at)::int, count(*) FROM freight GROUP BY 1, 2
SELECT extract(isoyear FROM due_date), extract(week FROM due_date), count(*) FROM freight GROUP BY 1, 2
SELECT date_part('quarter', created_at), date_part('year', due_date), avg(amount) FROM freight GROUP BY 1, 2
SELECT count(*) FROM freight WHERE extract(isodow FROM created_at) IN (6, 7)
SELECT extract(year FROM created_at) * 100 + extract(month FROM created_at), count(*) FROM freight GROUP BY 1
SELECT 'Q' || extract(quarter FROM created_at) || ' ' || extract(year FROM created_at), count(*) FROM freight GROUP BY 1
SELECT to_char(created_at, 'YYYY-MM'), sum(amount) FROM freight GROUP BY 1 ORDER BY 1
SELECT to_char(due_date, 'Mon YYYY'), to_char(due_date, 'Day'), to_char(due_date, 'Dy'), count(*) FROM freight GROUP BY 1, 2, 3
SELECT to_char(created_at, 'IYYY-"W"IW'), to_char(created_at, 'YYYY "Q"Q'), count(*) FROM freight GROUP BY 1, 2
SELECT to_char(shipped_at, 'YYYY-MM-DD HH24:MI:SS'), to_char(created_at, 'FMMonth FMDDth, HH12:MI am TZ') FROM freight WHERE order_id < 30
SELECT to_char(created_at, 'YYYYMMDD')::int AS date_key, count(*) FROM freight GROUP BY 1
SELECT tier, to_char(sum(amount), 'FM$999,999,990.00'), to_char(avg(discount) * 100, '990.0%') FROM freight GROUP BY tier
SELECT tier, avg(shipped_at - created_at), max(shipped_at - created_at), sum(shipped_at - created_at) FROM freight GROUP BY tier
SELECT tier, avg(extract(epoch FROM shipped_at - created_at)) / 3600 FROM freight GROUP BY tier
SELECT tier, round(avg(extract(epoch FROM shipped_at - created_at) / 86400), 2) FROM freight GROUP BY tier
SELECT extract(day FROM shipped_at - created_at), count(*) FROM freight GROUP BY 1
SELECT date_part('day', shipped_at - created_at) * 24 + date_part('hour', shipped_at - created_at), count(*) FROM freight GROUP BY 1
SELECT shipped_at::date - due_date AS days_late, count(*) FROM freight GROUP BY 1 ORDER BY 1
SELECT count(*) FROM freight WHERE shipped_at > created_at + interval '3 days'
SELECT count(*) FROM freight WHERE shipped_at - created_at > interval '48 hours'
SELECT count(*) FROM freight WHERE shipped_at > due_date
SELECT count(*) FROM freight WHERE created_at < now() - interval '30 days' AND due_date < current_date - 7
SELECT count(*) FROM freight WHERE created_at >= date_trunc('month', current_date) - interval '100 years'
SELECT count(*) FROM freight WHERE created_at::date = '2024-03-10'
SELECT count(*) FROM freight WHERE date_trunc('month', created_at) = '2024-11-01'
SELECT count(*) FROM freight WHERE created_at::time BETWEEN '09:00' AND '17:00'
SELECT order_id, due_date + 30, due_date + interval '1 month', created_at + quantity * interval '1 day' FROM freight WHERE order_id % 37 = 0
SELECT order_id, due_date + make_interval(days => quantity), created_at + (quantity || ' hours')::interval FROM freight WHERE order_id < 20
SELECT DISTINCT (date_trunc('month', due_date) + interval '1 month - 1 day')::date FROM freight
SELECT date_bin('15 days', created_at, '2023-01-01'), count(*) FROM freight GROUP BY 1
SELECT make_date(extract(year FROM due_date)::int, extract(month FROM due_date)::int, 1), count(*) FROM freight GROUP BY 1
SELECT to_date(to_char(due_date, 'YYYY-MM'), 'YYYY-MM'), count(*) FROM freight GROUP BY 1
SELECT name, age(date '2025-01-01', signup_date), extract(year FROM age(date '2025-01-01', signup_date)) FROM customers
SELECT min(created_at), max(created_at), max(created_at) - min(created_at), max(due_date) - min(due_date) FROM freight
SELECT justify_interval(avg(shipped_at - created_at)), to_char(avg(shipped_at - created_at), 'DD HH24:MI') FROM freight
SELECT count(*) FROM freight WHERE (created_at::date, due_date) OVERLAPS (date '2024-05-01', date '2024-05-10')
SELECT left(due_date::text, 7), substring(shipped_at::text, 1, 4), count(*) FROM freight GROUP BY 1, 2
SELECT d::date, count(f.order_id) FROM generate_series(date '2023-09-25', date '2023-10-10', interval '1 day') d LEFT JOIN freight f ON f.created_at::date = d::date GROUP BY 1 ORDER BY 1
WITH months AS (SELECT generate_series(date_trunc('month', min(created_at)), max(created_at), '1 month') AS month FROM freight) SELECT month, (SELECT sum(amount) FROM freight WHERE created_at < month) FROM months ORDER BY month
SELECT n, count(*) FROM generate_series(1, 5) n JOIN freight ON quantity >= n GROUP BY n

-- Text
SELECT count(*) FROM freight WHERE note LIKE '%care%' OR city LIKE 'S_o%'
SELECT note, count(*) FROM freight WHERE note ILIKE '%door%' OR note LIKE '%\_%' OR note LIKE '%!%%' ESCAPE '!' GROUP BY 1
SELECT count(*) FROM freight WHERE city NOT ILIKE 'os%' AND note NOT LIKE ''
SELECT count(*) FROM freight WHERE note ILIKE ANY (ARRAY['%fragile%', '%CALL%'])
SELECT count(*) FROM freight WHERE note ~ '[0-9]+' AND note !~* '^REF'
SELECT count(*) FROM freight WHERE note ~* '\mcare\M|\d{4}'
SELECT count(*) FROM freight WHERE status SIMILAR TO '(new|pa)%'
SELECT count(*) FROM freight f JOIN customers c USING (customer_id) WHERE c.email LIKE '%' || f.quantity || '%'
SELECT lower(city), upper(city), initcap(city), length(city), count(*) FROM freight GROUP BY city
SELECT split_part(email, '@', 2) AS domain, count(*) FROM customers GROUP BY 1
SELECT substring(email FROM '@(.*)$'), substring(email FROM position('@' IN email) + 1), substr(name, 1, 3) FROM customers
SELECT DISTINCT regexp_replace(note, '[^a-z]+', '-', 'g'), regexp_replace(note, '(\d+)', '<\1>'), (regexp_match(note, '#(\d+)'))[1] FROM freight
SELECT DISTINCT trim(note), ltrim(note), rtrim(note, ' e'), replace(note, ' ', '_'), reverse(note), translate(note, 'ae', 'A') FROM freight
SELECT 'ORD-' || lpad(order_id::text, 6, '0'), rpad(status, 8, '.'), right(tracking_id::text, 4) FROM freight WHERE order_id < 25
SELECT concat(city, '/', tier, '/', amount), concat_ws(', ', city, tier, quantity, is_express), city || ' ' || tier FROM freight WHERE order_id < 40
SELECT format('%s owes %s (%L)', name, credit_limit, country) FROM customers
SELECT coalesce(nullif(trim(note), ''), 'none'), count(*) FROM freight GROUP BY 1
SELECT md5(email), strpos(email, '.'), starts_with(name, 'G'), char_length(name), octet_length(name) FROM customers
SELECT word, count(*) FROM freight, regexp_split_to_table(lower(note), '\s+') word GROUP BY 1
SELECT unnest(string_to_array(name, ' ')) AS part, count(*) FROM customers GROUP BY 1
SELECT DISTINCT city FROM freight ORDER BY city
SELECT DISTINCT status::varchar(3), cast(tier AS varchar), cast(status AS char(5)) FROM freight
SELECT round(sum(amount) / 1000, 1) || 'k', round(100.0 * avg(discount), 1)::text || '%' FROM freight
SELECT order_id FROM freight WHERE tracking_id = 'c4ca4238-a0b9-2382-0dcc-509a6f75849b'

-- JSON and arrays
SELECT attributes->>'channel', count(*) FROM freight GROUP BY 1
SELECT attributes->'box'->>'size', sum((attributes->>'priority')::int) FROM freight GROUP BY 1
SELECT attributes#>>'{box,size}', sum((attributes->>'price')::numeric), avg((attributes->>'price')::float) FROM freight GROUP BY 1
SELECT order_id, attributes->'box', attributes->>'price', attributes->'codes'->>0, json_array_length(attributes->'codes') FROM freight WHERE order_id < 20
SELECT count(*) FROM freight WHERE (attributes->>'insured')::boolean
SELECT count(*) FROM freight WHERE attributes::jsonb @> '{"channel": "web"}' OR attributes::jsonb ? 'insured'
SELECT json_extract_path_text(attributes, 'box', 'size'), json_typeof(attributes->'channel'), count(*) FROM freight GROUP BY 1, 2
SELECT key, count(*) FROM freight, json_each_text(attributes) GROUP BY key
SELECT code, count(*) FROM freight, json_array_elements_text(attributes->'codes') code GROUP BY 1
SELECT json_build_object('tier', tier, 'total', sum(amount)) FROM freight GROUP BY tier
SELECT count(*) FROM freight WHERE 'bulk' = ANY (tags)
SELECT count(*) FILTER (WHERE tags @> ARRAY['cold', 'bulk']), count(*) FILTER (WHERE tags && '{hazmat,x}') FROM freight
SELECT tag, sum(amount) FROM freight, unnest(tags) tag GROUP BY tag
SELECT order_id, tag, ordinal FROM freight CROSS JOIN LATERAL unnest(tags) WITH ORDINALITY AS u(tag, ordinal) WHERE order_id < 10
SELECT cardinality(tags), array_length(tags, 1), array_to_string(tags, '|'), tags[1], count(*) FROM freight GROUP BY tags

-- Filters, joins and subqueries
SELECT * FROM freight ORDER BY order_id LIMIT 50
SELECT * FROM freight WHERE customer_id = 17 ORDER BY created_at DESC LIMIT 10 OFFSET 2
SELECT order_id, rate FROM freight ORDER BY rate DESC, order_id FETCH FIRST 200 ROWS ONLY
SELECT order_id, shipped_at FROM freight ORDER BY shipped_at DESC NULLS LAST, 1 LIMIT 5
SELECT count(*) FROM freight WHERE status IN ('paid', 'shipped') AND tier NOT IN ('gold') AND amount BETWEEN 10 AND 999.995
SELECT count(*) FROM freight WHERE customer_id = ANY ('{1,2,3}') OR carrier_id <> ALL (ARRAY[1, 2]) AND discount IN (0, 0.1)
SELECT count(*) FROM freight WHERE tier IS DISTINCT FROM 'gold' AND is_express IS NOT TRUE AND rate IS NOT NULL
SELECT count(*) FROM freight WHERE (tier, status) IN (('gold', 'paid'), ('silver', 'new'))
SELECT order_id FROM freight WHERE (due_date, order_id) > ('2024-06-01', 1050) ORDER BY due_date, order_id LIMIT 10
SELECT c.country, sum(f.amount) FROM freight f JOIN customers c ON c.customer_id = f.customer_id GROUP BY 1
SELECT c.customer_id, c.name, coalesce(sum(f.amount), 0), count(f.order_id) FROM customers c LEFT JOIN freight f USING (customer_id) GROUP BY 1, 2
SELECT customer_id, count(order_id), count(name) FROM freight FULL JOIN customers USING (customer_id) GROUP BY 1
SELECT c.name, sum(amount) / nullif(c.credit_limit, 0) AS utilization FROM customers c JOIN freight f USING (customer_id) GROUP BY c.customer_id, c.name, c.credit_limit ORDER BY 2 DESC NULLS LAST, 1 LIMIT 10
SELECT name FROM customers c WHERE NOT EXISTS (SELECT 1 FROM freight f WHERE f.customer_id = c.customer_id)
SELECT count(*) FROM customers WHERE customer_id NOT IN (SELECT referrer_id FROM customers)
SELECT count(*) FROM freight WHERE customer_id IN (SELECT customer_id FROM customers WHERE country = 'NO')
SELECT order_id FROM freight f WHERE amount > 1.9 * (SELECT avg(amount) FROM freight WHERE customer_id = f.customer_id)
SELECT order_id FROM freight WHERE amount >= ALL (SELECT amount FROM freight WHERE tier = 'gold')
SELECT name, (SELECT max(created_at) FROM freight f WHERE f.customer_id = c.customer_id) FROM customers c
SELECT tier, sum(amount) / (SELECT sum(amount) FROM freight) FROM freight GROUP BY tier
SELECT c.customer_id, latest.amount FROM customers c LEFT JOIN LATERAL (SELECT amount FROM freight f WHERE f.customer_id = c.customer_id ORDER BY created_at DESC LIMIT 2) latest ON true
SELECT count(*) FROM freight a JOIN freight b ON a.customer_id = b.customer_id AND b.created_at > a.created_at AND b.created_at <= a.created_at + interval '7 days'
SELECT DISTINCT ON (customer_id) customer_id, order_id, amount FROM freight ORDER BY customer_id, created_at DESC
SELECT order_count, count(*) FROM (SELECT customer_id, count(*) AS order_count FROM freight GROUP BY 1) s GROUP BY 1 ORDER BY 1
SELECT avg(total), avg(mean), max(mean), sum(mean) FROM (SELECT sum(amount) AS total, avg(amount) AS mean FROM freight GROUP BY customer_id) s
SELECT tier, sum(amount) FROM freight GROUP BY tier UNION ALL SELECT 'total', sum(amount) FROM freight
SELECT 'count' AS metric, count(*) AS value FROM freight UNION ALL SELECT 'mean', avg(amount) FROM freight UNION ALL SELECT 'sum', sum(amount) FROM freight
SELECT customer_id FROM freight WHERE amount > 1900 INTERSECT SELECT customer_id FROM customers EXCEPT SELECT referrer_id FROM customers
SELECT city FROM freight UNION SELECT country FROM customers ORDER BY 1
SELECT v.tier, sum(amount) / v.target FROM freight JOIN (VALUES ('gold', 500000), ('silver', 250000.5)) v(tier, target) USING (tier) GROUP BY v.tier, v.target
WITH RECURSIVE chain AS (SELECT customer_id, 1 AS depth FROM customers WHERE referrer_id IS NULL UNION ALL SELECT c.customer_id, depth + 1 FROM customers c JOIN chain ON c.referrer_id = chain.customer_id) SELECT depth, count(*) FROM chain GROUP BY 1
WITH cohort AS (SELECT customer_id, date_trunc('month', min(created_at)) AS month FROM freight GROUP BY 1) SELECT month, extract(year FROM age(date_trunc('month', created_at), month)) * 12 + extract(month FROM age(date_trunc('month', created_at), month)) AS period, count(DISTINCT customer_id) FROM freight JOIN cohort USING (customer_id) GROUP BY 1, 2 ORDER BY 1, 2

-- Windows
SELECT order_id, row_number() OVER (PARTITION BY customer_id ORDER BY created_at), rank() OVER (ORDER BY quantity DESC), dense_rank() OVER (ORDER BY tier DESC) FROM freight
SELECT * FROM (SELECT city, order_id, amount, row_number() OVER (PARTITION BY city ORDER BY amount DESC, order_id) AS position FROM freight) s WHERE position <= 3
SELECT order_id, sum(amount) OVER (PARTITION BY customer_id ORDER BY created_at), count(*) OVER (PARTITION BY tier) FROM freight
SELECT tier, sum(amount) / sum(sum(amount)) OVER (), round(100 * count(*) / sum(count(*)) OVER (), 2) FROM freight GROUP BY tier
SELECT due_date, avg(sum(amount)) OVER (ORDER BY due_date ROWS BETWEEN 6 PRECEDING AND CURRENT ROW) FROM freight GROUP BY due_date ORDER BY 1
SELECT order_id, sum(amount) OVER (ORDER BY due_date RANGE BETWEEN interval '7 days' PRECEDING AND CURRENT ROW) FROM freight
WITH monthly AS (SELECT date_trunc('month', created_at) AS month, sum(amount) AS revenue FROM freight GROUP BY 1) SELECT month, revenue - lag(revenue) OVER w, round((revenue / lag(revenue) OVER w - 1) * 100, 1), (revenue - lag(revenue, 12) OVER w) / lag(revenue, 12) OVER w FROM monthly WINDOW w AS (ORDER BY month) ORDER BY month
SELECT order_id, created_at - lag(created_at) OVER (PARTITION BY customer_id ORDER BY created_at), lead(amount, 1, 0) OVER (PARTITION BY customer_id ORDER BY created_at) FROM freight
SELECT order_id, first_value(city) OVER w, last_value(amount) OVER w, nth_value(status, 2) OVER w FROM freight WINDOW w AS (PARTITION BY customer_id ORDER BY order_id ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)
SELECT customer_id, ntile(5) OVER (ORDER BY sum(amount)), percent_rank() OVER (ORDER BY count(*)), cume_dist() OVER (ORDER BY max(due_date)) FROM freight GROUP BY 1
SELECT city, avg(amount), rank() OVER (ORDER BY avg(amount) DESC), avg(amount) - lag(avg(amount)) OVER (ORDER BY city) FROM freight GROUP BY city
SELECT order_id, amount - avg(amount) OVER (PARTITION BY tier), amount / max(amount) OVER (PARTITION BY tier) FROM freight
SELECT order_id, count(*) FILTER (WHERE is_express) OVER (ORDER BY order_id), min(rate) OVER (ORDER BY order_id ROWS 3 PRECEDING) FROM freight
SELECT min(due_date), count(*) FROM (SELECT due_date, due_date - (row_number() OVER (ORDER BY due_date))::int AS island FROM (SELECT DISTINCT due_date FROM freight WHERE tier = 'gold') d) s GROUP BY island

-- In the forms that BI tools generate
SELECT DATE_TRUNC('day', created_at) AS created_at, tier AS tier, sum(amount) AS "SUM(amount)" FROM public.freight WHERE created_at >= TO_TIMESTAMP('2024-01-01 00:00:00.000000', 'YYYY-MM-DD HH24:MI:SS.US') AND due_date < TO_DATE('2024-02-01', 'YYYY-MM-DD') GROUP BY DATE_TRUNC('day', created_at), tier ORDER BY "SUM(amount)" DESC LIMIT 10000
SELECT DATE_TRUNC('hour', created_at) + INTERVAL '15 minutes' * FLOOR(EXTRACT(MINUTE FROM created_at) / 15), COUNT(*) FROM freight GROUP BY 1
SELECT CAST("public"."freight"."created_at" AS date) AS "created_at", COUNT(*) AS "count" FROM "public"."freight" WHERE "public"."freight"."created_at" < CAST((NOW() + INTERVAL '-30 day') AS date) GROUP BY CAST("public"."freight"."created_at" AS date) ORDER BY CAST("public"."freight"."created_at" AS date) ASC
SELECT (CAST(DATE_TRUNC('week', ("freight"."created_at" + INTERVAL '1 day')) AS timestamptz) + INTERVAL '-1 day') AS "week", AVG("freight"."amount") AS "avg" FROM "freight" GROUP BY 1
SELECT COALESCE(NULLIF(((CAST(extract(dow from created_at) AS integer) + 1) % 7), 0), 7), CAST(SUM(amount) AS DOUBLE PRECISION) / NULLIF(CAST(COUNT(*) AS DOUBLE PRECISION), 0.0) FROM freight GROUP BY 1
SELECT FLOOR(((amount - 0.0) / 250.0)) * 250.0 + 0.0, FLOOR((weight / 12.5)) * 12.5, COUNT(*) FROM freight GROUP BY 1, 2
SELECT SUBSTRING("note", 1, 1234) AS "substring1", (attributes#>> array['channel']::text[])::text FROM freight WHERE LOWER("city") LIKE '%os%'
SELECT floor(extract(epoch from created_at)/86400)*86400 AS "time", avg(amount) AS "amount" FROM freight WHERE created_at BETWEEN '2024-01-01T00:00:00Z' AND '2024-03-01T12:30:00.5Z' GROUP BY 1 ORDER BY 1
SELECT to_timestamp(floor(extract(epoch FROM created_at) / 21600) * 21600), (extract(epoch FROM max(created_at)) * 1000)::bigint FROM freight GROUP BY 1
SELECT CAST(TRUNC(EXTRACT(YEAR FROM "freight"."due_date")) AS INTEGER) AS "yr:due_date:ok", SUM(1) AS "cnt", SUM(CAST("freight"."quantity" AS BIGINT)) FROM "public"."freight" "freight" GROUP BY 1 HAVING (COUNT(1) > 0)
SELECT DATE_TRUNC('MONTH', CAST("due_date" AS TIMESTAMP)), (CASE WHEN SUM(quantity) = 0 THEN NULL ELSE CAST(SUM(amount) AS DOUBLE PRECISION) / SUM(quantity) END), CAST("tier" AS TEXT) FROM freight GROUP BY 1, 3
SELECT (CAST(DATE_TRUNC('DAY', CAST(created_at AS DATE)) AS DATE) + (-EXTRACT(DOW FROM created_at) * INTERVAL '1 DAY')), COUNT(DISTINCT customer_id) FROM freight GROUP BY 1
SELECT f.city, SUM(f.amount) FROM freight f INNER JOIN (SELECT city, SUM(amount) AS x FROM freight GROUP BY 1 ORDER BY 2 DESC NULLS LAST LIMIT 5) t0 ON (f.city IS NOT DISTINCT FROM t0.city) GROUP BY 1
select "_"."tier", "_"."a0" from (select "rows"."tier" as "tier", sum(cast("rows"."quantity" as decimal)) as "a0" from "public"."freight" "rows" group by "tier") "_" where not "_"."a0" is null limit 1000001
select count(distinct("city")) + max(case when "city" is null then 1 else 0 end) as "a0" from freight where "shipped_at" >= timestamp '2024-01-01 00:00:00' and cast(customer_id as decimal) > cast(3 as decimal)
SELECT (TO_CHAR(DATE_TRUNC('month', (created_at)::timestamptz AT TIME ZONE 'America/Los_Angeles'), 'YYYY-MM')), COALESCE(SUM(amount), 0) FROM freight GROUP BY 1 ORDER BY 1 DESC FETCH NEXT 500 ROWS ONLY
SELECT order_id, amount FROM public.freight WHERE ((amount > 1990::numeric)) AND ((tier = ANY ('{gold,silver}'::text[]))) AND ((note ~~ '%a%'::text)) ORDER BY order_id ASC NULLS LAST
SELECT * FROM freight WHERE 1 = 0
SELECT TRUE AS "_" FROM "public"."freight" WHERE 1 <> 1 LIMIT 0
