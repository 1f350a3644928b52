WITH c AS (SELECT id, date_trunc('month', signup) AS cohort FROM users) SELECT to_char(cohort, 'YYYY-MM'), (extract(year FROM age(date_trunc('month', at), cohort)) * 12 + extract(month FROM age(date_trunc('month', at), cohort)))::int AS n, count(DISTINCT user_id), round(100.0 * count(DISTINCT user_id) / max(count(DISTINCT user_id)) OVER (PARTITION BY cohort), 1) FROM c JOIN orders o ON o.user_id = c.id GROUP BY cohort, 2
SELECT d::date, count(o.id), coalesce(sum(amount), 0) FROM generate_series('2026-02-01'::date, '2026-03-01', '1 day') d LEFT JOIN orders o ON o.at::date = d::date GROUP BY 1 ORDER BY 1
SELECT user_id, sum(new) OVER (PARTITION BY user_id ORDER BY at) FROM (SELECT *, (at - lag(at) OVER w > interval '30 days' OR lag(at) OVER w IS NULL)::int AS new FROM orders WINDOW w AS (PARTITION BY user_id ORDER BY at)) s
SELECT id, avg(amount) OVER (ORDER BY at RANGE BETWEEN '7 days' PRECEDING AND CURRENT ROW) FROM orders
SELECT id, sum(amount) OVER (ORDER BY at::date RANGE interval '6 days' PRECEDING), stddev(amount) OVER (ORDER BY id ROWS 5 PRECEDING), ntile(4) OVER (ORDER BY amount, id), amount / sum(amount) OVER () FROM orders
SELECT u.id, o.* FROM users u LEFT JOIN LATERAL (SELECT id, amount FROM orders WHERE user_id = u.id ORDER BY at DESC LIMIT 2) o ON true
WITH RECURSIVE t AS (SELECT id, 1 AS depth, ARRAY[id] AS path FROM users WHERE manager IS NULL UNION ALL SELECT u.id, depth + 1, path || u.id FROM users u JOIN t ON u.manager = t.id WHERE NOT u.id = ANY (path)) SELECT * FROM t ORDER BY path
WITH RECURSIVE d AS (SELECT date '2026-01-01' AS day UNION ALL SELECT day + 1 FROM d WHERE day < '2026-03-01') SELECT count(*) FROM d
WITH RECURSIVE t AS (SELECT id FROM users WHERE id = 1 UNION ALL SELECT u.id FROM users u JOIN t ON u.manager = t.id) SELECT count(*) FROM orders WHERE user_id IN (SELECT id FROM t)
SELECT count(*) FROM orders WHERE user_id IN (WITH RECURSIVE t AS (SELECT id FROM users WHERE id = 1 UNION ALL SELECT u.id FROM users u JOIN t ON u.manager = t.id) SELECT id FROM t)
SELECT * FROM (WITH RECURSIVE t AS (SELECT id FROM users WHERE id = 1 UNION ALL SELECT u.id FROM users u JOIN t ON u.manager = t.id) SELECT id FROM t) s
SELECT status, percentile_cont(ARRAY[0.25, 0.5]) WITHIN GROUP (ORDER BY amount), percentile_disc(0.9) WITHIN GROUP (ORDER BY at), mode() WITHIN GROUP (ORDER BY user_id), string_agg(DISTINCT user_id::text, ', ' ORDER BY user_id::text) FROM orders GROUP BY 1
SELECT coalesce(country, 'all'), grouping(country), count(*) FROM users GROUP BY ROLLUP (country)
SELECT country, count(*) FROM users WHERE country IN ('US', 'DE ') GROUP BY 1
SELECT country FROM users WHERE country = 'US'
SELECT country FROM users WHERE country > 'US'
SELECT country, concat(country, '|'), country || '|', length(country), to_json(country), upper(country), format('%s|', country), nullif(country, 'US'), greatest(country, 'E'), country::varchar, country::name, lag(country, 1, 'x') OVER (ORDER BY id), ARRAY[country, 'x'], quote_literal(country), country LIKE 'US', country ~ 'S$' FROM users
SELECT country FROM users UNION SELECT 'USA '::char(5)
SELECT u.id, k, v FROM users u, jsonb_each_text(profile) AS e (k, v)
SELECT t, count(*) FROM users, jsonb_array_elements_text(profile -> 'tags') t WHERE profile @> '{"plan": "pro"}' AND (profile ->> 'seats')::int > 1 GROUP BY 1
SELECT json_agg(u ORDER BY id) FROM (SELECT id, email FROM users WHERE id < 4) u
SELECT json_agg(items ORDER BY id) FROM orders WHERE id < 4
SELECT u.id, jsonb_agg(o ORDER BY o.id) FILTER (WHERE o.id IS NOT NULL) FROM users u LEFT JOIN orders o ON o.user_id = u.id GROUP BY 1
SELECT u.id, count(o), count(o.*) FROM users u LEFT JOIN orders o ON o.user_id = u.id GROUP BY 1
SELECT u.id FROM users u LEFT JOIN orders o ON o.user_id = u.id WHERE o IS NULL
SELECT count(u.*) FROM users u
SELECT json_build_object('user', u, 'n', 1) FROM (SELECT id FROM users) u
SELECT to_jsonb(u) - 'profile' FROM users u
SELECT row_to_json(row(1, 'a'))
SELECT md5(u::text) FROM users u
SELECT * FROM jsonb_to_recordset('[{"a": 1, "b": "x"}, {"a": 2, "c": [1]}]') AS t (a int, b text, c jsonb)
SELECT r.* FROM users, jsonb_to_record(profile) AS r (plan text, seats int, tags text[])
SELECT jsonb_path_query(profile, '$.tags[*]') FROM users
SELECT id FROM users WHERE profile @? '$.seats ? (@ > 2)'
SELECT (jsonb_each(profile)).* FROM users
SELECT (u).* FROM users u
SELECT id FROM orders WHERE (at, at + interval '1 day') OVERLAPS (date '2026-03-01', date '2026-03-05')
SELECT item, n FROM orders, unnest(items) WITH ORDINALITY AS t (item, n) WHERE id < 5
SELECT user_id, (array_agg(status ORDER BY at DESC))[1], array_agg(DISTINCT status) FROM orders GROUP BY 1
SELECT width_bucket(amount, ARRAY[10, 50, 100]), count(*) FROM orders GROUP BY 1
SELECT DISTINCT ON (user_id) user_id, at AT TIME ZONE 'America/Los_Angeles' FROM orders ORDER BY user_id, at DESC
SELECT date_trunc('week', at AT TIME ZONE 'Europe/Berlin')::date, date_trunc('day', at, 'Asia/Kolkata'), date_bin('15 minutes', at, '2026-01-01'), to_timestamp(floor(extract(epoch FROM at) / 900) * 900), to_char(at, 'IYYY-"W"IW Dy FMDDth Mon HH12:MI am TZ') FROM orders
SELECT corr(amount, id), regr_slope(amount, extract(epoch FROM at)), avg(at - timestamptz '2026-01-01'), justify_interval(max(at) - min(at)), bool_and(amount > 0) FROM orders
SELECT status AS value, id AS key, at AS date, 1 AS rank, 2 AS user, amount AS order FROM orders
SELECT id, v.* FROM orders CROSS JOIN LATERAL (VALUES ('amount', amount), ('user', user_id)) v (k, x)
SELECT id FROM users WHERE email ILIKE ANY (ARRAY['%mail%', '%.uk']) AND email NOT SIMILAR TO '%(1|2)@%'
SELECT id, first_value(amount) OVER (PARTITION BY g ORDER BY id) FROM (SELECT id, nullif(amount, 9.25) amount, count(nullif(amount, 9.25)) OVER (ORDER BY id) g FROM orders) s
SELECT id, sum(1) OVER (ORDER BY b RANGE BETWEEN 5 PRECEDING AND 5 FOLLOWING) FROM (VALUES (1, 9223372036854775807), (2, 9223372036854775805)) t (id, b)
SELECT id FROM users u WHERE EXISTS (SELECT FROM orders WHERE user_id = u.id HAVING sum(amount) > 500)
SELECT id, (SELECT string_agg(x::text, ',' ORDER BY x) FROM unnest(items) x), ARRAY(SELECT DISTINCT unnest(items) ORDER BY 1), ARRAY(SELECT unnest(items) EXCEPT SELECT 1 ORDER BY 1) FROM orders
SELECT id, (SELECT jsonb_agg(x) FROM jsonb_array_elements(profile -> 'tags') x) FROM users
SELECT array_agg(id) FROM (SELECT id FROM (SELECT id FROM orders ORDER BY amount DESC, id) s LIMIT 3) t
SELECT id FROM users u WHERE EXISTS (WITH RECURSIVE t AS (SELECT 1 m UNION ALL SELECT id FROM users JOIN t ON manager = m) SELECT FROM t WHERE m = u.id)
SELECT id, (WITH RECURSIVE t AS (SELECT 1 m UNION ALL SELECT id FROM users JOIN t ON manager = m) SELECT count(*) FROM t WHERE m < u.id) FROM users u
WITH RECURSIVE t AS (SELECT 1 m UNION ALL SELECT id FROM users JOIN t ON manager = m) SELECT id, (SELECT count(*) FROM t WHERE m < u.id) FROM users u
SELECT count(DISTINCT u), count(DISTINCT o.*) FROM (SELECT manager FROM users) u LEFT JOIN (SELECT user_id, status FROM orders) o ON user_id = manager
SELECT count(DISTINCT r) FROM users, LATERAL (SELECT id r FROM orders WHERE users.country IS NOT NULL OR true ORDER BY id LIMIT 1) t
SELECT x, (SELECT x::text), (SELECT count(*) || x::text FROM users WHERE id > x) FROM (VALUES (1.0), (1.00), (1)) t (x)
SELECT x::text FROM (VALUES (1.0), (1.00)) t (x) WHERE x = 1
SELECT x, y FROM (VALUES (1.0)) t (x) JOIN (VALUES (1.00)) u (y) ON x = y WHERE x::text = '1.0'
SELECT 1.0 + id, 1.00 + id, 0.0::float8 * id, -0.0::float8 * id FROM users WHERE id = 1
SELECT sum(amount) FILTER (WHERE status = 'paid') / nullif(count(*) FILTER (WHERE status = 'none'), 0), avg(amount::float8)::numeric(6,1), sum(user_id) / count(*), round(avg(user_id)) FROM orders
SELECT sum(100 / (id % 2)) FILTER (WHERE id % 2 > 0) FROM orders
SELECT sum(100 / (id % 2)) FILTER (WHERE id % 2 > 0) OVER () FROM orders
SELECT avg(x::int) FILTER (WHERE x ~ '^\d+$') FROM unnest(ARRAY['1', 'a']) x
SELECT id, lag(amount, 1, 0) OVER (ORDER BY id), amount - lag(amount) OVER (ORDER BY id) FROM orders ORDER BY 1 DESC NULLS LAST OFFSET 3 ROWS FETCH NEXT 5 ROWS ONLY
SELECT status, count(*), rank() OVER (ORDER BY count(*) DESC), sum(count(*)) OVER (), grouping(status, user_id % 2) FROM orders GROUP BY GROUPING SETS ((status), (user_id % 2), ())
SELECT date_trunc('month', at) m, count(*) FROM orders GROUP BY m HAVING count(*) > 1 ORDER BY m DESC, 2
SELECT u.*, count(*) FROM users u JOIN orders o ON o.user_id = u.id GROUP BY u.id
SELECT user_id FROM orders GROUP BY user_id ORDER BY max(at) - min(at) DESC, user_id LIMIT 5
SELECT a.id, b.id FROM orders a JOIN orders b ON b.at BETWEEN a.at AND a.at + '2 days' AND a.id <> b.id AND a.items && b.items WHERE a.id < 20
SELECT jsonb_object_agg(status, n), json_object_agg(status, n ORDER BY status) FROM (SELECT status, count(*) n FROM orders GROUP BY 1) t
SELECT split_part(email, '@', 2), substring(email FROM '@(.*)$'), (regexp_matches(email, '(\d+)'))[1]::int, regexp_replace(lower(email), '^(.).*(@.*)$', '\1***\2') FROM users
SELECT w, count(*) FROM users, regexp_split_to_table(lower(email), '\W+') w GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5
SELECT floor(amount / 10) * 10 AS b, repeat('#', count(*)::int / 4) FROM orders GROUP BY 1 ORDER BY 1
SELECT id, exp(sum(ln(1 + amount / 1000)) OVER (ORDER BY id)) - 1 FROM orders WHERE id < 10
SELECT extract(isodow FROM at) IN (6, 7), at::time BETWEEN '09:00' AND '17:00', count(*), percentile_cont(0.5) WITHIN GROUP (ORDER BY at - date_trunc('day', at)) FROM orders GROUP BY 1, 2
SELECT id, (SELECT count(*) FROM generate_series(signup::date, date '2026-06-01', '1 day') d WHERE extract(isodow FROM d) < 6) FROM users
SELECT count(*) OVER (PARTITION BY country), array_agg(id) OVER (ORDER BY id ROWS 2 PRECEDING), string_agg(email, ',') OVER (ORDER BY id ROWS 1 PRECEDING), bool_or(id = 3) OVER (ORDER BY id) FROM users
SELECT * FROM (VALUES (1, 'a'), (2, NULL)) v (a, b) WHERE (a, b) NOT IN (SELECT 2, 'x')
SELECT id FROM users WHERE id = ANY ((SELECT array_agg(user_id) FROM orders)::int[])
SELECT id FROM users WHERE id = ANY (VALUES (1), (2))
SELECT id FROM users WHERE (id, manager) = ANY (SELECT user_id, id FROM orders)
SELECT greatest(at, signup), least(amount, 10), at::date - signup::date, (at - signup) / 2, at > signup + 30 * interval '1 day' FROM orders JOIN users ON users.id = user_id
SELECT (max(ARRAY[amount, id]))[2] FROM orders
SELECT count(DISTINCT (user_id, at::date)), count(DISTINCT (user_id, amount)) FROM orders
SELECT profile['address']['city'], profile #>> '{tags,0}', profile ? 'plan', jsonb_set(profile, '{seats}', to_jsonb(id)) - 'tags' FROM users
WITH RECURSIVE s (rest, word, n) AS (SELECT email || '.', NULL::text, 0 FROM users UNION ALL SELECT substr(rest, strpos(rest, '.') + 1), split_part(rest, '.', 1), n + 1 FROM s WHERE rest <> '') SELECT * FROM s
WITH RECURSIVE f (n, a, b) AS (VALUES (1, 0::numeric, 1::numeric) UNION ALL SELECT n + 1, b, a + b FROM f WHERE n < 300) SELECT a FROM f ORDER BY n DESC LIMIT 1
WITH RECURSIVE c (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM c WHERE n < 1000) SELECT count(*) FROM c a JOIN c b USING (n) WHERE n > 500
WITH RECURSIVE c (n, k) AS (SELECT 1, 2 UNION ALL SELECT n + 1, k FROM c WHERE n < 1000) SELECT n FROM c LIMIT 3
SELECT id, (WITH RECURSIVE c (n) AS (SELECT id UNION ALL SELECT n / 2 FROM c WHERE n > 0) SELECT count(*) FROM c) FROM users
SELECT * FROM recursion('{}', 1)
SELECT * FROM jsonb_path_query('[1,2]', '$[*]')
SELECT 0x1F, 0b101, 0o17, 0xFFFF_FFFF, -0x10
SELECT i, sum(x) OVER (), count(*) OVER (PARTITION BY k), rank() OVER w, dense_rank() OVER w, cume_dist() OVER w, percent_rank() OVER w, sum(x) OVER w FROM wide WINDOW w AS (PARTITION BY p ORDER BY k DESC)
SELECT i, sum(x) OVER (ORDER BY i ROWS BETWEEN 5000 PRECEDING AND 700 FOLLOWING), avg(x) OVER (ORDER BY i ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING), lag(x, k) OVER (ORDER BY i), ntile(7) OVER (ORDER BY i), nth_value(x, 300) OVER (ORDER BY i ROWS 400 PRECEDING) FROM wide
SELECT i, sum(x) FILTER (WHERE p > 0) OVER (ORDER BY k RANGE BETWEEN 3 PRECEDING AND 20 FOLLOWING EXCLUDE TIES), count(*) OVER (PARTITION BY p ORDER BY k GROUPS BETWEEN 9 PRECEDING AND 2 PRECEDING), count(x) OVER (ORDER BY d RANGE BETWEEN '1 month' PRECEDING AND '1 month' FOLLOWING), last_value(k) OVER (ORDER BY k NULLS FIRST RANGE BETWEEN 1 FOLLOWING AND 3 FOLLOWING) FROM wide
SELECT t, count(*) OVER (ORDER BY t RANGE BETWEEN '1 month' PRECEDING AND '1 month' FOLLOWING) FROM generate_series(timestamp '2026-01-25', '2026-04-02', '5 hours') t
SELECT count(*), (SELECT count(*) FROM users TABLESAMPLE SYSTEM (0)) FROM orders TABLESAMPLE BERNOULLI (100)
SELECT 1 FROM orders TABLESAMPLE BERNOULLI (101)
SELECT count(r) FROM (SELECT CASE floor(random() * 2) WHEN 0 THEN 'a' WHEN 1 THEN status END AS r FROM orders) t
SELECT jsonb_path_query_array(profile, '$.tags[*] ? (@ != "u")'), jsonb_path_query_first(profile, '$.*.city'), profile @? '$ ? (@.seats >= 2 && !(@.plan == "pro") || exists(@.none))' FROM users
SELECT sum(random()) = sum(random()), min(random()) <= max(random()) FROM orders
SELECT count(DISTINCT r) > 10 FROM (SELECT (SELECT id FROM orders WHERE amount >= length(users.country) ORDER BY random() LIMIT 1) AS r FROM users) t
SELECT x, (SELECT min(x::text || id) FROM users WHERE id > extract(day FROM x)) FROM (VALUES (interval '1 day'), ('24 hours')) t (x)
SELECT id FROM orders ORDER BY amount DESC, id LIMIT (SELECT count(*) / 10 FROM orders)
SELECT k FROM wide ORDER BY k LIMIT 2 - (SELECT count(*) FROM wide) % 2 OFFSET (SELECT (count(*) - 1) / 2 FROM wide)
SELECT p FROM wide ORDER BY p OFFSET (SELECT 2990) FETCH FIRST (SELECT 5) ROWS WITH TIES
SELECT p FROM wide ORDER BY p OFFSET 5 FETCH FIRST (SELECT 0) ROWS WITH TIES
SELECT count(*) FROM (SELECT * FROM wide LIMIT (SELECT 1 WHERE false) OFFSET (SELECT NULL::int)) s
SELECT i FROM (SELECT i FROM wide ORDER BY x, i) s LIMIT (SELECT 3)
SELECT * FROM (SELECT i FROM wide ORDER BY x, i LIMIT (SELECT 30.5)) s WHERE i % 2 = 0
SELECT u.id, o.id FROM users u LEFT JOIN LATERAL (SELECT id FROM orders WHERE user_id = u.id ORDER BY at LIMIT u.id % 3) o ON true
SELECT u.id, (SELECT id FROM orders ORDER BY at LIMIT 1 OFFSET u.manager) FROM users u
WITH n AS (SELECT 2 AS top) SELECT status, count(*) FROM orders GROUP BY 1 UNION SELECT 'x', 0 ORDER BY 1 LIMIT (SELECT top FROM n)
SELECT id FROM orders LIMIT (SELECT -1)
SELECT id FROM orders OFFSET (SELECT -1)
SELECT id FROM orders LIMIT (SELECT id FROM users)
SELECT id FROM orders o LIMIT (SELECT o.id)
WITH RECURSIVE spine AS (SELECT min(d) AS day FROM wide UNION ALL SELECT day + (SELECT 1) FROM spine WHERE day < (SELECT max(d) FROM wide)) SELECT * FROM spine
WITH RECURSIVE top AS (SELECT 40 AS n), r (i, a) AS (SELECT id, 0 FROM users WHERE id < 3 UNION ALL SELECT i + 1, (SELECT n FROM top) FROM r WHERE i < (SELECT n FROM top)) SELECT * FROM r
WITH RECURSIVE r (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r WHERE (SELECT count(*) FROM users WHERE id > i * 10) > 0) SELECT * FROM r
SELECT i, hashtext(left(repeat('é' || md5(i::text), 2), i)), abs(hashtext(i::text)) % 10 FROM generate_series(0, 60) i
SELECT ('x' || md5(email))::bit(64)::bigint, ('x' || substr(md5(email), 1, 8))::bit(32)::int, ('X' || left(md5(email), id % 9))::bit(30)::bigint, '101'::bit(5)::int, 'b11'::bit(1)::int, NULL::text::bit(4)::int FROM users
SELECT sum(DISTINCT CAST(floor(u.id * 1000000.0) AS decimal(65,0)) + ('x' || md5(u.id::varchar))::bit(64)::bigint::decimal(65,0) * 18446744073709551616) FROM users u JOIN orders o ON o.user_id = u.id
SELECT ('x' || email)::bit(8)::int FROM users
SELECT ('x' || md5(email))::bit(33)::int FROM users
SELECT a.id, b.id, a IS DISTINCT FROM b, a.* IS NOT DISTINCT FROM b.*, ROW(a.*) IS DISTINCT FROM ROW(b.*), (a.*, 1) = (b.*, 1), ROW(a.*, 'x')::text FROM (SELECT id, manager FROM users WHERE id < 9) a FULL JOIN (SELECT id, nullif(manager, 2) FROM users WHERE id BETWEEN 2 AND 11) b ON a.id = b.id
SELECT a IS DISTINCT FROM b FROM (SELECT NULL::int) a LEFT JOIN (SELECT NULL::int) b ON false
SELECT a IS DISTINCT FROM b FROM (SELECT 1) a, (SELECT 'x') b
SELECT array_to_json(array_agg(x ORDER BY id)), to_jsonb(array_agg(x ORDER BY id DESC) FILTER (WHERE id > 1)), to_json(array_agg((id, email) ORDER BY id)) FROM (SELECT id, email, signup FROM users WHERE id < 4) x
WITH paid AS (SELECT * FROM orders WHERE status = 'paid') SELECT user_id, sum(amount) AS total INTO TEMP TABLE spenders FROM paid GROUP BY 1 UNION ALL SELECT 0, 0
SELECT count(*) AS n INTO temp FROM spenders
SELECT * FROM spenders, temp
SELECT 1 INTO TEMP spenders
SELECT * FROM (SELECT 1 INTO nested) s
WITH v AS (SELECT unnest('{1,2,3,NULL}'::int[]) AS x), r AS (SELECT l.x AS l, u.x AS u, b FROM v l, v u, unnest(ARRAY['[)', '[]', '(]', '()']) b WHERE (l.x > u.x) IS NOT TRUE) SELECT p.*, q.*, int4range(p.l, p.u, p.b) && int4range(q.l, q.u, q.b), int4range(p.l, p.u, p.b) @> int4range(q.l, q.u, q.b), q.l <@ int4range(p.l, p.u, p.b) FROM r p, r q
WITH v AS (SELECT unnest('{1,2.5,NULL}'::numeric[]) AS x), r AS (SELECT l.x AS l, u.x AS u, b FROM v l, v u, unnest(ARRAY['[)', '[]', '(]', '()']) b WHERE (l.x > u.x) IS NOT TRUE) SELECT p.*, q.*, numrange(p.l, p.u, p.b) && numrange(q.l, q.u, q.b), numrange(p.l, p.u, p.b) @> numrange(q.l, q.u, q.b), q.l <@ numrange(p.l, p.u, p.b) FROM r p, r q
WITH v AS (SELECT unnest('{-infinity,2026-01-01,2026-01-02,infinity,NULL}'::date[]) AS x), r AS (SELECT l.x AS l, u.x AS u, b FROM v l, v u, unnest(ARRAY['[)', '[]', '(]', '()']) b WHERE (l.x > u.x) IS NOT TRUE) SELECT p.*, q.*, daterange(p.l, p.u, p.b) && daterange(q.l, q.u, q.b), daterange(p.l, p.u, p.b) @> daterange(q.l, q.u, q.b), q.l <@ daterange(p.l, p.u, p.b) FROM r p, r q
SELECT u.id, count(o.id) FROM users u LEFT JOIN orders o ON tstzrange(u.signup, u.signup + '30 days') @> o.at GROUP BY 1
SELECT count(*) FROM wide WHERE daterange(d, d + p) && daterange('2026-02-01', '2026-03-01', '[]') AND int8range(i, NULL) <@ int8range(10, NULL)
SELECT int4range(2, 1) @> 1
SELECT int4range(1, 2, '[[') @> 1
SELECT tsrange(NULL, NULL) @> current_date
SELECT daterange(1, 2) @> current_date
