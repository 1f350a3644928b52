-- A view holds on to only the columns that it uses. psql must print the same as for PostgreSQL.
CREATE SCHEMA held;
SET search_path = held;
CREATE TABLE t (a int, b int, c int, d int);
CREATE TABLE u (d int, e int);
INSERT INTO t VALUES (1, 2, 3, 4), (5, 6, 7, 8);
INSERT INTO u VALUES (4, 3), (0, 0);

-- For each query: which columns can go, and what the view gives without each.
CREATE TABLE queries AS SELECT * FROM unnest(ARRAY[
  'SELECT c FROM t',
  'SELECT * FROM t',
  'TABLE t',
  'SELECT count(*) FROM t',
  'SELECT c FROM t WHERE b > 2 ORDER BY a',
  'SELECT b AS a FROM t ORDER BY a',
  'SELECT max(b) AS a FROM t GROUP BY a HAVING sum(d) > 4',
  'SELECT DISTINCT ON (b) d FROM t',
  'SELECT count(*) FILTER (WHERE b > 2) OVER (PARTITION BY d) FROM t',
  'SELECT CASE WHEN false THEN b ELSE d END FROM t',
  'SELECT e FROM t JOIN u USING (d)',
  'SELECT b FROM t NATURAL FULL JOIN u',
  'SELECT u.* FROM t LEFT JOIN u ON c = e',
  'SELECT c FROM (SELECT * FROM t) s',
  'SELECT c FROM (SELECT b, c FROM t) s',
  'SELECT e FROM u WHERE EXISTS (SELECT * FROM t)',
  'SELECT e FROM u WHERE EXISTS (SELECT 1 FROM t WHERE c = e)',
  'SELECT (SELECT max(e) + b FROM u) FROM t',
  'SELECT g FROM t, LATERAL generate_series(1, c, 3) g',
  'WITH unread AS (SELECT a FROM t) SELECT d FROM t',
  'WITH t AS (SELECT 1 AS a, c FROM t) SELECT a FROM t',
  'SELECT b FROM t UNION SELECT c FROM held.t',
  'SELECT x.b, y.d FROM t x JOIN t y ON x.b < y.b',
  'SELECT r FROM t AS x (p, q, r)',
  'SELECT s, e FROM (t CROSS JOIN u) AS j (p, q, r, s, v)',
  'SELECT d FROM t TABLESAMPLE BERNOULLI (100)']) WITH ORDINALITY AS q (query, n);
\set ON_ERROR_ROLLBACK on
SELECT 'BEGIN', 'CREATE VIEW v AS ' || query, 'ALTER TABLE t DROP COLUMN ' || name, 'SELECT * FROM v ORDER BY 1', 'ROLLBACK'
FROM queries, unnest(ARRAY['a', 'b', 'c', 'd']) AS name ORDER BY n, name \gexec
\set ON_ERROR_ROLLBACK off

-- Views made at different times follow drops, new types, renames and new columns with old names.
CREATE VIEW early AS SELECT r, d FROM t AS x (p, q, r);
ALTER TABLE t ALTER COLUMN c TYPE bigint;
ALTER TABLE t ALTER COLUMN c TYPE int;
ALTER TABLE t ALTER COLUMN b TYPE text;
ALTER TABLE t DROP COLUMN a;
ALTER TABLE t ADD COLUMN a int DEFAULT 9;
CREATE VIEW late AS SELECT d, a FROM t;
ALTER TABLE t RENAME COLUMN b TO gone;
ALTER TABLE t RENAME COLUMN c TO b;
ALTER TABLE t RENAME TO renamed;
ALTER TABLE renamed DROP COLUMN b RESTRICT;
ALTER TABLE renamed DROP COLUMN a;
ALTER TABLE renamed DROP COLUMN gone, DROP COLUMN d;
ALTER TABLE renamed ADD COLUMN brief int, DROP COLUMN brief;
ALTER TABLE renamed ALTER COLUMN gone SET NOT NULL, ADD COLUMN gone int DEFAULT 0, DROP COLUMN gone;
ALTER TABLE renamed DROP COLUMN gone;
SELECT * FROM renamed ORDER BY 1;
SELECT * FROM early WHERE d > 4;
SELECT * FROM late WHERE d > 4;

-- CASCADE drops the views that use the column and those that read them, and no others.
CREATE VIEW above_early AS SELECT d FROM early;
CREATE VIEW above_late AS SELECT d FROM late;
BEGIN;
ALTER TABLE renamed DROP COLUMN d CASCADE;
SELECT count(*) FROM pg_views WHERE schemaname = 'held';
ROLLBACK;
ALTER TABLE renamed DROP COLUMN b CASCADE;
SELECT viewname FROM pg_views WHERE schemaname = 'held' ORDER BY 1;
SELECT * FROM above_late ORDER BY 1;

-- A view that is replaced lets go of its old columns.
CREATE OR REPLACE VIEW late AS SELECT d, 0 AS a FROM renamed;
ALTER TABLE renamed DROP COLUMN a;
SELECT * FROM late ORDER BY 1;
DROP SCHEMA held CASCADE;
