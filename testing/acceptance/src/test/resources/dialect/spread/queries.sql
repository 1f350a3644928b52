-- Rows that are read twice.
WITH w AS (SELECT shop, id IN (SELECT DISTINCT dst FROM edges) AS known FROM sales WHERE id < 300) SELECT count(*) FROM w a JOIN w b USING (known)
WITH r AS (SELECT shop, sum(amount) AS total FROM sales GROUP BY shop) SELECT shop FROM r WHERE total = (SELECT max(total) FROM r)
SELECT (SELECT name FROM tiers WHERE low <= total ORDER BY low DESC LIMIT 1) FROM (SELECT sum(amount) AS total FROM sales GROUP BY shop) s
SELECT sum((SELECT count(*) FROM unnest(ids))) FROM (SELECT array_agg(id) AS ids FROM sales WHERE id % 101 = 0 GROUP BY shop) s
SELECT count(*) FROM (SELECT string_agg(note, ' ') AS txt FROM sales WHERE id % 101 = 0 GROUP BY shop) s WHERE EXISTS (SELECT FROM tiers WHERE ai_summarize(txt || name) IS NOT NULL)
SELECT count((SELECT max(name) FROM tiers WHERE low <= id)) FROM (SELECT id, row_number() OVER w AS rn, count(*) OVER w AS n FROM sales WINDOW w AS (PARTITION BY shop ORDER BY id % 3)) s WHERE rn = 1 AND n > 0
SELECT (WITH r AS (SELECT shop, sum(amount) AS total FROM sales WHERE id > low / 10 GROUP BY shop) SELECT count(*) FROM r a JOIN r b USING (total)) FROM tiers
WITH draw AS (SELECT random() AS r) SELECT count(DISTINCT (SELECT r FROM draw WHERE low >= 0)) FROM tiers
SELECT shop, count(ai_summarize(note)) FROM sales WHERE id < 200 GROUP BY shop HAVING sum(amount) > 100.05 ORDER BY sum(amount) DESC LIMIT 2
-- Recursion.
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL (WITH p AS (SELECT DISTINCT n FROM r) SELECT a.n + b.n FROM p a, p b WHERE a.n < 100)) SELECT array_agg(n) FROM r
WITH RECURSIVE r (n) AS (SELECT 0 UNION SELECT dst FROM r JOIN edges ON src = n) SELECT count(*) FROM r
WITH RECURSIVE r (n, depth) AS (SELECT 1, 0 UNION ALL SELECT id + 1, depth + 1 FROM r JOIN sales ON id = n WHERE depth < 500) SELECT max(n) FROM r
WITH RECURSIVE r (n) AS (SELECT 0 UNION SELECT dst FROM r JOIN edges ON src = n AND dst < 50) SELECT count(*) FROM r a JOIN r b ON a.n < b.n
SELECT low, (WITH RECURSIVE r (n) AS (SELECT low / 10000 UNION SELECT dst FROM r JOIN edges ON src = n WHERE dst < 60 + low / 1000) SELECT sum(n) FROM r) FROM tiers
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT (SELECT min(dst) FROM edges WHERE src = n AND dst > n) FROM r WHERE n IS NOT NULL) SELECT array_agg(n) FROM r
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT m FROM r, LATERAL (SELECT n * 2 AS m UNION ALL SELECT n * 3) x WHERE m < 100) SELECT sum(n) FROM r
WITH RECURSIVE r (n) AS (SELECT 0 UNION SELECT dst FROM r, LATERAL (SELECT dst FROM edges WHERE src = n ORDER BY dst LIMIT 2) e) SELECT count(*) FROM r
WITH RECURSIVE r (a, n) AS (SELECT ARRAY[1], 1 UNION ALL SELECT a || (SELECT sum(x)::int FROM unnest(a) x), n + 1 FROM r WHERE n < 6) SELECT * FROM r
WITH RECURSIVE r (n) AS (SELECT 2 UNION ALL SELECT (WITH RECURSIVE s (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < n) SELECT sum(i)::int FROM s) FROM r WHERE n < 100) SELECT * FROM r
WITH RECURSIVE r (s, n) AS (SELECT 'seed', 0 UNION ALL SELECT ai_summarize(s), n + 1 FROM r WHERE n < 4) SELECT string_agg(s, ' ') FROM r
WITH RECURSIVE r (n) AS (SELECT 3 UNION ALL SELECT n - 1 + 0 / (n - 1) FROM r) SELECT sum(n) FROM r
-- Order.
SELECT ARRAY(SELECT ai_summarize(w) FROM unnest(ARRAY['a', 'b', 'c', 'd', 'e', 'f']) w)
SELECT n, (SELECT string_agg(ai_summarize(w), '. ') FROM unnest(string_to_array(body, '. ')) w) FROM letters
SELECT n, array_agg(ai_summarize(w)) FROM letters, unnest(string_to_array(body, '. ')) w GROUP BY n
SELECT n, array_agg(ai_summarize(w)) FROM (SELECT n, unnest(string_to_array(body, '. ')) AS w FROM letters) s GROUP BY n
SELECT n, (SELECT w FROM unnest(string_to_array(body, '. ')) w WHERE ai_summarize(w) <> '' OFFSET 2 LIMIT 1) FROM letters
SELECT string_agg(ai_summarize(w), ' ') FROM (VALUES ('z'), ('b'), ('y'), ('a'), ('x')) v (w)
SELECT json_agg(s)::text FROM (SELECT name FROM tiers ORDER BY low DESC) s
SELECT array_agg(ai_summarize(note)) FROM (SELECT note FROM sales ORDER BY id DESC LIMIT 30) s
SELECT name, row_number() OVER (), count(*) OVER (), rank() OVER (), last_value(name) OVER (), string_agg(name, ',') OVER () FROM (SELECT * FROM tiers ORDER BY low DESC) s
SELECT w, row_number() OVER (), lag(ai_summarize(w)) OVER () FROM unnest(ARRAY['q', 'b', 'z', 'd']) w
SELECT id, count(*) OVER () FROM (SELECT id FROM sales ORDER BY id DESC) s LIMIT 3
SELECT ARRAY(SELECT 9 UNION ALL SELECT max(id) FROM sales UNION ALL SELECT unnest(ARRAY[5, 1, 3]))
SELECT ARRAY(SELECT (SELECT max(dst) FROM edges WHERE src = x) FROM unnest(ARRAY[50, 3, 20, 1]) x)
-- Guards.
SELECT CASE WHEN id > 5 THEN (SELECT sum(100 / low) FROM tiers) ELSE 0 END FROM attr
SELECT CASE WHEN id > 1 THEN (SELECT sum(90000 / low) FROM tiers WHERE low > 0) ELSE 0 END FROM attr
SELECT CASE WHEN NOT EXISTS (SELECT FROM attr WHERE kind <> 'num') THEN (SELECT count(*) FROM attr WHERE v::int > 0) END
SELECT CASE WHEN id > 1 THEN (SELECT sum(100 / low) FROM tiers WHERE low = (id - 1) * 40000) END FROM attr
SELECT CASE WHEN id > 1 THEN (SELECT sum(100 / low) FROM tiers) END FROM attr
SELECT coalesce(id, (SELECT max(v::int) FROM attr)), id > 0 OR 1 IN (SELECT min(v::int) FROM attr) FROM attr
SELECT CASE WHEN jsonb_typeof(j) = 'array' THEN (SELECT count(*) FROM jsonb_array_elements(j)) ELSE 0 END FROM attr
SELECT CASE WHEN kind = 'num' THEN v::int IN (SELECT low FROM tiers) END FROM attr
SELECT CASE WHEN id > 1 THEN (SELECT sum(low / (id - 1)) FROM tiers) END FROM attr
SELECT CASE WHEN kind = 'num' THEN EXISTS (SELECT FROM tiers WHERE low + 1 = v::int) END FROM attr
SELECT CASE WHEN kind = 'num' THEN ARRAY(SELECT low + v::int FROM tiers ORDER BY 1) END FROM attr
SELECT CASE WHEN kind = 'num' THEN (SELECT count(*) FROM tiers WHERE low < coalesce(v, 'none')::int) END FROM attr
SELECT coalesce(nullif(kind, 'num'), (SELECT max(name) FROM tiers WHERE low < jsonb_array_length(j))) FROM attr
SELECT (SELECT count(*) FROM jsonb_array_elements(j)) FROM attr WHERE id IN (SELECT low + 1 FROM tiers)
SELECT (SELECT count(*) FROM tiers WHERE low < length(to_date(v, 'YYYY')::text)) FROM attr a JOIN tiers t ON a.id = t.low + 1
SELECT (SELECT coalesce(name, (SELECT name FROM tiers WHERE low = 0)) FROM tiers WHERE low = 40000)
SELECT id FROM attr WHERE id IN (SELECT CASE WHEN low > 0 THEN (SELECT id FROM attr WHERE kind = 'num') END FROM tiers)
-- Values that are equal but spelled differently.
SELECT * FROM (SELECT 1.0 EXCEPT SELECT 1.00) s (x) WHERE x::text <> '1.00'
SELECT (SELECT r IN (0.1, 0.2, d)) FROM (SELECT 0.1::real AS r, 5::float8 AS d) s
-- Joins that must not try every pair.
SELECT count(*) FROM sales WHERE (id, shop) NOT IN (SELECT id, shop FROM sales WHERE id % 2 = 0)
SELECT (nullif(id, 7), nullif(shop, 3)) IN (SELECT nullif(id, 44), nullif(shop, 6) FROM sales WHERE id % 2 = 0 AND id < 900), count(*) FROM sales WHERE id < 1000 GROUP BY 1
SELECT CASE WHEN shop > 4 THEN nullif(id, 7) IN (SELECT dst FROM edges WHERE ai_summarize('a') <> '') END, count(*) FROM sales WHERE id < 300 GROUP BY 1
SELECT count(*) FROM (SELECT id::real AS r FROM sales) a JOIN sales b ON r = b.id
SELECT id > ALL (SELECT dst FROM edges), nullif(id, 3) < ANY (SELECT nullif(dst, 7) FROM edges), id <> ANY (SELECT 5 FROM edges), id <> ALL (SELECT dst FROM edges), id = ALL (SELECT 5 FROM edges), id >= ALL (SELECT dst FROM edges WHERE src < 0), count(*) FROM sales WHERE id < 400 GROUP BY 1, 2, 3, 4, 5, 6
SELECT id FROM sales a WHERE id < 2000 AND NOT EXISTS (SELECT FROM sales b WHERE b.shop = a.shop AND b.id < a.id)
SELECT nullif(amount, 5) >= ALL (SELECT nullif(amount, 1) FROM sales b WHERE b.shop = a.shop AND id < 3000), count(*) FROM sales a WHERE id < 1000 GROUP BY 1
SELECT nullif(id, 3) = ANY (ARRAY(SELECT nullif(dst, 7) FROM edges)), id = ANY (ARRAY(SELECT dst FROM edges WHERE src < 0)), count(*) FROM sales WHERE id < 400 GROUP BY 1, 2
-- Float aggregates that are written out twice.
SELECT shop FROM sales GROUP BY shop HAVING sum(amount) >= ALL (SELECT sum(amount) FROM sales GROUP BY shop)
SELECT count(*) FROM (SELECT shop, sum(amount), avg(amount), sum(amount::real), stddev(amount), corr(amount, id) FROM sales GROUP BY shop UNION SELECT shop, sum(amount), avg(amount), sum(amount::real), stddev(amount), corr(amount, id) FROM sales GROUP BY shop) s
-- A set operation gives its left side's spelling, and char without a length has spellings too.
SELECT x::text FROM (SELECT 1.0 FROM sales WHERE id < 3 EXCEPT ALL SELECT 1.00) s (x)
SELECT x::text, y::text, z::text FROM (SELECT 1.0, '-0'::float8, interval '1 day' FROM sales INTERSECT SELECT 1.00, 0, interval '24 hours') s (x, y, z)
SELECT * FROM (SELECT 'a'::char(3) EXCEPT SELECT 'a'::char(2)) s (x) WHERE octet_length(x) = 3
SELECT octet_length(x), (SELECT count(*) FROM edges WHERE src < octet_length(x)) FROM (VALUES ('a '::bpchar), ('a')) v (x)
-- A subquery that no row needs fails on none of its own rows.
SELECT CASE WHEN id > 5 THEN id IN (SELECT v::int FROM attr) END FROM attr
SELECT CASE WHEN id > 1 THEN id IN (SELECT v::int FROM attr) END FROM attr
SELECT CASE WHEN id < 2 THEN id IN (SELECT v::int FROM attr WHERE kind = 'num') END FROM attr
SELECT CASE WHEN id > 5 THEN (SELECT count(*) FROM attr a JOIN tiers ON a.v::int = low) END FROM attr
SELECT CASE WHEN id > 1 THEN (SELECT count(*) FROM sales a, sales b WHERE substr(a.note, 6)::int = b.id) END FROM attr
SELECT CASE WHEN id > 5 THEN ARRAY(SELECT v::int FROM attr) END FROM attr
SELECT CASE WHEN id > 5 THEN (SELECT count(*) FROM attr, jsonb_array_elements(j)) END FROM attr
SELECT CASE WHEN id > 5 THEN (SELECT max(to_date(v, 'YYYY')) FROM attr) END, coalesce(id, (SELECT max(low * low) FROM tiers)) FROM attr
SELECT CASE WHEN id > 5 THEN (SELECT (SELECT low FROM tiers) FROM edges LIMIT 1) END FROM attr
SELECT CASE WHEN id > 5 THEN id IN (SELECT 1 / count(*) FROM tiers WHERE low < 0) END FROM attr
WITH w AS (SELECT DISTINCT v::int AS n FROM attr) SELECT CASE WHEN id > 5 THEN (SELECT max(a.n) FROM w a, w b) END FROM attr
SELECT CASE WHEN id > 5 THEN EXISTS (SELECT FROM attr b WHERE b.v::int = a.id) END FROM attr a
SELECT low, (SELECT count(CASE WHEN id > low + 5 THEN id IN (SELECT v::int FROM attr) END) FROM attr) FROM tiers
SELECT (SELECT max(v::int) FROM attr) FROM attr WHERE id > 5
SELECT low FROM tiers WHERE name < 'c' AND low + 1 IN (SELECT v::int FROM attr WHERE kind = 'num')
-- Joins on alternatives.
SELECT count(*), sum(a.id), sum(b.id) FROM sales a JOIN sales b ON a.id = b.id + 1 OR a.note = b.note OR a.id = nullif(b.id, 7) WHERE a.id < 1000 AND b.id < 2000
SELECT count(*), count(dst), sum(id) FROM sales LEFT JOIN edges ON id IN (src, nullif(dst, 3)) OR (id = 300 AND src < 2) WHERE id < 500
SELECT id FROM sales WHERE id < 500 AND NOT EXISTS (SELECT FROM edges WHERE (src = id AND dst > 50) OR dst = id * 2 OR shop = 3)
SELECT id, EXISTS (SELECT FROM edges WHERE src = nullif(id, 5) + 100 OR dst = id * 3), (SELECT count(*) FROM edges WHERE src = id OR dst = id) FROM sales WHERE id < 300
SELECT id, (SELECT name FROM tiers WHERE low = id - 1 OR low = id * 20000) FROM sales WHERE id < 5
SELECT (SELECT name FROM tiers WHERE low = id - 2 OR low = id * 20000) FROM sales WHERE id < 5
WITH RECURSIVE r (n) AS (SELECT 0 UNION SELECT src + dst - n FROM r JOIN edges ON (src = n OR dst = n) AND src + dst < 90) SELECT count(*), sum(n) FROM r
SELECT count(*), sum(id), sum(src) FROM sales JOIN (SELECT src, array_agg(nullif(dst / 2, 9)) AS ids FROM edges GROUP BY src) e ON id = ANY (ids)
SELECT count(*), count(id), sum(id) FROM (SELECT src, array_agg(dst / 2) FILTER (WHERE src > 3) AS ids FROM edges GROUP BY src) e LEFT JOIN sales ON id = ANY (ids) AND shop < 2
SELECT src, EXISTS (SELECT FROM sales WHERE id = ANY (ids) AND shop = 1), true IN (SELECT id = ANY (ids) FROM sales WHERE id < 30) FROM (SELECT src, array_agg(nullif(dst, 90)) AS ids FROM edges GROUP BY src) e
SELECT id FROM sales WHERE id < 400 AND NOT EXISTS (SELECT FROM (SELECT src, array_agg(dst * 2) AS ids FROM edges GROUP BY src) e WHERE id = ANY (ids) OR id = src)
SELECT id, nullif(id, 45) NOT IN (SELECT nullif(b.id, 44) FROM sales b WHERE b.shop = nullif(a.shop, 7) AND b.id % 3 > 0 AND b.id < 900) FROM sales a WHERE id < 200
SELECT count(*), sum(a.id) FROM sales a JOIN sales b ON a.shop % 2 = b.shop % 2 AND (a.id = substr(b.note, 6)::int + 2 OR a.amount = b.amount) WHERE a.id < 1500 AND b.id < 1500
SELECT count(*), count(b.id) FROM edges a LEFT JOIN sales b ON b.shop = a.src % 20 AND (b.id = a.dst OR b.id = ANY (ARRAY[a.src, a.src + 20]))
SELECT count(*), sum(id) FROM sales JOIN (SELECT array_agg(nullif(dst / 2, 9)) AS ids FROM edges GROUP BY src) e ON ids @> ARRAY[nullif(id, 4)] WHERE id < 500
SELECT count(*) FROM sales WHERE id = ANY ((SELECT array_agg(dst * 2) FROM edges)::int[])
-- Parts that need to run only once, or not at all.
SELECT id, CASE WHEN shop > 1 THEN 'note 7' NOT IN (SELECT nullif(note, 'note 9') FROM sales) END, 'x' IN (SELECT nullif(note, 'note 9') FROM sales) FROM sales WHERE id < 9
SELECT id, (SELECT DISTINCT id * 2 FROM edges WHERE src > shop * 60), ARRAY(SELECT shop FROM edges ORDER BY 1 LIMIT 2 OFFSET 1) FROM sales WHERE id < 9
SELECT id, (SELECT count(*) FROM edges) FROM sales WHERE false
-- Totals of partitions, distinct values and percentiles.
SELECT id, sum(amount::numeric) OVER (PARTITION BY nullif(shop, 3)), count(*) FILTER (WHERE id > 9) OVER (), max(note) OVER (PARTITION BY shop % 2, id % 3) FROM sales ORDER BY id LIMIT 30
SELECT nullif(shop, 3), count(*), count(DISTINCT id % 7), sum(DISTINCT id % 7), count(DISTINCT note) FILTER (WHERE id < 50), min(note), count(DISTINCT 1) FILTER (WHERE shop = 1) FROM sales GROUP BY 1
SELECT nullif(shop, 3), count(*), count(DISTINCT id % 7), count(DISTINCT note) FILTER (WHERE id < 50), min(note) FROM sales WHERE note LIKE '%1' GROUP BY 1
SELECT count(*), count(DISTINCT shop), sum(DISTINCT id), max(id) FROM sales WHERE note < 'a'
SELECT count(*), count(DISTINCT shop), sum(DISTINCT id), max(id) FROM sales WHERE note LIKE 'none%'
SELECT count(DISTINCT shop), count(DISTINCT nullif(id % 9, 0)), grouping(shop) FROM sales GROUP BY ROLLUP (shop)
SELECT shop, percentile_cont(ARRAY[0.9, NULL, 0, 0.33, 1]) WITHIN GROUP (ORDER BY nullif(id % 977 - 400, 0) / 4.0::float8), percentile_disc(0.3) WITHIN GROUP (ORDER BY id DESC), percentile_disc(shop / 20.0) WITHIN GROUP (ORDER BY id % 3) FILTER (WHERE shop > 2 AND shop < 18) FROM sales GROUP BY shop
SELECT percentile_disc(ARRAY[0, 0.25, 0.5, 0.75, 1]) WITHIN GROUP (ORDER BY x) FROM unnest('{NaN, -Infinity, -1, 5, Infinity}'::float8[]) x
-- Frames that rows leave.
SELECT sum(a), sum(b), sum(c), sum(length(d::text)), sum(e), count(f), sum(g) FROM (SELECT sum(nullif(shop, 2)) OVER w AS a, max(id * 37 % 1009) OVER w AS b, min(id) OVER w AS c, sum(CASE WHEN id % 900 = 0 THEN 0.125 ELSE 0.5 END) OVER w AS d, count(*) FILTER (WHERE shop > 9) OVER w AS e, nullif(sum(CASE WHEN id % 700 = 0 THEN 'NaN' ELSE id::float8 END) OVER w, 'NaN') AS f, sum(CASE WHEN id / 400 % 2 = 0 THEN 1.25 END) OVER w AS g FROM sales WINDOW w AS (PARTITION BY id % 2 ORDER BY id / 3 RANGE BETWEEN 100 PRECEDING AND 20 FOLLOWING)) s
SELECT md5(string_agg(id::text, ',' ORDER BY nullif(note, 'note 5') < 'note 3', nullif(shop, 4)::text DESC, nullif(amount - 50, 0) NULLS FIRST, id * -922337203685477)) FROM sales WHERE id < 10000
SELECT count(a), round(sum(nullif(a, 'NaN'))::numeric, 4), round(sum(b)::numeric, 4) FROM (SELECT stddev(CASE WHEN id = 900 THEN 'Infinity' ELSE nullif(amount, 3) END) OVER w AS a, covar_pop(amount, nullif(shop, 2)) OVER w AS b FROM sales WHERE id < 2000 WINDOW w AS (ORDER BY id ROWS 66 PRECEDING)) s
-- An arm's key is not computed for the rows that an earlier test has settled.
SELECT id, EXISTS (SELECT FROM sales s WHERE (kind = 'num' AND s.id = jsonb_array_length(j)) OR note = v), EXISTS (SELECT FROM sales s WHERE (a.id = 1 AND s.id = a.id * 2000000000) OR note = v) FROM attr a
SELECT count(*) FROM attr WHERE NOT EXISTS (SELECT FROM sales s WHERE kind = 'text' OR s.id = jsonb_array_length(j) - 2)
SELECT count(*) FROM sales s WHERE NOT EXISTS (SELECT FROM attr WHERE kind = 'text' OR s.id = jsonb_array_length(j))
SELECT id, true IN (SELECT nullif(shop, 2) = 1 OR (nullif(shop, 3) < 5 AND nullif(src, 7) + 1 = id * 30 + 1) FROM edges) FROM sales WHERE id < 30
-- A subquery draws for each outer row if only its select list uses that row, and once if nothing does.
SELECT count(DISTINCT (SELECT name || src / 1000 FROM tiers ORDER BY random() LIMIT 1)), count(DISTINCT ARRAY(SELECT low + src / 1000 FROM tiers WHERE random() < 0.5 ORDER BY low)), count(DISTINCT (SELECT name FROM tiers ORDER BY random() LIMIT 1)) FROM edges
SELECT count(DISTINCT x) FROM edges, LATERAL (SELECT name || src / 1000 AS x FROM tiers ORDER BY random() LIMIT 1) l
