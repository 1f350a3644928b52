-- Functions, LIKE and RETURNING. Each statement builds on those before it.
CREATE TABLE items (id integer NOT NULL DEFAULT 7, name varchar(10), price numeric(6,2) DEFAULT 1.5)
INSERT INTO items VALUES (1, 'a', 1), (2, 'b', 2.5), (3, NULL, NULL), (4, 'a', 4) RETURNING *
INSERT INTO items DEFAULT VALUES RETURNING id + 1 AS next, price, 'x', items.name
INSERT INTO items AS i SELECT id + 10, upper(name), price * 1.111 FROM items RETURNING i.*, (SELECT count(*) FROM items)
INSERT INTO items SELECT 1 WHERE false RETURNING id
INSERT INTO items VALUES (NULL) RETURNING id
INSERT INTO items VALUES (20) RETURNING count(*)
INSERT INTO items VALUES (20) RETURNING 1 / (id - 20)
INSERT INTO items VALUES (20) RETURNING missing
UPDATE items SET price = price * 1.005 WHERE id > 10 RETURNING id, price, ARRAY[id], to_jsonb(items), interval '1 day' * id, 'a'::name, pg_typeof(price)::text
UPDATE items i SET name = v.name FROM (VALUES (11, 'x'), (12, 'y')) v (id, name) WHERE v.id = i.id RETURNING *
DELETE FROM items USING (VALUES (11, 'gone')) v (n, note) WHERE id = n RETURNING *
DELETE FROM items WHERE id > 10 RETURNING name, price
DELETE FROM items WHERE false RETURNING name
COMMENT ON COLUMN items.name IS 'shown'
CREATE TABLE alike (first int, LIKE items, last text)
CREATE TABLE same (LIKE items INCLUDING ALL)
CREATE TABLE nearly (LIKE items INCLUDING ALL EXCLUDING DEFAULTS)
CREATE TABLE twice (id int, LIKE items)
CREATE TABLE schemas (LIKE pg_namespace)
SELECT oid, nspname FROM schemas
CREATE TABLE lost (LIKE missing)
INSERT INTO alike DEFAULT VALUES
INSERT INTO alike (id, name) VALUES (1, 'n') RETURNING *
INSERT INTO same DEFAULT VALUES RETURNING *
INSERT INTO nearly DEFAULT VALUES
SELECT col_description('same'::regclass, 2), col_description('alike'::regclass, 3)
CREATE FUNCTION twice(n integer) RETURNS bigint RETURN n + n
CREATE FUNCTION twice(n integer) RETURNS bigint RETURN n
CREATE FUNCTION twice(t text) RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT t || twice.t || $1 $$
CREATE FUNCTION twice(double precision) RETURNS double precision RETURN 2 * $1
SELECT id, twice(id), twice(name), twice('5'), twice(price) FROM items
SELECT twice(true)
SELECT twice(1, 2)
SELECT twice(id), count(*) FROM items GROUP BY id HAVING twice(count(*)::int) > 0
SELECT twice(name) || '!', count(*) FROM items GROUP BY twice(name)
SELECT twice(id) FROM items GROUP BY name
SELECT twice(id) OVER () FROM items
SELECT * FROM items, twice(id), definitions.twice(name) AS t
CREATE FUNCTION label(name text, prefix text DEFAULT '#', suffix text = '') RETURNS text STRICT RETURN concat(prefix, name, suffix)
SELECT label(name), label(name, suffix => '.'), label(suffix => '.', name => 'n', prefix => name) FROM items
SELECT label(prefix => 'x')
SELECT label('a', name => 'b')
CREATE FUNCTION price_of(wanted text) RETURNS numeric LANGUAGE sql STABLE AS 'SELECT price FROM items WHERE name = wanted ORDER BY price DESC;'
CREATE FUNCTION shadowed(id int) RETURNS bigint RETURN (SELECT count(*) FROM items WHERE id > shadowed.id)
CREATE FUNCTION nested(t text) RETURNS numeric LANGUAGE sql STABLE BEGIN ATOMIC SELECT price_of(lower(t)) + 1; END
SELECT id, price_of(name), shadowed(id), nested(name) FROM items
SELECT name, nested(name), shadowed(count(*)::int) FROM items GROUP BY name
SELECT price_of(name) + 1, count(*) FROM items GROUP BY price_of(name) HAVING price_of(name) > 0
SELECT nested(name) FROM items GROUP BY id
SELECT id FROM items i WHERE EXISTS (SELECT FROM same WHERE shadowed(i.id) > 2)
UPDATE items SET price = twice(id) WHERE nested(name) > 4 RETURNING label(name), price
CREATE FUNCTION wrong() RETURNS int RETURN true
CREATE FUNCTION wrong() RETURNS int RETURN missing
CREATE FUNCTION wrong(a int, a int) RETURNS int RETURN 1
CREATE FUNCTION wrong(a int DEFAULT 1, b int) RETURNS int RETURN 1
CREATE FUNCTION wrong() RETURNS int RETURN $1
CREATE OR REPLACE FUNCTION twice(n integer) RETURNS integer RETURN n
CREATE OR REPLACE FUNCTION twice(m integer) RETURNS bigint RETURN m
CREATE VIEW doubled AS SELECT twice(id) AS id, twice(name) AS name FROM items
CREATE OR REPLACE FUNCTION twice(n integer) RETURNS bigint RETURN n * 20
ALTER FUNCTION twice(text) RENAME TO thrice
ALTER TABLE items RENAME id TO number
CREATE FUNCTION twice(t varchar) RETURNS text RETURN 'a better fit'
SELECT *, thrice('a'), shadowed(2) FROM doubled
CREATE TABLE "twice" (LIKE doubled)
SELECT proname, pg_get_function_arguments(oid), pg_get_function_result(oid), proisstrict FROM pg_proc WHERE pronamespace = 'definitions'::regnamespace AND proname <> 'label'
SELECT relname FROM pg_class WHERE relnamespace = 'definitions'::regnamespace
DROP TABLE "Sales (2026)"
CREATE TABLE "odd(...)" (id int)
INSERT INTO "odd(...)" VALUES (1) RETURNING id
DROP FUNCTION twice(integer[], timestamptz)
DROP FUNCTION twice
DROP FUNCTION twice(boolean)
DROP FUNCTION IF EXISTS twice(boolean), missing
DROP FUNCTION twice(n int4)
DROP FUNCTION price_of
ALTER TABLE items DROP number
DROP FUNCTION thrice CASCADE
TABLE doubled
DROP FUNCTION nested, price_of
DROP TABLE items CASCADE
SELECT shadowed(1)
SELECT routine_name FROM information_schema.routines WHERE routine_schema = 'definitions'
CREATE TABLE tree AS SELECT id, nullif(id / 2, 0) AS up FROM generate_series(1, 9) id
CREATE FUNCTION above(p int) RETURNS int STRICT STABLE RETURN coalesce((SELECT up FROM tree WHERE id = p), -p)
CREATE FUNCTION spanned(p int, q int) RETURNS bigint AS $$ SELECT count(*) + q FROM tree WHERE id BETWEEN p AND p + q $$ LANGUAGE sql
SELECT id, above(above(above(id))), spanned(above(id), above(above(id))) FROM tree
SELECT id FROM tree WHERE above(above(id)) BETWEEN 1 AND 2 OR above(above(up)) IN (SELECT above(above(id)) FROM tree)
SELECT above(above(up)), above(above(max(id))), count(*) FROM tree GROUP BY up HAVING above(above(up)) <> 1
SELECT above(above(id)), sum(above(above(id + 1))) FROM tree GROUP BY ROLLUP (above(above(id)))
SELECT id, CASE WHEN up > 4 THEN above((SELECT id FROM tree WHERE up = t.up)) END FROM tree t
SELECT id, CASE WHEN id <> 3 THEN above(above(id) / (id - 3)) END FROM tree
SELECT a.id, b.id FROM tree a LEFT JOIN tree b ON above(above(a.id)) = above(above(b.id + 1))
WITH w AS (SELECT id, above(above(id)) AS n FROM tree ORDER BY 2, 1 LIMIT 6) SELECT * FROM w JOIN w v USING (n)
VALUES (above((SELECT max(id) FROM tree))), (above(above(NULL)))
UPDATE tree SET up = up + 0 * above(above(id)) WHERE above(above(id)) > 0 RETURNING *, above(above(up))
-- A value that merely equals a key is not that key.
CREATE TABLE amounts AS SELECT * FROM (VALUES (1, 10), (1, 20), (2, NULL), (2, 2), (2, NULL), (2, 3), (2, 4), (3, NULL)) v (g, x)
SELECT 2026 AS year, 2026 AS budget_year, sum(x) FROM amounts GROUP BY ROLLUP (1)
SELECT 'a' AS first, 'a' AS second, 'a' AS third, sum(x) FROM amounts GROUP BY CUBE (third, 1)
CREATE FUNCTION second_of(a int, b int) RETURNS int AS 'SELECT b FROM amounts GROUP BY ROLLUP (a) ORDER BY a NULLS FIRST' LANGUAGE sql
SELECT second_of(5, 5)
SELECT x, second_of(x, x) FROM amounts
-- The first argument that is not NULL counts, and the buckets start at its row.
SELECT g, x, ntile(x) OVER (PARTITION BY g ORDER BY x NULLS FIRST) FROM amounts
-- A default keeps the value that it had in the column's first type.
CREATE TABLE retyped (at date DEFAULT '2024-01-02 10:00', n numeric(4, 1) DEFAULT '1.25', b boolean DEFAULT 'y', later date DEFAULT NULL)
ALTER TABLE retyped ALTER at TYPE timestamp, ALTER n TYPE numeric(6, 3), ALTER b TYPE text, ALTER later TYPE timestamp
INSERT INTO retyped DEFAULT VALUES RETURNING *
CREATE FUNCTION thirds(a int, z int) RETURNS bigint RETURN (SELECT count(*) / 3 FROM generate_series(a, 2 * z))
SELECT DISTINCT ON (thirds(g, g)) g FROM generate_series(1, 9) g ORDER BY thirds(g, g), g DESC
SELECT DISTINCT ON ((SELECT count(*) / 3 FROM generate_series(1, g))) g FROM generate_series(1, 9) g ORDER BY (SELECT count(*) / 3 FROM generate_series(1, g)), g
SELECT DISTINCT ON (thirds(g, g)) g FROM generate_series(1, 9) g ORDER BY thirds(g, 1), g
