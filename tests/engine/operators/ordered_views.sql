-- ranks
SELECT k, d, rank() OVER w AS r, dense_rank() OVER w AS dr, percent_rank() OVER w AS p, cume_dist() OVER w AS c
FROM db.t0 WINDOW w AS (PARTITION BY k ORDER BY d DESC);
-- row numbers without a limit
SELECT k, n, row_number() OVER (PARTITION BY k ORDER BY n NULLS FIRST) AS r FROM db.t0;
-- tiles and numbers
SELECT n, name, ntile(3) OVER w AS t, row_number() OVER w AS r FROM db.t0 WINDOW w AS (ORDER BY name, n);
-- neighbors
SELECT k, d, n, lag(n) OVER w AS a, lead(d, 2, -1) OVER w AS b, lag(n IGNORE NULLS) OVER w AS c, lead(n, -2) OVER w AS e
FROM db.t0 WINDOW w AS (PARTITION BY k ORDER BY d, n DESC);
-- running totals with peers
SELECT k, n, sum(d) OVER w AS s, count(*) OVER w AS c, count(name) FILTER (id > 0) OVER w AS f, min(u) OVER w AS m,
    max(name) OVER w AS x, avg(id) OVER w AS a FROM db.t0 WINDOW w AS (PARTITION BY k ORDER BY n);
-- running total of doubles by rows
SELECT n, f + 0 AS f, sum(f) OVER (ORDER BY n, f ROWS UNBOUNDED PRECEDING) + 0 AS s FROM db.t0;
-- moving frames
SELECT k, n, sum(n) OVER (w ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING) AS a, max(n) OVER (w ROWS BETWEEN 3 PRECEDING AND 1 PRECEDING) AS b,
    count(DISTINCT n) OVER (w ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) AS c FROM db.t0 WINDOW w AS (PARTITION BY k ORDER BY n);
-- range frames
SELECT n, sum(d) OVER (ORDER BY n DESC RANGE BETWEEN 1 PRECEDING AND 2 FOLLOWING) AS a,
    count(*) OVER (ORDER BY n GROUPS BETWEEN 1 PRECEDING AND CURRENT ROW EXCLUDE TIES) AS b,
    sum(k) OVER (ORDER BY DATE '2024-01-30' + n RANGE INTERVAL 1 DAY PRECEDING) AS c FROM db.t0;
-- first and last values
SELECT k, n, name, first_value(name) OVER w AS a, last_value(name) OVER w AS b, nth_value(name, 2) OVER w AS c,
    last_value(name IGNORE NULLS) OVER (w ROWS UNBOUNDED PRECEDING) AS e FROM db.t0 WINDOW w AS (PARTITION BY k ORDER BY n, name);
-- share of the total over groups
SELECT k, n, sum(d) / sum(sum(d)) OVER (PARTITION BY k) AS share, rank() OVER (ORDER BY count(*) DESC) AS r FROM db.t0 GROUP BY 1, 2;
-- ordered aggregates over frames
SELECT k, name, string_agg(name, '|') OVER w AS s, list(name) OVER w AS l, median(n) OVER (PARTITION BY k) AS m
FROM db.t0 WINDOW w AS (PARTITION BY k ORDER BY name);
-- rank in QUALIFY
SELECT id, name FROM db.t0 QUALIFY dense_rank() OVER (PARTITION BY name ORDER BY span) <= 2;
-- window in a correlated subquery
SELECT a.id FROM db.t0 a WHERE a.n IN (SELECT rank() OVER (ORDER BY b.d) FROM db.t1 b WHERE b.k = a.k);
-- as-of join
SELECT a.id, a.n, b.n AS matched FROM db.t0 a ASOF LEFT JOIN db.t1 b ON a.k = b.k AND a.n >= b.n;
-- strict forward as-of join to groups
SELECT a.id, b.d, b.total FROM db.t0 a ASOF JOIN (SELECT name, d, count(*) AS total FROM db.t1 GROUP BY ALL) b
ON b.name = a.name AND b.d > a.n;
-- as-of join with USING and no key
SELECT a.id, n, b.n AS matched FROM db.t0 a ASOF JOIN db.t1 b USING (n);
-- latest rate subquery
SELECT a.id, (SELECT b.d FROM db.t1 b WHERE b.k = a.k AND b.n <= a.n ORDER BY b.n DESC, b.d LIMIT 1) AS rate,
    (SELECT min(b.id) FROM db.t2 b WHERE b.name = a.name AND b.id > a.n) AS following FROM db.t0 a;
-- running total subquery
SELECT a.id, (SELECT sum(b.d) + count(*) FROM db.t0 b WHERE b.k = a.k AND (b.n < a.n OR (b.n = a.n AND b.d <= a.d))) AS total,
    (SELECT count(b.name) FROM db.t1 b WHERE b.f > a.f) AS larger FROM db.t0 a;
-- later row exists
SELECT a.id, a.n FROM db.t0 a WHERE NOT EXISTS (FROM db.t1 b WHERE b.k = a.k AND b.n > a.n AND b.name <> 'a');
-- ordered aggregates
SELECT k, string_agg(name, ' > ' ORDER BY n, name) AS s, array_agg(u ORDER BY d DESC, u) FILTER (n > 0) AS a,
    list(DISTINCT n ORDER BY n DESC) AS l, first(d ORDER BY name, d) AS f, count(*) AS c FROM db.t0 GROUP BY k;
-- percentiles
SELECT name, percentile_cont(0.3) WITHIN GROUP (ORDER BY n) AS p, median(d) AS m, quantile_disc(raw, [0.1, 0.9]) AS q,
    bit_or(n) AS b FROM db.t0 GROUP BY 1;
-- global ordered aggregate
SELECT string_agg(DISTINCT raw, ',' ORDER BY raw) AS s, regr_count(n, k) AS c FROM db.t0 WHERE k = 1;
-- moments
SELECT k, round(stddev(d), 9) AS s, round(var_pop(n), 9) AS v, round(covar_samp(n, d), 9) + 0 AS c,
    round(corr(n, d), 9)::VARCHAR.replace('-nan', 'nan').replace('-0.0', '0.0') AS r FROM db.t0 GROUP BY k;
-- rollup
SELECT k, name, grouping(k, name) AS g, sum(d) AS s, max(n) AS m, median(n) AS h FROM db.t0 GROUP BY ROLLUP (k, name);
-- cube with HAVING
SELECT f + 0 AS x, n + 1 AS y, count(DISTINCT raw) AS c FROM db.t0 GROUP BY CUBE (f, n + 1) HAVING grouping(f) = 1 OR count(*) > 1;
-- except and intersect
SELECT k, name FROM db.t0 EXCEPT SELECT n, name FROM db.t1 INTERSECT SELECT id, name FROM db.t2;
-- except all and intersect all
(SELECT k FROM db.t0 EXCEPT ALL SELECT n FROM db.t1) UNION ALL (SELECT n FROM db.t1 INTERSECT ALL SELECT n FROM db.t2);
-- values
SELECT a.id, v.label FROM db.t0 a LEFT JOIN (VALUES (0, 'zero'), (1, 'one'), (1, NULL)) v(k, label) USING (k);
-- calendar
SELECT g.i, count(a.id) AS c FROM generate_series(0, 6) g(i) LEFT JOIN db.t0 a ON a.n = g.i GROUP BY 1 ORDER BY 1;
-- series of each row
SELECT a.id, i FROM db.t0 a, generate_series(1, a.n) g(i) UNION ALL SELECT 7, 8;
-- bands
SELECT a.id, v.label FROM db.t0 a LEFT JOIN (VALUES (0, 1, 'low'), (1, 3, 'high')) v(lo, hi, label) ON a.n >= lo AND a.n < hi
CROSS JOIN range(2);
-- lateral first row
SELECT a.id, l.* FROM db.t0 a LEFT JOIN LATERAL (SELECT b.d, a.n, b.n + 1 FROM db.t1 b WHERE b.k = a.k ORDER BY b.d DESC, b.n LIMIT 1) l ON true;
-- lateral aggregates
SELECT a.id, c, s, t FROM db.t0 a, LATERAL (SELECT count(*) AS c, sum(d) AS s FROM db.t1 b WHERE b.k = a.k) l
LEFT JOIN LATERAL (SELECT count(*) AS t FROM db.t2 b WHERE b.k = a.k AND b.n < a.n) m ON true;
-- lateral with a domain
SELECT a.id, l.d, x FROM db.t0 a JOIN LATERAL (SELECT b.d FROM db.t1 b WHERE b.k = a.k AND b.n <> a.n ORDER BY b.d LIMIT 2) l ON l.d > 0,
LATERAL (SELECT a.n * 2 AS x);
-- rollup of a computed column
SELECT m, k, k + 1 AS next, count(*) AS c FROM (SELECT k, k + 1 AS m FROM db.t0) GROUP BY ROLLUP (k, m);
