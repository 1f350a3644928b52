-- Full joins.
SELECT l.id, r.id FROM (SELECT id, thread, body FROM posts WHERE id < 30 AND ai_filter(body, 'Late?')) l FULL JOIN (SELECT id, post FROM replies WHERE id < 100 AND id % 5 > 1 AND ai_filter(body, 'Rude?')) r ON l.thread = r.post
SELECT l.id, r.id FROM (SELECT id, thread, body FROM posts WHERE id < 30 AND ai_filter(body, 'Late?')) l FULL JOIN (SELECT id, post FROM replies WHERE id < 100 AND id % 5 > 1 AND ai_filter(body, 'Rude?')) r ON nullif(l.thread, 4) = r.post AND l.id % 2 = r.id % 2 AND l.id < 20
SELECT r.id, l.id FROM (SELECT id, thread, body FROM posts WHERE id < 30 AND ai_filter(body, 'Late?')) l FULL JOIN (SELECT id, post FROM replies WHERE id < 100 AND id % 5 > 1 AND ai_filter(body, 'Rude?')) r ON l.thread::bigint = r.post
SELECT l.id, r.id FROM (SELECT id, thread, body FROM posts WHERE id < 30 AND ai_filter(body, 'Late?')) l FULL JOIN (SELECT id, post FROM replies WHERE id < 100 AND id % 5 > 1 AND ai_filter(body, 'Rude?')) r ON l.id = r.post WHERE l.id IS NULL OR r.id IS NULL
SELECT l.one, r.id FROM (SELECT id, 1 AS one FROM (SELECT id, thread, body FROM posts WHERE id < 30 AND ai_filter(body, 'Late?')) l) l FULL JOIN (SELECT id, post FROM replies WHERE id < 100 AND id % 5 > 1 AND ai_filter(body, 'Rude?')) r ON l.id = r.post
SELECT r.id, l.s FROM (SELECT id, ai_summarize(body) AS s FROM (SELECT id, thread, body FROM posts WHERE id < 30 AND ai_filter(body, 'Late?')) l) l FULL JOIN (SELECT id, post FROM replies WHERE id < 100 AND id % 5 > 1 AND ai_filter(body, 'Rude?')) r ON l.id = r.post
SELECT l.k, r.k FROM (SELECT id * 1.0 AS k FROM (SELECT id, thread, body FROM posts WHERE id < 30 AND ai_filter(body, 'Late?')) l) l FULL JOIN (SELECT post * 1.00 AS k FROM (SELECT id, post FROM replies WHERE id < 100 AND id % 5 > 1 AND ai_filter(body, 'Rude?')) r) r ON l.k = r.k
SELECT k, r.k FROM (SELECT id * 1.0 AS k FROM (SELECT id, thread, body FROM posts WHERE id < 30 AND ai_filter(body, 'Late?')) l) l FULL JOIN (SELECT post * 1.00 AS k FROM (SELECT id, post FROM replies WHERE id < 100 AND id % 5 > 1 AND ai_filter(body, 'Rude?')) r) r USING (k)
SELECT l.id, r.id, l.j::text FROM (SELECT id, to_json(body) AS j FROM (SELECT id, thread, body FROM posts WHERE id < 30 AND ai_filter(body, 'Late?')) l) l FULL JOIN (SELECT id, post FROM replies WHERE id < 100 AND id % 5 > 1 AND ai_filter(body, 'Rude?')) r ON l.id = r.post
SELECT l.id, count(r.id) FROM (SELECT id, thread, body FROM posts WHERE id < 30 AND ai_filter(body, 'Late?')) l FULL JOIN (SELECT id, post FROM replies WHERE id < 100 AND id % 5 > 1 AND ai_filter(body, 'Rude?')) r ON l.id = r.post GROUP BY 1
SELECT q.id, concat(l.id, '/', r.id) FROM (SELECT id, thread, body FROM posts WHERE id < 30 AND ai_filter(body, 'Late?')) l FULL JOIN (SELECT id, post FROM replies WHERE id < 100 AND id % 5 > 1 AND ai_filter(body, 'Rude?')) r ON l.id = r.post FULL JOIN quotas q ON q.id = l.id
SELECT thread, count(*) FROM (SELECT id, thread, body FROM posts WHERE id < 30 AND ai_filter(body, 'Late?')) l GROUP BY ROLLUP (thread)
-- Unions.
SELECT id / 8, 0 FROM posts p WHERE id < 40 AND EXISTS (SELECT FROM replies WHERE post = p.id AND ai_filter(body, 'Rude?')) UNION SELECT n, 0 FROM quotas
SELECT DISTINCT a, 1 FROM (SELECT id / 8 AS a, id AS b FROM posts p WHERE id < 40 AND EXISTS (SELECT FROM replies WHERE post = p.id AND ai_filter(body, 'Rude?')) UNION SELECT 9, 9) u
SELECT a, 1 FROM (SELECT id / 8 AS a, id % 2 AS b FROM posts p WHERE id < 40 AND EXISTS (SELECT FROM replies WHERE post = p.id AND ai_filter(body, 'Rude?')) UNION SELECT 0, 1) u
SELECT DISTINCT a / 8, b FROM (SELECT id AS a, 0 AS b FROM posts p WHERE id < 40 AND EXISTS (SELECT FROM replies WHERE post = p.id AND ai_filter(body, 'Rude?')) UNION ALL SELECT 99, 9) u
SELECT -a, b FROM (SELECT id AS a, thread AS b FROM posts p WHERE id < 40 AND EXISTS (SELECT FROM replies WHERE post = p.id AND ai_filter(body, 'Rude?')) UNION ALL SELECT id, n FROM quotas) u WHERE b % 3 = 0
SELECT a, b FROM (SELECT id AS a, body AS b FROM posts p WHERE id < 40 AND EXISTS (SELECT FROM replies WHERE post = p.id AND ai_filter(body, 'Rude?')) UNION SELECT 1, 'x') u WHERE ai_filter(b, 'Late?')
SELECT a, 12 / b FROM (SELECT id AS a, id % 3 AS b FROM posts p WHERE id < 40 AND EXISTS (SELECT FROM replies WHERE post = p.id AND ai_filter(body, 'Rude?')) UNION SELECT id, n FROM quotas) u WHERE b > 0
SELECT id / 8, id / 8 FROM posts p WHERE id < 40 AND EXISTS (SELECT FROM replies WHERE post = p.id AND ai_filter(body, 'Rude?')) UNION SELECT n, n FROM quotas UNION ALL SELECT 0, 0
-- Random answers.
SELECT id, n FROM quotas WHERE n + 3 IN (SELECT post FROM replies WHERE id < 90 AND ai_filter(body, 'Rude?', model => 'warm'))
SELECT thread, id FROM posts WHERE (thread, id % 2) IN (SELECT post::bigint, id % 3 FROM replies WHERE id < 90 AND ai_filter(body, 'Rude?', model => 'warm'))
SELECT id, n FROM quotas q WHERE EXISTS (SELECT FROM replies WHERE post = q.id AND id > 5 * n AND id < 90 AND ai_filter(body, 'Rude?', model => 'warm'))
-- A count for each row.
SELECT q.id, s.id FROM quotas q, LATERAL (SELECT id FROM posts WHERE id < 60 AND ai_filter(body, 'Late?') ORDER BY id LIMIT nullif(q.n, 2) OFFSET nullif(q.n, 1)) s
SELECT q.id, s.id FROM quotas q, LATERAL (SELECT id FROM posts WHERE id < 60 AND ai_filter(body, 'Late?') ORDER BY id LIMIT 6 / q.n) s WHERE q.n > 0
SELECT q.id, s.id FROM quotas q, LATERAL (SELECT id FROM posts WHERE id < 60 AND ai_filter(body, 'Late?') AND thread > q.id ORDER BY id LIMIT (SELECT 2) OFFSET q.n) s
SELECT q.id, s.id FROM quotas q, LATERAL (SELECT id FROM posts WHERE id < 60 AND ai_filter(body, 'Late?') ORDER BY id LIMIT (SELECT n FROM quotas WHERE id > q.id ORDER BY id LIMIT 1)) s
SELECT q.id, s.id FROM quotas q, LATERAL (SELECT id FROM posts WHERE id < 60 AND ai_filter(body, 'Late?') ORDER BY id LIMIT q.n) s WHERE q.id > 99
SELECT l.id, s.id FROM (SELECT id, thread, body FROM posts WHERE id < 30 AND ai_filter(body, 'Late?')) l, LATERAL (SELECT id FROM posts WHERE id < 60 AND ai_filter(body, 'Late?') ORDER BY id DESC LIMIT l.thread % 3) s
SELECT q.id, CASE WHEN n > 0 THEN (SELECT sum(id) FROM (SELECT id FROM posts WHERE id < 60 AND ai_filter(body, 'Late?') ORDER BY id LIMIT q.n - 1) s) END FROM quotas q
SELECT q.id, (SELECT sum(s.id) FROM quotas r, LATERAL (SELECT id FROM posts WHERE id < 60 AND ai_filter(body, 'Late?') ORDER BY id LIMIT q.n + r.n) s WHERE r.id < q.id) FROM quotas q
SELECT q.id, (SELECT sum(id) FROM (SELECT id, rank() OVER (PARTITION BY id % 2 ORDER BY id / 8) AS k FROM posts WHERE id < 60 AND ai_filter(body, 'Late?')) w WHERE k < q.n) FROM quotas q
SELECT q.id, (SELECT sum(id) FROM (SELECT id, row_number() OVER (ORDER BY id) AS k FROM posts WHERE id < 60 AND ai_filter(body, 'Late?') AND id > q.id) w WHERE k = q.n) FROM quotas q
