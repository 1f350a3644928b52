-- Each random() that is written is drawn, once for each row.
CREATE TABLE t AS SELECT n AS id, n % 3 AS team FROM generate_series(1, 600) n
CREATE FUNCTION coin() RETURNS boolean RETURN random() < 0.5
SELECT bool_or(a = b) FROM (SELECT DISTINCT id, gen_random_uuid() AS a, gen_random_uuid() AS b FROM t) q
SELECT random() < 0.5, random() < 0.5 FROM t GROUP BY 1, 2
SELECT coin(), coin() FROM t GROUP BY 1, 2
SELECT (SELECT gen_random_uuid()) = (SELECT gen_random_uuid())
SELECT bool_or((SELECT random() + id) = (SELECT random() + id)) FROM t
SELECT array_agg(id ORDER BY random()) = array_agg(id ORDER BY random()), sum(random()) = sum(random()) FROM t
SELECT mode() WITHIN GROUP (ORDER BY random()) = mode() WITHIN GROUP (ORDER BY random()) FROM t
SELECT a = b FROM (SELECT unnest(ARRAY[random()]) AS a, unnest(ARRAY[random()]) AS b) q
SELECT bool_or(a = b) FROM (SELECT max(random()) OVER () AS a, max(random()) OVER () AS b FROM t) q
-- A key is the same draw wherever the query repeats it.
SELECT floor(random() * 2) + 10, grouping(floor(random() * 2)) FROM t GROUP BY floor(random() * 2) HAVING floor(random() * 2) = 1
SELECT floor(t.team * random()) FROM t GROUP BY floor(team * random())
SELECT DISTINCT floor(t.team * random()) FROM t ORDER BY floor(team * random())
SELECT coin() FROM t GROUP BY coin() HAVING coin()
SELECT bool_and(a = b) FROM (SELECT row_number() OVER w AS a, rank() OVER w AS b FROM t WINDOW w AS (ORDER BY random())) q
SELECT bool_and(a = b) FROM (SELECT row_number() OVER (ORDER BY random()) AS a, rank() OVER (ORDER BY random()) AS b FROM t) q
-- All grouping sets see the same draw of a row.
SELECT sum(CASE WHEN team IS NULL THEN -s ELSE s END) FROM (SELECT team, sum((random() * 1e6)::int) AS s FROM t GROUP BY ROLLUP (team)) q
SELECT sum(CASE WHEN team IS NULL THEN -s ELSE s END) FROM (SELECT team, sum(id) FILTER (WHERE coin()) AS s FROM t GROUP BY ROLLUP (team)) q
SELECT sum(CASE WHEN team IS NULL THEN -s ELSE s END) FROM (SELECT team, sum((SELECT (random() * id)::int)) AS s FROM t GROUP BY ROLLUP (team)) q
SELECT count(DISTINCT ids) FROM (SELECT array_agg(id ORDER BY random()) AS ids FROM t GROUP BY ROLLUP (id > 0)) q
SELECT 0.1 > ANY (SELECT random() FROM generate_series(1, 1000)), 0.9 > ALL (SELECT random() FROM generate_series(1, 1000))
SELECT count(*) FROM generate_series(1, 10) n WHERE n IN (SELECT (random() * 11)::int FROM generate_series(1, 1000))
SELECT count(*) FROM generate_series(1, 10) n WHERE (n, true) NOT IN (SELECT (random() * 11)::int, i > 0 FROM generate_series(1, 1000) i)
SELECT count(*) FROM generate_series(1, 10) n WHERE 0 IN (SELECT (random() * 11)::int - n FROM generate_series(1, 1000))
-- Both readings of a WITH query see the draws of a correlated one inside it.
WITH a AS (SELECT id, (WITH b AS (SELECT random() + id AS r) SELECT r FROM b) AS r FROM t) SELECT count(*) FROM a JOIN a x USING (id, r)
WITH a AS (SELECT id, r FROM t, LATERAL (WITH b AS (SELECT random() + id AS r) SELECT b.r FROM b, b c) l) SELECT count(*) FROM a JOIN a x USING (id, r)
