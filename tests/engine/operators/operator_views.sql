-- grouped sums
SELECT k, name, count(*) AS c, count(n) AS counted, sum(n) AS s, sum(d) AS sd, avg(d)::REAL AS ad,
    avg(id) AS ai FROM db.t0 GROUP BY k, name;
-- global aggregate
SELECT count(*) AS c, sum(d) AS s, min(name) AS first, max(u) AS last, bool_or(n > 1) AS b FROM db.t0 WHERE k = 1;
-- distinct and filtered aggregates
SELECT n, count(DISTINCT name) AS c, sum(DISTINCT k) AS s, avg(DISTINCT k) AS a, count(DISTINCT n) AS own,
    count(*) FILTER (k > 0) AS positive, max(d) FILTER (raw <> 'x') AS m, count(DISTINCT span) AS spans
FROM db.t0 GROUP BY 1;
-- sums of doubles
SELECT k, sum(f) + 0 AS s, avg(f) + 0 AS a, max(f) + 0 AS m FROM db.t0 GROUP BY ALL;
-- computed keys and HAVING
SELECT k + 1 AS a, a * 2 AS b, upper(lower(name)) AS c, count(*) AS total FROM db.t0 GROUP BY a, lower(name)
HAVING total < 3 AND min(n) < 2;
-- equal keys with several spellings
SELECT count(*) AS c, epoch(normalized_interval(span)) AS seconds FROM db.t0 GROUP BY span, f;
-- aggregate of a join
SELECT b.name, sum(a.d * b.d) AS s FROM db.t0 a LEFT JOIN db.t1 b ON b.k = a.k GROUP BY b.name;
-- aggregate below a join
SELECT a.id, coalesce(s, -1) AS s, c FROM db.t0 a
LEFT JOIN (SELECT k, sum(d) AS s, count(*) AS c FROM db.t1 GROUP BY k) b USING (k);
-- aggregate of an aggregate
SELECT c, count(*) AS groups FROM (SELECT name, count(*) AS c FROM db.t0 GROUP BY name) GROUP BY c;
-- cross join to one row
SELECT id, d - m AS excess FROM db.t0, (SELECT min(d) AS m FROM db.t1) WHERE d >= m;
-- distinct
SELECT DISTINCT k, name, 1 AS one FROM db.t0;
-- constant key
SELECT one, count(*) AS c FROM (SELECT 1 AS one FROM db.t0 WHERE k = 1) GROUP BY ALL;
-- exists
SELECT id, name FROM db.t0 a WHERE EXISTS (SELECT * FROM db.t1 b WHERE b.k = a.k AND b.n = a.n AND d > 0);
-- not exists
SELECT id, name FROM db.t0 a WHERE NOT EXISTS (SELECT 1 FROM db.t1 b WHERE b.name = a.name AND b.n + 1 = a.n);
-- exists with an inequality
SELECT id, EXISTS (FROM db.t1 b WHERE b.k = a.k AND (b.d > a.d OR a.n IS NULL)) AS e FROM db.t0 a WHERE raw <> 'x';
-- uncorrelated exists
SELECT id FROM db.t0 WHERE n = 0 OR EXISTS (FROM db.t1 WHERE n = 1 AND k = 1);
-- in
SELECT id FROM db.t0 WHERE n IN (SELECT DISTINCT k FROM db.t1 WHERE d > 1) AND (k, d) IN (SELECT k, d FROM db.t2);
-- not in with NULLs
SELECT id, n NOT IN (SELECT k FROM db.t1 WHERE d > 1 AND n = 1) AS x FROM db.t0;
-- correlated not in
SELECT id FROM db.t0 a WHERE name NOT IN (SELECT name FROM db.t1 b WHERE b.n = a.n);
-- in a grouped subquery
SELECT id FROM db.t0 WHERE k IN (SELECT k FROM db.t1 GROUP BY k HAVING sum(d) > 1);
-- correlated count
SELECT id, (SELECT count(*) + 1 FROM db.t1 b WHERE b.name = a.name) AS c,
    (SELECT max(d) FROM db.t2 b WHERE b.k = a.k AND b.n <= a.n) AS m FROM db.t0 a;
-- comparison with a global average
SELECT count(*) AS c FROM db.t0 WHERE d > (SELECT avg(d) FROM db.t1);
-- subquery in HAVING
SELECT k, count(*) AS c FROM db.t0 a GROUP BY k HAVING count(*) >= (SELECT count(*) FROM db.t1 b WHERE b.k = a.k);
-- scalar subquery without an aggregate
SELECT id, (SELECT m FROM (SELECT n, min(raw) AS m FROM db.t1 GROUP BY n) b WHERE b.n = a.n) AS x FROM db.t0 a;
-- nested subqueries
SELECT id FROM db.t0 a WHERE EXISTS (
    FROM db.t1 b WHERE b.k = a.k AND b.d >= (SELECT avg(d) FROM db.t2 c WHERE c.n = b.n));
-- right join
SELECT k, a.id, coalesce(b.x, 0) AS x, one FROM (SELECT k, n + 1 AS x, 1 AS one FROM db.t1 WHERE d > 0) b
RIGHT JOIN db.t0 a USING (k);
-- full join
SELECT a.id, b.name, one FROM (SELECT *, 1 AS one FROM db.t0) a FULL JOIN db.t1 b ON a.n = b.n AND a.d < b.d;
-- chain of full joins
FROM (SELECT k, id FROM db.t0) FULL JOIN (SELECT d, k FROM db.t1) USING (k)
FULL JOIN (SELECT k, count(*) AS c FROM db.t2 GROUP BY k) USING (k);
-- union all
SELECT id, name FROM db.t0 UNION ALL SELECT a.d, NULL FROM db.t1 a JOIN db.t2 b USING (n)
UNION ALL SELECT id, name FROM db.t0;
-- union below a join
SELECT a.id, b.name FROM db.t0 a JOIN (SELECT k, name FROM db.t1 UNION SELECT n, name FROM db.t2) b USING (k);
-- count of a union
SELECT count(*) AS c FROM (SELECT id FROM db.t0 UNION ALL SELECT id FROM db.t1);
-- unnest in the select list
SELECT id, upper(unnest(string_split(name, ' '))) AS word FROM db.t0 WHERE n > 0;
-- unnest of structs
SELECT a.id, item.x, i, b.name FROM db.t0 a, unnest([{x: v, y: name} FOR v IN range(n)]) WITH ORDINALITY t(item, i)
JOIN db.t1 b ON b.k = item.x;
-- left join to unnest
SELECT e->>'k' AS k, i, count(*) AS c FROM db.t0
LEFT JOIN unnest(to_json([{k: k}, NULL][:n])::JSON[]) WITH ORDINALITY t(e, i) ON true GROUP BY ALL;
-- first row of each key
SELECT k, d, name FROM db.t0 QUALIFY row_number() OVER (PARTITION BY k ORDER BY d DESC, name NULLS FIRST) = 1;
-- first rows with their numbers
SELECT n, u, number FROM (SELECT *, row_number() OVER (PARTITION BY n ORDER BY u) AS number FROM db.t0)
WHERE number < 3;
-- latest row below a left join
SELECT a.id, b.raw FROM db.t0 a LEFT JOIN (
    SELECT k, raw, row_number() OVER (PARTITION BY k ORDER BY raw DESC) AS r FROM db.t1) b ON a.k = b.k AND r = 1;
-- distinct on
SELECT DISTINCT ON (1, n) lower(name) AS x, n, d FROM db.t0 ORDER BY x, d DESC;
-- largest groups
SELECT name, count(*) AS c FROM db.t0 GROUP BY name QUALIFY row_number() OVER (ORDER BY count(*) DESC, name) <= 2;
-- QUALIFY filters after numbering
SELECT k, n FROM db.t0 QUALIFY n > 0 AND row_number() OVER (ORDER BY n, k) <= 4;
-- distinct on ordered by an output name
SELECT DISTINCT ON (a.k) a.k, b.n FROM db.t0 a LEFT JOIN (FROM db.t0 WHERE n % 2 = 0) b USING (n)
ORDER BY a.k, n NULLS FIRST;
-- lambda parameter that shadows a key
SELECT k, list_transform([5, 6], lambda k: k + n + count(*)) AS sums FROM db.t0 GROUP BY k, n;
-- not in a union all
SELECT id, n NOT IN (SELECT k FROM db.t1 WHERE n = 1 UNION ALL SELECT d FROM db.t2 WHERE n = 1) AS x FROM db.t0;
-- merged name in a subquery
SELECT k FROM (SELECT k FROM db.t0) a JOIN (SELECT k FROM db.t1) b USING (k)
WHERE 0 < (SELECT avg(z) FROM (SELECT n AS z FROM db.t2) WHERE z = k);
-- subquery as a group key
SELECT EXISTS (FROM db.t1 b WHERE b.n = a.n) AS e, count_if(k > 0) AS c, max_by(d, -d) AS m FROM db.t0 a GROUP BY 1;
-- limit in a correlated subquery
SELECT id, (SELECT n FROM db.t1 b WHERE b.k = a.k ORDER BY n DESC LIMIT 1 OFFSET 1) FROM db.t0 a;
-- limit of groups
SELECT k, any_value(k) AS v, count(*) AS n FROM db.t0 GROUP BY ALL ORDER BY n DESC, 1 LIMIT 2;
-- equal sort keys with several spellings
SELECT k, n FROM db.t0 QUALIFY row_number() OVER (PARTITION BY k ORDER BY span, f DESC, n) <= 2;
-- join on the value of a single row
SELECT a.id, b.n FROM db.t0 a JOIN (SELECT n, (SELECT count(*) % 2 FROM db.t1) AS c FROM db.t0) b ON b.c = a.k;
-- repeated alias in ORDER BY
FROM (SELECT k AS z, -k AS z FROM db.t0 ORDER BY z LIMIT 1);
-- cast that a subquery protects
SELECT id FROM db.t0 WHERE raw IN (SELECT raw FROM db.t1 WHERE raw <> 'x') AND /* fallible */ CAST(raw AS INT) > 0;
