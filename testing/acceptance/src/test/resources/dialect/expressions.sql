-- Literals, precedence and column names
SELECT 1, -1, 2147483648, -2147483648, 9223372036854775808, 1.50, 1e3, .5, 'a', NULL, true
SELECT 7 / 2::double precision, 2 ^ 3 ^ 2, -2 ^ 2, 1 + 2 * 3 % 4, - - 1, 5 -+- 1, @ -3, |/ 16.0
SELECT 1 = 1 IS TRUE, NOT 1 = 2, 1 IS NULL IS NULL, 1 ISNULL, 1 NOTNULL, NULL::boolean IS NOT UNKNOWN
SELECT $$it's$$, $q$ $$ $q$, E'a\tb\\\u00e9\x41', N'a'::text, 'a' COLLATE "C"
SELECT 1 AS order, 2 "Mixed Case", 3 value, 4 AS "select", 5 left
SELECT id::text, 1::int8, CAST(price AS float), (id), CASE WHEN true THEN 1 END, CASE WHEN true THEN 1 ELSE id END, tags[1], (SELECT 1 AS x), EXISTS (SELECT), ARRAY[id], coalesce(id, 0), nullif(id, 1), greatest(id, 2.5) FROM tickets
SELECT date '2027-01-04', timestamp '2027-01-04 01:02:03.5', timestamp with time zone '2027-01-04 01:00+02', time '01:02', interval '1 month 2 days', interval '3' day, double precision '1.5', char 'abc', varchar(2) 'abc', pg_catalog.int4 '7'
SELECT 'abc'::char, 'ab'::character(4), 'abcdef'::character varying(3), 1.239::decimal(5, 2), 2.5::integer, '1'::float(10), '{1}'::int[], '{a}'::varchar ARRAY, '1 day'::interval, '2027-01-01 00:00:00.6'::timestamp(0)
SELECT pg_typeof(1 + 1.0)::text, pg_typeof(status)::text, date(created_at), text(id) FROM tickets
SELECT 1_000, 1_0.5_0, 1.e1, 00012, current_timestamp(0) = now()::timestamptz(0)
SELECT 1__0
SELECT 1 +
SELECT 1 = 2 = 3
SELECT 1x
SELECT 1::nosuchtype
SELECT 'x'::integer
SELECT 1 + 'x'
SELECT 1 + true
SELECT true::date
SELECT nosuchfunction(1)
SELECT DEFAULT
SELECT $1
SELECT 1 COLLATE "C"
SELECT 1 / 0
SELECT 1 / 0 FROM nothing
SELECT n FROM nothing WHERE n > 2147483647 + 1
SELECT CASE WHEN false THEN 1 / 0 ELSE 1 END, coalesce(1, 1 / 0), false AND 1 / 0 = 1
SELECT id, CASE WHEN id > 1 THEN 10 / (id - 1) END FROM tickets
-- Predicates
SELECT id, id BETWEEN 2 AND 4, id NOT BETWEEN SYMMETRIC 4 AND 2, price BETWEEN 1 AND NULL FROM tickets
SELECT id, agent IN (10, 30), agent NOT IN (10, NULL), id IN (1, 2.5, '3'), status IN ('open', 'x'), agent IN (id * 10, 40) FROM tickets
SELECT name, team IN ('e', 'west'), team = 'e  ', team || '.', team LIKE 'e', length(team) FROM agents
SELECT 1 IN (1, true)
SELECT '1' IN (id, 'x'), id IN (agent, 1, 2.5, id * 2) FROM tickets WHERE false
SELECT id, agent IS DISTINCT FROM 10, price IS NOT DISTINCT FROM 3, body IS DISTINCT FROM NULL, NULL IS NOT DISTINCT FROM NULL FROM tickets
SELECT id, body LIKE 'R%', body NOT ILIKE '%REFUND%', body LIKE '%!%%' ESCAPE '!', body SIMILAR TO '(R|l)%', body ~ '^[A-Z]', body !~* 'refund', body OPERATOR(pg_catalog.~) 'e$' FROM tickets
SELECT id, id = ANY (ARRAY[1, 2]), id <> ALL ('{1,2}'), 'refund' = ANY (tags), body LIKE ANY (ARRAY['R%', 'l%']), status = ANY (ARRAY['open']), price > ALL (ARRAY[1, 2]), id = ANY (NULL) FROM tickets
SELECT 1 = ANY (1)
SELECT id, (id, agent) = (1, 10), (agent, id) > (10, 1), (agent, id) <= (20, 3), (agent, body) IS NULL, (agent, body) IS NOT NULL, ROW(id, agent) <> ROW(4, 1), (id, agent) IN ((1, 10), (4, 5)), (agent, id) IS DISTINCT FROM (NULL, 4) FROM tickets
SELECT (1, 2) = (1, 2, 3)
SELECT 1 WHERE 1
SELECT 1 WHERE 't'
SELECT NOT 1
SELECT id, CASE status WHEN 'open' THEN 1 WHEN 'closed' THEN 2.5 END, CASE WHEN id > 3 THEN status ELSE body END, CASE WHEN id > 3 THEN body ELSE status END, coalesce(status, 'none'), nullif(agent, 10.0) FROM tickets
SELECT CASE WHEN true THEN 1 ELSE true END
SELECT coalesce(1, 'a')
-- Functions that have syntax of their own
SELECT substring(body FROM 2 FOR 3), substring(body FOR 2), substring(body, 3), substring(body FROM 'e.u'), position('e' IN body), overlay(body PLACING 'X' FROM 2 FOR 3), trim(body), trim(BOTH 'Re' FROM body), trim(TRAILING FROM 'a '), trim(LEADING 'R' FROM body), left(body, 2) FROM tickets
SELECT extract(year FROM created_at), extract('dow' FROM created_at), extract(EPOCH FROM created_at), date_trunc('month', created_at), created_at AT TIME ZONE 'Europe/Paris', created_at AT TIME ZONE 'UTC' AT TIME ZONE 'Asia/Tokyo', created_at + interval '1 month' FROM tickets
SELECT current_date = now()::date, current_timestamp = now(), localtimestamp = now()::timestamp, make_interval(days => 3, secs := 1.5), pg_catalog.lower('A')
SELECT lower(DISTINCT 'a')
SELECT lower('a') OVER ()
-- Arrays and JSON
SELECT tags[1], tags[9], tags[2:], tags[:1], tags[1:2], tags || 'z'::text, tags @> '{refund}', (ARRAY[1, 2])[id], cardinality(tags) FROM tickets
SELECT ARRAY[]::integer[], ARRAY['1', '2']::integer[], ARRAY[1, 2.5, NULL], ARRAY['a', NULL]
SELECT ARRAY[]
SELECT id[1] FROM tickets
SELECT data -> 'a', data ->> 'a', data #>> '{c,d}', data -> 'b' -> 0, data ? 'a', data @> '{"a": 1}', data['c']['d'], data['b'][1], (data ->> 'a')::integer + 1 FROM tickets
