-- Names
SELECT FROM tickets
TABLE agents
SELECT public.agents.name, agents.*, "agent" FROM public.agents
SELECT a, name FROM agents AS x (a)
SELECT * FROM agents x (a, b, c, d, e)
SELECT agents.name FROM agents a
SELECT a.missing FROM agents a
SELECT missing FROM agents
SELECT agent FROM agents, tickets
SELECT 1 FROM agents, agents
SELECT x FROM (SELECT 1 AS x, 2 AS x) s
SELECT *
SELECT * FROM missing
SELECT * FROM open_tickets JOIN open_tickets o USING (number)
-- Joins
SELECT id, name FROM tickets t LEFT JOIN agents a ON t.agent = a.agent AND id > 1
SELECT id, name FROM tickets t RIGHT JOIN agents a ON t.agent < a.agent
SELECT * FROM (SELECT id, agent::bigint FROM tickets) t FULL JOIN agents USING (agent)
SELECT agent, count(*) FROM tickets FULL JOIN agents USING (agent) GROUP BY agent
SELECT agent, id, name FROM tickets NATURAL JOIN agents
SELECT * FROM agents NATURAL LEFT JOIN nothing
SELECT j.name, j.id FROM (tickets JOIN agents USING (agent)) j
SELECT t.id, a.name, b.name FROM tickets t LEFT JOIN agents a JOIN agents b ON a.agent < b.agent ON t.agent = a.agent
SELECT name, one FROM agents LEFT JOIN (SELECT 1 AS one, agent FROM tickets) t USING (agent)
SELECT 1 FROM tickets JOIN agents USING (id)
SELECT 1 FROM tickets t, agents a JOIN nothing ON t.id = n
SELECT name, id FROM agents a LEFT JOIN LATERAL (SELECT id FROM tickets WHERE agent = a.agent ORDER BY price DESC LIMIT 1) t ON true
SELECT name, s.* FROM agents a, LATERAL (SELECT count(*), max(id) FROM tickets WHERE agent = a.agent) s
SELECT name, x FROM agents a LEFT JOIN LATERAL (SELECT a.agent AS x) s ON x > 10
SELECT name, x FROM agents a, LATERAL (VALUES (agent), (agent + 1)) v (x)
SELECT 1 FROM agents a, (SELECT a.name) s
SELECT 1 FROM agents a RIGHT JOIN LATERAL (SELECT a.name) s ON true
-- Subqueries
SELECT id, (SELECT name FROM agents a WHERE a.agent = t.agent), EXISTS (SELECT 1 FROM agents WHERE agent > t.agent), agent IN (SELECT agent FROM agents), agent > ALL (SELECT agent FROM agents WHERE agent < 30), agent NOT IN (SELECT n FROM nothing) FROM tickets t
SELECT id FROM tickets WHERE agent NOT IN (SELECT agent FROM agents)
SELECT id FROM tickets WHERE (agent, id) IN (SELECT agent, max(id) FROM tickets GROUP BY 1)
SELECT id, (agent, id) NOT IN (SELECT agent, 1 FROM agents), (agent, id) = (SELECT 10, 2) FROM tickets
SELECT id FROM tickets WHERE (SELECT max(agent) FROM agents) BETWEEN agent AND agent + 10
SELECT name, ARRAY(SELECT id FROM tickets WHERE agent = a.agent ORDER BY id DESC) FROM agents a
SELECT agent, (SELECT name FROM agents a WHERE a.agent = t.agent), agent IN (SELECT 10), count(*) IN (SELECT 2) FROM tickets t GROUP BY agent
SELECT (SELECT t.id) FROM tickets t GROUP BY agent
SELECT (SELECT name FROM agents)
SELECT id, CASE WHEN id > 9 THEN (SELECT name FROM agents) END FROM tickets
SELECT (SELECT 1, 2)
SELECT 1 IN (SELECT 1, 2)
SELECT ((SELECT 1) + 1), ((SELECT 1) UNION SELECT 1), 1 IN ((SELECT 1)), 2 IN ((SELECT 1), 2)
SELECT id, (SELECT (SELECT t.id + a.agent) FROM agents a WHERE name = 'ana') FROM tickets t
-- Grouping
SELECT count(*), count(agent), count(DISTINCT agent), sum(price), avg(agent), min(body), max(status), bool_and(id > 0), sum(id) FILTER (WHERE status = 'open') FROM tickets
SELECT count(*), sum(n), array_agg(n) FROM nothing
SELECT agent, string_agg(body, ',' ORDER BY id DESC), array_agg(DISTINCT status ORDER BY status) FROM tickets GROUP BY 1
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY price), percentile_disc(0.25) WITHIN GROUP (ORDER BY id DESC), mode() WITHIN GROUP (ORDER BY status) FROM tickets
SELECT id % 2 AS odd, (id % 2) + 1, count(*) FROM tickets GROUP BY odd HAVING count(*) > 1
SELECT agent / 30 AS agent, count(*) FROM tickets GROUP BY agent
SELECT 'all' AS what, count(*) FROM tickets GROUP BY 1
SELECT 1 FROM tickets HAVING true
SELECT 1 FROM nothing GROUP BY ()
SELECT agent, status, grouping(agent, status), count(*), count(agent) FROM tickets GROUP BY CUBE (agent, status)
SELECT agent, status, sum(price) FROM tickets GROUP BY agent, ROLLUP ((status, id), body) HAVING grouping(status) = 1
SELECT n, count(*) FROM nothing GROUP BY GROUPING SETS ((), (n), ())
SELECT agent, count(*) FROM tickets GROUP BY DISTINCT ROLLUP (agent), ROLLUP (agent)
SELECT id FROM tickets GROUP BY agent
SELECT id, count(*) FROM tickets
SELECT sum(count(*)) FROM tickets
SELECT count(*) FROM tickets GROUP BY 1
SELECT 1 FROM tickets GROUP BY 2
SELECT grouping(id) FROM tickets GROUP BY agent
SELECT count() FROM tickets
SELECT sum(body) FROM tickets
SELECT percentile_cont(id) WITHIN GROUP (ORDER BY price) FROM tickets
SELECT array_agg(DISTINCT id ORDER BY agent) FROM tickets
SELECT data::json FROM tickets GROUP BY 1
-- Windows
SELECT id, row_number() OVER w, rank() OVER (ORDER BY agent), dense_rank() OVER (ORDER BY price DESC), lag(body, 1, 'none') OVER w, ntile(4) OVER w, sum(price) OVER (PARTITION BY agent), count(*) FILTER (WHERE id > 2) OVER w FROM tickets WINDOW w AS (ORDER BY id)
SELECT id, sum(id) OVER (w ROWS BETWEEN 1 PRECEDING AND 2 FOLLOWING EXCLUDE CURRENT ROW), last_value(id) OVER (w ROWS UNBOUNDED PRECEDING) FROM tickets WINDOW p AS (PARTITION BY status), w AS (p ORDER BY id)
SELECT id, count(*) OVER (ORDER BY agent RANGE 10 PRECEDING), count(*) OVER (ORDER BY price DESC RANGE BETWEEN 10 PRECEDING AND 0.5 FOLLOWING), count(*) OVER (ORDER BY created_at RANGE '2 days' PRECEDING), count(*) OVER (ORDER BY agent GROUPS 1 PRECEDING EXCLUDE TIES) FROM tickets
SELECT name, count(*) OVER (ORDER BY hired RANGE interval '5 years' PRECEDING) FROM agents
SELECT agent, sum(sum(price)) OVER (ORDER BY agent), rank() OVER (ORDER BY count(*)) FROM tickets GROUP BY agent
SELECT id FROM tickets ORDER BY rank() OVER (ORDER BY price), id
SELECT 1 FROM tickets WHERE rank() OVER () = 1
SELECT rank() FROM tickets
SELECT rank() OVER w FROM tickets
SELECT sum(rank() OVER ()) FROM tickets
SELECT sum(rank() OVER ()) OVER () FROM tickets
SELECT sum(id) OVER (ROWS -1 PRECEDING) FROM tickets
SELECT sum(id) OVER (RANGE 1 PRECEDING) FROM tickets
SELECT sum(id) OVER (ROWS BETWEEN CURRENT ROW AND 1 PRECEDING) FROM tickets
-- Order, DISTINCT and limits
SELECT id FROM tickets ORDER BY price DESC NULLS LAST, 1
SELECT -id AS id FROM tickets ORDER BY id
SELECT -id AS id FROM tickets ORDER BY id + 0
SELECT id, id FROM tickets ORDER BY id LIMIT 1 + 1 OFFSET '2'
SELECT id AS x, agent AS x FROM tickets ORDER BY x
SELECT id FROM tickets ORDER BY 'a'
SELECT id FROM tickets ORDER BY id OFFSET 4 ROWS LIMIT ALL
SELECT agent FROM tickets ORDER BY agent FETCH FIRST 3 ROWS WITH TIES
SELECT id FROM tickets ORDER BY id FETCH NEXT ROW ONLY
(SELECT id FROM tickets) ORDER BY price, id LIMIT NULL
SELECT * FROM (SELECT id FROM tickets ORDER BY id DESC LIMIT 3) s ORDER BY id
SELECT 1 LIMIT -1
SELECT 1 OFFSET -1
SELECT id FROM tickets LIMIT id
SELECT DISTINCT agent, 'a' FROM tickets ORDER BY agent DESC
SELECT DISTINCT agent FROM tickets ORDER BY id
SELECT DISTINCT ON (agent) agent, id FROM tickets ORDER BY agent, price DESC
SELECT DISTINCT ON (id % 2, status) id FROM tickets ORDER BY status, id % 2, id DESC
SELECT DISTINCT ON (agent) id FROM tickets ORDER BY id
-- Set operations, VALUES and WITH
SELECT agent FROM tickets UNION SELECT agent FROM agents UNION SELECT 1.5 ORDER BY 1
SELECT agent FROM tickets EXCEPT ALL SELECT agent FROM agents
SELECT agent FROM tickets INTERSECT ALL SELECT agent FROM tickets WHERE id > 1 UNION ALL SELECT NULL EXCEPT SELECT 10
SELECT 1 UNION SELECT '2' UNION ALL SELECT 1
SELECT NULL UNION SELECT NULL UNION SELECT 1
SELECT status FROM tickets UNION SELECT name FROM agents
(SELECT id FROM tickets ORDER BY id LIMIT 1) UNION ALL (SELECT id FROM tickets ORDER BY id DESC LIMIT 1) ORDER BY id DESC
SELECT 1 UNION SELECT 1, 2
SELECT 1 AS a UNION SELECT 2 ORDER BY a + 1
VALUES (1, 'a'), (2.5, NULL) ORDER BY -column1
VALUES (1), (1, 2)
WITH a (x) AS (SELECT agent FROM agents), b AS MATERIALIZED (SELECT x + 1 AS y FROM a) SELECT * FROM a JOIN b ON y > x
WITH agents AS (SELECT name FROM agents) SELECT * FROM agents, (WITH agents AS (SELECT 1) TABLE agents) s
WITH few AS (SELECT id FROM tickets LIMIT 2) SELECT count(*) FROM few JOIN few again USING (id)
WITH RECURSIVE plain AS (SELECT 1 UNION SELECT 2) TABLE plain
WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 10) SELECT sum(i) FROM n
SELECT id, (WITH RECURSIVE up AS (SELECT t.id AS n UNION ALL SELECT u.id FROM tickets u, up WHERE u.id = n + 4) SELECT max(n) FROM up) FROM tickets t
WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 12) SELECT string_agg(i::text, ',') FROM (SELECT i FROM n LIMIT 5) s
WITH RECURSIVE ring (i) AS (SELECT 0 UNION SELECT (i + 1) % 4 FROM ring) TABLE ring
WITH RECURSIVE chain AS (SELECT id, body AS path FROM tickets WHERE id = 1 UNION ALL SELECT t.id, path || '>' || t.id FROM chain JOIN tickets t ON t.id = chain.id + 1) TABLE chain
WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 0.5 FROM n) TABLE n
WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT a.i FROM n a, n b) TABLE n
WITH unused AS (SELECT missing) SELECT 1
WITH a AS (SELECT 1), a AS (SELECT 2) SELECT 1
SELECT id, (WITH mine AS (SELECT t.id + 1 AS n) SELECT n FROM mine) FROM tickets t
-- Set-returning functions
SELECT * FROM generate_series(1, 3), generate_series(1, 2) g, generate_series(3, 1, -2) WITH ORDINALITY AS h (x)
SELECT * FROM generate_series(timestamp '2027-01-31', '2027-03-31', '1 month') month
SELECT id, tag, n FROM tickets LEFT JOIN unnest(tags) WITH ORDINALITY t (tag, n) ON true
SELECT * FROM unnest(ARRAY[1, 2], ARRAY['a']) u (n, t), ROWS FROM (generate_series(1, 2), unnest(ARRAY[true])) r
SELECT id, e.* FROM tickets, jsonb_each(data) e WHERE id = 0 OR jsonb_typeof(data) = 'object' AND id < 0 LIMIT 0
SELECT * FROM jsonb_each('{"a": 1}'), jsonb_array_elements('[1, 2]') e, upper('a') u
SELECT e, e.value FROM jsonb_array_elements_text('["a"]') e
SELECT id, unnest(tags), generate_series(1, 2) * 2 FROM tickets
SELECT generate_series(1, generate_series(1, 3))
SELECT unnest(tags) AS tag, count(*) FROM tickets GROUP BY 1
SELECT unnest(array_agg(id)) FROM tickets ORDER BY 1 DESC LIMIT 2
SELECT id FROM tickets WHERE EXISTS (SELECT 1 FROM unnest(tags) tag WHERE tag LIKE 'ref%')
SELECT id, ARRAY(SELECT upper(tag) FROM unnest(tags) tag) FROM tickets
SELECT 1 WHERE generate_series(1, 2) = 1
SELECT CASE WHEN true THEN generate_series(1, 2) END
SELECT (jsonb_each('{"a": 1, "b": 2}')).key, (jsonb_each('{"a": 1, "b": 2}')).value
SELECT (information_schema._pg_expandarray(tags)).n, (information_schema._pg_expandarray(tags)).x FROM tickets
-- Whole rows
SELECT row_to_json(t), to_jsonb(t.*), (t).id FROM tickets t
SELECT jsonb_agg(a ORDER BY name) FROM agents a
SELECT count(DISTINCT (agent, status)), count(DISTINCT (price, body)), count((agent, NULL)) FROM tickets
SELECT array_agg(team ORDER BY name)::text, to_json(max(team))::text, octet_length(min(team)) FROM agents
SELECT ARRAY[team, NULL]::text, (ARRAY[team] || team)::text, to_json((ARRAY[team])[1])::text, ARRAY(SELECT team FROM agents ORDER BY name)::text FROM agents
SELECT concat(CASE WHEN agent > 10 THEN team END, '|', lag(team) OVER (ORDER BY name), '|', unnest(ARRAY[team])) FROM agents
SELECT name FROM agents WHERE team = ANY ('{e,west}') AND team IN ('e', 'east') AND team = ANY (ARRAY['e'::bpchar, 'x'])
SELECT a.team, b.c, count(*) FROM agents a JOIN (VALUES ('e  '::bpchar), ('east ')) b (c) ON a.team = b.c GROUP BY 1, 2
SELECT team::text FROM (SELECT team FROM agents INTERSECT SELECT 'e '::bpchar) s
SELECT team, team::text = 'e', team = ANY ('{e,x}'), team LIKE ANY ('{e,w%}'), team IS DISTINCT FROM 'e', team BETWEEN 'e' AND 'east', team = name, team = 'e'::varchar FROM agents WHERE team::text = 'e' OR team <= 'east' OR team IN (SELECT 'west  '::char(6))
SELECT team FROM agents WHERE team IS NOT DISTINCT FROM 'e'
SELECT to_json(a), a::text FROM tickets t FULL JOIN agents a USING (agent) WHERE t IS NULL OR t.id > 1
SELECT ARRAY[team, 'x'], coalesce(team, 'x') FROM agents
SELECT count(*) FROM tickets *
WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT i FROM n LIMIT 5
WITH RECURSIVE n (i) AS (SELECT 1 UNION SELECT i + 1 FROM n WHERE i < 300) SELECT count(*) FROM n
WITH chance AS (SELECT random()) SELECT a.random = b.random FROM chance a, chance b
WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 100002) SELECT * FROM n WHERE i = 2
WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n, (SELECT 1) one WHERE i < 300) SELECT * FROM n WHERE i = 200
