-- Statements that users of other engines have reported.
CREATE TABLE t AS SELECT * FROM (VALUES (1, 'a', 3, '{x,y}'::text[]), (2, 'a', 1, '{z}'), (3, 'a', 2, '{p}'), (4, 'b', 9, '{m,n}'), (5, 'b', 7, '{}')) v (id, team, prio, tags)
SELECT DISTINCT ON (team) team, unnest(tags) FROM t ORDER BY team, prio DESC
SELECT DISTINCT ON (team) team, unnest(tags) FROM t ORDER BY team, prio
SELECT DISTINCT ON (team) team, unnest(tags) FROM t ORDER BY team, prio DESC LIMIT 3
SELECT DISTINCT ON (team) team, upper(unnest(tags)) FROM t ORDER BY team DESC, prio DESC OFFSET 1
SELECT DISTINCT ON (team) team, generate_series(1, 2) FROM t ORDER BY team
SELECT DISTINCT ON (team) team, unnest(tags) AS tag FROM t ORDER BY team, tag DESC
SELECT team AS x, team AS y FROM t WHERE id = 1 GROUP BY x, ROLLUP (y)
SELECT team AS x, team AS y, count(*) FROM t GROUP BY GROUPING SETS (y, team)
SELECT team AS x, team AS y FROM t GROUP BY ROLLUP (y)
SELECT 'all' AS x, 'all' AS y FROM t GROUP BY ROLLUP (1, 2)
SELECT 60 * 60 AS k, sum(n) * (60 * 60), 60 * 60 AS again FROM (VALUES (1), (2)) v (n) GROUP BY ROLLUP (k)
SELECT upper('a') AS k, upper('a') || n, grouping(upper('a')) FROM (VALUES (1), (2)) v (n) GROUP BY CUBE (k, n) HAVING upper('a') = 'A'
SELECT current_date IS NULL, now() - interval '1 day' IS NULL, count(*) FROM t GROUP BY ROLLUP (current_date, now() - interval '1 day')
SELECT coalesce(current_schema, 'all'), current_user IS NULL, session_user IS NULL, count(*) FROM t GROUP BY ROLLUP (current_schema, current_user)
SELECT 'UTF8' AS k, current_setting('server_encoding'), 'int4'::regtype::text FROM t GROUP BY ROLLUP (k)
SELECT lower(current_setting('server_encoding')), lower(current_setting('client_encoding')), lower('UTF8') FROM t GROUP BY ROLLUP (current_setting('server_encoding'))
SELECT sum(n) + 7::bigint, 7::bigint FROM (VALUES (1), (2)) v (n) GROUP BY GROUPING SETS ((7::bigint), ())
SELECT timestamptz '2013-06-01 12:00 MSK', timestamptz '1995-06-01 12:00 MSK', timestamptz '2026-06-01 12:00 MSK', timestamptz '1980-06-01 12:00 SGT'
SELECT date_trunc('day', timestamptz '2013-01-05 20:30Z', 'MSK')
SELECT timestamptz '2026-04-01 08:15 GMT-0500'
SELECT timestamptz '2026-04-01 08:15 GMT+02:00', timestamptz 'Tue Mar 10 17:32:01 2026 PST', timestamp 'Jan 5, 2027 at 9:00 AM'
SELECT round((1 + 1e-400) ^ 1e400, 6), (1 - 1e-350) ^ 1e350 < 0.5, round(ln(1e-300), 20), (-1.000001) ^ 3000001
SELECT to_jsonb(r) ? 'id', to_jsonb(s) ? 'a' FROM t r (a), (SELECT 1 AS id) s (a) WHERE r.a = 1
SELECT '\102'::"char"::text, 'abc'::"char"::text, 65::"char"::text
SELECT  '-NaN'::float8
SELECT (SELECT r IN (0.1, 0.2, d)) FROM (SELECT 0.1::real AS r, 5::float8 AS d) v
SELECT * FROM (SELECT 1.0 EXCEPT SELECT 1.00) s (x) WHERE x::text <> '1.00'
SELECT jsonb_set('{}', '{a}', '1', create_if_missing => false), jsonb_path_exists('{"k": 1}', '$.k', silent => true), jsonb '[]' #- '{k}'
SELECT convert_from('\xe9', 'LATIN1'), convert_from('\x81608740', 'SJIS'), convert_to('é', 'WIN1252')
SELECT convert_to('€', 'LATIN1')
SELECT parse_ident('T'), parse_ident(' "A.""b" . c1$ '), parse_ident('f(x)', false)
SELECT parse_ident('a.')
SELECT count(*) FROM pg_type t JOIN pg_proc p ON p.oid = t.typreceive WHERE t.typname = 'text'
SELECT typname, typreceive::text, typsend::text, p.proname FROM pg_type t LEFT JOIN pg_proc p ON t.typreceive = p.oid WHERE typname IN ('text', '_int4', 'jsonb', 'interval', 'int8') AND (typreceive != 0 OR typsend != 0)
SELECT character_set_name FROM information_schema.character_sets
SELECT count(*) FROM pg_get_keywords() WHERE word = 'select'
SELECT has_function_privilege(oid, 'EXECUTE'), prorettype <> 'trigger'::regtype FROM pg_proc WHERE proname = 'initcap'
SELECT n_live_tup IS NOT NULL FROM pg_stat_user_tables WHERE schemaname = 'reported' AND relname = 't'
ANALYZE t
ANALYZE missing
RESET ROLE
SET synchronize_seqscans = off
DECLARE held CURSOR WITH HOLD FOR SELECT id FROM t ORDER BY id
FETCH 2 FROM held
BEGIN
DECLARE undone CURSOR WITH HOLD FOR SELECT 1
ROLLBACK
FETCH undone
FETCH ALL FROM held
CLOSE held
FETCH held
SELECT has_any_column_privilege(current_user, 't', 'SELECT'), has_column_privilege('t', 'id', 'UPDATE')
SELECT count(*) FROM information_schema.sequences
SELECT g, sum(f) OVER w, avg(f) FILTER (WHERE g % 3 > 0) OVER w, max(f) OVER w, min(n) OVER w, count(n) OVER w, avg(n) OVER w FROM generate_series(1, 3000) g, LATERAL (SELECT (g * 37 % 101) / 4::float8 AS f, CASE WHEN g % 900 > 400 THEN g * 7 % 1000 END AS n) v WINDOW w AS (PARTITION BY g > 2500 ORDER BY g ROWS BETWEEN 300 PRECEDING AND 5 FOLLOWING) ORDER BY g
SELECT g, sum(g::float8) OVER w, min(-g) OVER w FROM generate_series(1, 3000) g WINDOW w AS (ORDER BY g * g / 2000 RANGE BETWEEN 700 PRECEDING AND 20 PRECEDING) ORDER BY g
SELECT regexp_replace('a<img ' || repeat(E'x\n', 3000) || '>b<p>c', '<(.|\n)*?>', '', 'g'), regexp_replace('xabab', '(a|b)+?b', '-', 'g'), regexp_match('xabab', '(a|b)+')
SELECT g, regexp_replace('é😀 a' || g || '.b', '(\w+)\.(b)', '\2\1', 'g'), 'Éa' || g ~* 'éA[1-3]$' FROM generate_series(1, 40) g
-- Patterns and JSON are searched as bytes, and must count and cut by characters. Twenty rows make a pattern an automaton.
SELECT regexp_replace(t, 'é+|', '<\&>', 'g'), regexp_replace(t, '(.)😀', '\1\1', 3, 1), regexp_instr(t, 'b\w*', 2), regexp_instr(t, '😀', 1, 2, 1), regexp_count(t, '\W', 3), regexp_substr(t, '[^ ]+', 4), regexp_split_to_array(t, '😀?'), substring(t FROM '(é|éa)+(?= )'), regexp_match(t, '(a)?(😀)') FROM generate_series(0, 19) g, LATERAL (SELECT substr('éa😀 bé éa€😀😀 béé€ a😀', g) AS t) x
SELECT j -> k, j ->> k, j #>> ARRAY[k, '-1'], j -> -1, j ->> 0, j ? k, j ?| ARRAY[k, NULL], j ?& ARRAY[k, 'é', k], j ?& '{}', j @> to_jsonb(k), j @> '{"é": [1.0]}', j <@ '["é", "", "a\"b", 2]' FROM unnest(ARRAY['{"é": [1, "😀\n"], "a\"b": null, "": "\\"}', '["é", "a\"b"]', '"é"', '""', '[]', '2.0', 'null']::jsonb[]) j, unnest(ARRAY['é', 'a"b', '']) k
SELECT (j -> k)::text, j ->> k, j #>> '{}', j ->> 1 FROM unnest(ARRAY[' { "\u00e9" : 1, "é" : "x\ty" , "b":[ 1 ,2 ]} ', ' [ 1, "é" ] ', ' "é" ']::json[]) j, unnest(ARRAY['é', 'b']) k
