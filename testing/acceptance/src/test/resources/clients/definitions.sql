-- psql must print the same for Lanternfish as for PostgreSQL.
CREATE SCHEMA sales;
CREATE SCHEMA sales;
CREATE SCHEMA IF NOT EXISTS sales;
CREATE TABLE nowhere.orders (id int);
CREATE TABLE sales.orders (id int, id text);
CREATE TABLE sales.orders (id bigint NOT NULL, total numeric(8, 2) DEFAULT 0, code varchar(5), tags text[]);
CREATE TABLE sales.orders (id int);
CREATE TABLE IF NOT EXISTS sales.orders AS SELECT 1;
SELECT * FROM orders;
SET search_path = sales, public;
SELECT current_schema(), current_schemas(true);
COPY orders (id, code) FROM STDIN WITH (FORMAT csv);
1,a
2,"b,c"
3,
\.
COPY orders (id) FROM STDIN;
4
five
\.
COPY (SELECT * FROM orders ORDER BY id) TO STDOUT WITH (FORMAT csv, HEADER);
COMMENT ON TABLE orders IS 'What was bought';
COMMENT ON COLUMN orders.code IS 'Short';
SELECT obj_description('orders'::regclass), col_description('sales.orders'::regclass, 3);
SELECT 'missing'::regclass;
SELECT to_regclass('missing'), to_regclass('Sales.Orders');
SELECT to_regclass(current_database() || '.sales.orders'), ('"' || current_database() || '"."sales"."orders"')::regclass;
\d orders
\dt sales.*
SELECT column_name, data_type, is_nullable, character_maximum_length, numeric_precision, numeric_scale, udt_name
FROM information_schema.columns WHERE table_name = 'orders' ORDER BY ordinal_position;

CREATE VIEW coded AS SELECT * FROM orders WHERE code IS NOT NULL;
CREATE VIEW counted (n) AS SELECT count(*) FROM coded;
\dv sales.*
\d counted
ALTER TABLE orders ADD COLUMN state text NOT NULL DEFAULT 'new';
ALTER TABLE orders ADD COLUMN needed int NOT NULL;
ALTER TABLE orders ADD COLUMN state text;
ALTER TABLE orders RENAME COLUMN code TO label;
ALTER TABLE orders RENAME TO purchases;
SELECT * FROM purchases ORDER BY id;
SELECT * FROM coded ORDER BY id;
SELECT * FROM counted;
CREATE OR REPLACE VIEW counted (n) AS SELECT count(*) + 1 FROM coded;
CREATE OR REPLACE VIEW counted (n) AS SELECT 'text';
SELECT * FROM counted;
ALTER TABLE purchases DROP COLUMN label;
DROP TABLE purchases;
DROP TABLE coded;
DROP VIEW coded CASCADE;
SELECT * FROM counted;
ALTER TABLE purchases ALTER COLUMN label SET NOT NULL;
ALTER TABLE purchases ALTER COLUMN total SET NOT NULL, ALTER COLUMN id TYPE text, DROP COLUMN tags;
ALTER TABLE purchases ALTER COLUMN label TYPE varchar(1);
ALTER TABLE purchases ALTER COLUMN total DROP DEFAULT;
ALTER TABLE purchases DROP COLUMN missing;
ALTER TABLE IF EXISTS missing DROP COLUMN missing;
INSERT INTO purchases (id) VALUES ('x');
INSERT INTO purchases (id, total) VALUES ('x', 1.005);
VACUUM purchases;
SELECT * FROM purchases ORDER BY id;

CREATE TEMPORARY TABLE purchases AS SELECT 'x'::text AS id, 2 AS total UNION ALL SELECT 'y', 3;
SELECT to_regclass('pg_temp.purchases');
MERGE INTO sales.purchases p USING purchases n ON p.id = n.id
WHEN MATCHED THEN UPDATE SET total = n.total WHEN NOT MATCHED THEN INSERT (id, total) VALUES (n.id, n.total);
DELETE FROM sales.purchases WHERE id < '3';
UPDATE sales.purchases SET total = 0 WHERE false;
DROP TABLE purchases;
SELECT * FROM purchases ORDER BY id;
TRUNCATE purchases;
SELECT count(*) FROM purchases;
DROP SCHEMA sales;
DROP SCHEMA sales CASCADE;
DROP TABLE IF EXISTS sales.purchases;
DROP TABLE pg_class;

CREATE TABLE public.typed (a timestamp(3), b time(0), c numeric(5, -1), d char(2)[], e interval(2));
SELECT attname, atttypmod, format_type(atttypid, atttypmod) FROM pg_attribute
WHERE attrelid = to_regclass('typed') AND attnum > 0 ORDER BY attnum;
SELECT has_table_privilege('typed', 'select, insert'), has_table_privilege('typed'::regclass, 'DELETE');
SELECT pg_relation_size('typed'), pg_size_pretty(10240::bigint), pg_size_pretty(50000000000);
