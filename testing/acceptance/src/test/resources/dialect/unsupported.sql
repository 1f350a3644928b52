-- PostgreSQL runs each of these. Lanternfish must refuse it with 0A000.
WITH gone AS (DELETE FROM nothing RETURNING n) TABLE gone
SELECT (1, 2)
SELECT a FROM agents a
SELECT ARRAY[[1], [2]]
SELECT jsonb_each('{}')
SELECT (SELECT max(t.id)) FROM tickets t
SELECT rank(1) WITHIN GROUP (ORDER BY id) FROM tickets
SELECT interval '1:30' hour to minute
SELECT B'01'
SELECT '10.0.0.1'::inet
SELECT 1 FROM tickets FOR UPDATE
SELECT 1 FROM tickets ORDER BY id USING <
INSERT INTO nothing SELECT 1 WHERE false ON CONFLICT DO NOTHING
CREATE INDEX ON nothing (n)
CREATE TABLE keyed (n integer PRIMARY KEY)
SELECT to_tsvector('a')
SELECT substr('ab'::bytea, 1)
SELECT count(*) FROM pg_stat_activity
SELECT count(*) FROM information_schema.triggers
SELECT string_agg(name::bytea, ',') FROM agents
SET work_mem = '64MB'
SET enable_seqscan = on
ALTER ROLE reference RESET ALL
SELECT current_time
SELECT regexp_match('123', '(\d+)+')
SELECT ('b' || repeat('a', 5000)) ~ '(?=a)a*a*a*b'
SELECT ARRAY['tickets'::regclass]::text
SELECT (ARRAY[1, 2])[1:2][1:1]
SELECT regexp_match('ab', '(?:a|ab)??(b?)')
SELECT to_char(12, 'RN')
SELECT CASE floor(random() * 2) WHEN 0 THEN id + 1 WHEN 1 THEN id END FROM tickets
SELECT count(*) FROM unicode.public.tickets
SELECT '2026.064'::date
SELECT statement_timestamp()
GRANT SELECT ON tickets TO current_user
CREATE SCHEMA AUTHORIZATION current_user
SELECT min(ctid) FROM tickets
SELECT t.xmin FROM tickets t
SELECT * FROM json_populate_record(NULL::agents, '{}')
SELECT now() AT TIME ZONE 'CET-1CEST'
SELECT interval 'P0001-02-03T04:05:06'
SELECT * FROM current_date
SELECT to_regproc('now')
SELECT extract(year FROM 'infinity'::date)
SELECT 5::bit(8)::int
SELECT jsonb_path_query('-1', '$.abs()')
SELECT 'a'::text @@ 'a'
SELECT int4range(1, 3)
SELECT int4range(1, 3) @> '[1,2)'
SELECT interval '02:03 0.25 days'
SELECT 'ok' ~ '()*ok\1'
SELECT team, (SELECT grouping(team)) FROM agents GROUP BY ROLLUP (team)
SELECT rank('b') WITHIN GROUP (ORDER BY name) FROM agents
UPDATE agents SET (agent, name) = ROW(v.*) FROM (VALUES (1, 'a')) v WHERE false
CREATE TEMP SEQUENCE numbers
CREATE VIEW checked AS SELECT * FROM agents WITH CHECK OPTION
CREATE FUNCTION looping() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'
CREATE FUNCTION several() RETURNS SETOF int LANGUAGE sql AS 'SELECT 1'
CREATE FUNCTION two() RETURNS int LANGUAGE sql AS 'SELECT 1; SELECT 2'
CREATE FUNCTION lending() RETURNS int SECURITY DEFINER RETURN 1
CREATE FUNCTION giving(OUT n int) LANGUAGE sql AS 'SELECT 1'
CREATE FUNCTION anything(x anyelement) RETURNS int LANGUAGE sql AS 'SELECT 1'
COPY (DELETE FROM nothing RETURNING n) TO '/dev/null'
CREATE FUNCTION typed(n agents.agent%TYPE) RETURNS int RETURN 1
CREATE FUNCTION later(n OUT int) LANGUAGE sql AS 'SELECT 1'
ALTER FUNCTION later OWNER TO current_user
DROP ROUTINE later
SELECT count(DISTINCT (i, 1)) FROM (VALUES ('1 day'::interval(0)), ('24 hours'::interval(0))) v (i)
SELECT 'note' ~ '(s?)$|^\1'
