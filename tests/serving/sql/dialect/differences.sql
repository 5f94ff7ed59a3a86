-- Queries to which DuckDB gives another meaning than PostgreSQL, one a line. None may be refused.

-- Overloads
SELECT id, id / 4, -id / 4, i8 / 2, i2 % 3, 2 ^ i4::float8 / 2 FROM typed WHERE i4 < 100
SELECT count(*) FROM freight WHERE order_id / 1000 = 1
SELECT sum(i4) / 2, sum(i8) / 2, avg(i4), avg(f4), sum(f4), count(*) / 5 FROM typed
SELECT d - date '2000-01-01', d + 1, tz - ts, date_trunc('month', d) FROM typed
SELECT id / 0 FROM typed
SELECT n2 / 0 FROM typed
SELECT f8 / 0 FROM typed
SELECT f8 * 1e308 FROM typed
SELECT max(f8 * 1e302 * id) FROM typed
SELECT i2 * i2 * i2 FROM typed
SELECT i1 * i1, i2 * 30000, u4 - 5, u8 - 8 FROM typed

-- Decimals through doubles
SELECT round(n2 / 2, 2), round(n2 * 1.00 / 80, 2), n2 / 3, n9 / 7, 1 / n4, n4 / 3000000000 FROM typed
SELECT sum(round(amount / 8, 2)), sum(amount / 3), avg(amount), avg(amount) * avg(rate) FROM freight
SELECT round(f8), f8::int, n2::int, (f8 + 1.005)::numeric(12,2), n9::float8::text FROM typed

-- Common types
SELECT coalesce(n4::numeric(38,3), id::numeric(38,1)), CASE WHEN b THEN n9 ELSE 0 END, greatest(n4, i4) FROM typed
SELECT n4 FROM typed UNION ALL SELECT i8 FROM typed UNION ALL SELECT n9 FROM typed

-- Untyped literals
SELECT n2::numeric(12,1) = '0.54', n0 = '2.4', n2 IN ('0.504', '3'), d = '2024-02-29 12:00' FROM typed
SELECT (id || '.6')::int FROM typed
SELECT count(*) FROM typed WHERE i4 = '2.6'
SELECT (' ' || id || ' ')::int, ('0x' || id)::int, (id || 'e-2')::numeric, ('Jan 8 20' || id + 10)::date, (CASE WHEN b THEN 'yes' ELSE 'off' END)::bool FROM typed
SELECT d::text::date, ts::text::timestamp, tz::text::timestamptz, u::text::uuid, f8::text::float8, b::text::bool, iv::text::interval FROM typed

-- Type modifiers
SELECT t::varchar(1), t::char(3), t::char(3) || '|', ts::timestamp(0), tm::time(1), iv::interval day FROM typed
SELECT n2::numeric(4,2) FROM typed

-- Defaults of clauses
SELECT i4 FROM typed ORDER BY i4 DESC
SELECT id, rank() OVER (ORDER BY t DESC) FROM typed
SELECT array_agg(i4 ORDER BY i4 DESC), array_agg(DISTINCT t2) FROM typed

-- Pattern languages
SELECT t, t LIKE '%\_%', t LIKE '\\', t SIMILAR TO 'a%', t ~ 'b', t ~* '^A', t2 ~ 'x.y', t ILIKE 'åé' FROM typed
SELECT regexp_replace(t, 'a|ab', 'x'), regexp_replace(t, 'a*', 'x', 'g'), substring(t FROM 'z'), regexp_matches(t, '(a)(b)?') FROM typed

-- The same name for another function
SELECT format('%s', id), extract(second FROM tm), date_part('second', ts), upper(t), substr(t, -1, 3), log(n2), trim(t2) FROM typed WHERE n2 > 0
SELECT concat(b), f8::text, iv::text, ia::text, bin::text, j ->> 'a', j -> 'b', length(bin), array_length(ia, 1) FROM typed
SELECT date_trunc('century', ts), extract(epoch FROM iv), age(ts, d), date_trunc('hour', tz), tz + iv FROM typed
SELECT mode() WITHIN GROUP (ORDER BY id), percentile_disc(0.07) WITHIN GROUP (ORDER BY id) FROM (SELECT 100 - order_id AS id FROM freight WHERE order_id < 100) s

-- Set-returning functions
SELECT id, generate_series(4, id) FROM typed WHERE id < 7
SELECT id, unnest(ia), unnest(ta) FROM typed

-- Names of time zones
SELECT tz AT TIME ZONE 'UTC+1', tz AT TIME ZONE '+05:30', tz AT TIME ZONE 'CET', ts AT TIME ZONE 'EST', ts AT TIME ZONE interval '2 hours' FROM typed

-- Calls that PostgreSQL evaluates
SELECT initcap(t), quote_literal(t2), to_hex(i4), to_char(n2, '999G990D00'), sqrt(abs(n9)), encode(bin, 'base64'), to_json(ta), j::jsonb, num_nulls(t, i4) FROM typed
SELECT row_to_json(s), to_jsonb(s) - 'id' FROM (SELECT id, t, n2, tz, ia, b FROM typed) s
SELECT b, json_agg(t ORDER BY id DESC) FILTER (WHERE i4 > 0), jsonb_agg(DISTINCT i4), string_agg(t, t2 ORDER BY id), rank(3) WITHIN GROUP (ORDER BY i4) FROM typed GROUP BY b
SELECT id, json_agg(i4) OVER (ORDER BY id ROWS 2 PRECEDING) FROM typed
SELECT json_agg(t), regr_r2(f8, id) FROM typed WHERE id < 0
SELECT CASE WHEN t ~ '^\d+$' THEN to_number(t, '99') / t::int END FROM typed
SELECT pg_typeof(n2 / 2), pg_typeof(i1)::text, format('%s', id, generate_series(1, 2)) FROM typed
SELECT to_date(t, 'YYYY') FROM typed
