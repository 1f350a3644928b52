CREATE TABLE t AS SELECT n AS id, n % 3 AS team FROM generate_series(1, 9) n
-- Lists keep the order of a sorted subquery.
SELECT team, string_agg(id::text, ',') FROM (SELECT * FROM t ORDER BY id DESC) q GROUP BY ROLLUP (team)
SELECT team, array_agg(id) FROM (SELECT * FROM t ORDER BY -id) q WHERE id > 1 GROUP BY GROUPING SETS ((team), ()) HAVING grouping(team) = 1
-- A direct argument sees NULL for a key that its set lacks.
SELECT team, percentile_disc(coalesce(team / 4.0, 1)) WITHIN GROUP (ORDER BY id) FROM t GROUP BY ROLLUP (team)
SELECT team + 1, percentile_cont((team + 1) / 4.0) WITHIN GROUP (ORDER BY team + 1) FROM t GROUP BY ROLLUP (team + 1)
