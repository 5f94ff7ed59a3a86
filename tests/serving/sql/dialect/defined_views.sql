-- Views that must be accepted, beyond the queries of the other files.
SELECT at.order_id, c.name FROM "public"."freight" at JOIN (public.customers c JOIN customers r ON r.customer_id = c.referrer_id) ON c.customer_id = at.customer_id
WITH freight AS (SELECT * FROM freight WHERE tier IS DISTINCT FROM 'gold'), typed(k, v) AS MATERIALIZED (SELECT extract(year FROM due_date), amount / quantity FROM freight) SELECT k, sum(v), avg(v), max(v) FROM typed GROUP BY k
SELECT order_id, attributes #>> '{box,size}' AS size, md5(note)::uuid AS key, amount::real / 3 AS third FROM freight WHERE quantity BETWEEN SYMMETRIC 4 AND 2
SELECT name, (SELECT max(created_at) FROM freight f WHERE f.customer_id = c.customer_id) FROM customers c
SELECT order_id FROM freight f WHERE amount > 1.9 * (SELECT avg(amount) FROM freight WHERE customer_id = f.customer_id)
SELECT name FROM customers c WHERE EXISTS (SELECT FROM freight f WHERE f.customer_id = c.customer_id GROUP BY city HAVING count(*) > 5)
SELECT name, s.* FROM customers c LEFT JOIN LATERAL (SELECT count(*), sum(amount) / 3 AS third FROM freight f WHERE f.customer_id = c.customer_id) s ON true
SELECT name, s.order_id FROM customers c LEFT JOIN LATERAL (SELECT order_id FROM freight f WHERE f.customer_id = c.customer_id ORDER BY tier DESC, order_id LIMIT 1) s ON true
SELECT DISTINCT ON (customer_id) customer_id, order_id, tier FROM freight ORDER BY customer_id, tier DESC, order_id
SELECT * FROM (SELECT order_id, row_number() OVER (PARTITION BY city ORDER BY rate DESC, order_id) AS number FROM freight) s WHERE number = 1
SELECT tier, count(amount / rate), max(amount / quantity) FROM freight GROUP BY tier
SELECT tag, sum(amount) FROM freight, unnest(tags) tag GROUP BY tag
SELECT order_id, tag, ordinal FROM freight LEFT JOIN LATERAL unnest(tags) WITH ORDINALITY AS u(tag, ordinal) ON true WHERE order_id < 10
SELECT d::date, count(f.order_id) FROM generate_series(date '2023-10-31', current_date, interval '1 month') d LEFT JOIN freight f ON f.created_at::date = d::date GROUP BY 1
SELECT order_id, created_at + quantity * interval '1 day 1 hour' AS due_at, coalesce(rate, 0) AS rate, city::char(8) AS code FROM freight WHERE order_id < 50
SELECT count(*) FROM freight WHERE created_at < now() - interval '30 days' AND due_date >= date_trunc('month', current_date) - interval '3 months'
SELECT current_date - due_date > 30 AS is_late, now() - created_at <= interval '1 month' AS is_recent, count(*) FROM freight GROUP BY 1, 2
SELECT order_id, age(now(), created_at) AS a, age(due_date, created_at - order_id * interval '7 hours') AS b, age(shipped_at - order_id * interval '1 day 5 hours', timestamp '2020-03-31 12:00') AS c FROM freight
