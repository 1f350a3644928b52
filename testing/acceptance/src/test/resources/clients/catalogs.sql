-- psql must print the same for Lanternfish as for PostgreSQL.
CREATE ROLE readers;
CREATE ROLE reader;
CREATE ROLE outsider;
GRANT readers TO reader;
GRANT reader TO readers;
GRANT reader TO reader;
CREATE SCHEMA shop;
SET search_path = shop;
CREATE TABLE items (id bigint NOT NULL, code varchar(5), note text DEFAULT NULL, price numeric(6, 2), at timestamp);
CREATE TABLE stock AS SELECT 1 AS id WITH NO DATA;
CREATE VIEW cheap AS SELECT id FROM items WHERE price < 1 AND id IN (SELECT id FROM shop.items);
CREATE VIEW offers AS SELECT id FROM cheap JOIN stock USING (id);
ALTER TABLE stock RENAME TO shelves;
GRANT USAGE ON SCHEMA shop TO readers;
GRANT SELECT, INSERT ON items TO readers;
GRANT SELECT ON cheap TO PUBLIC;
GRANT SELECT ON shelves TO outsider;
ALTER TABLE shelves OWNER TO outsider;

SELECT * FROM information_schema.columns WHERE false;
SELECT * FROM information_schema.tables WHERE false;
SELECT * FROM information_schema.views WHERE false;
SELECT * FROM information_schema.table_privileges WHERE false;
SELECT column_name, character_octet_length, dtd_identifier, is_updatable
FROM information_schema.columns WHERE table_name = 'items' ORDER BY ordinal_position;
SELECT table_name, replace(grantee, current_user, 'me') AS who, privilege_type, is_grantable, with_hierarchy
FROM information_schema.table_privileges
WHERE table_schema = 'shop' AND privilege_type NOT IN ('REFERENCES', 'TRIGGER') ORDER BY 1, 2, 3;
SELECT split_part(relacl[2]::text, '/', 1) FROM pg_class WHERE relname IN ('items', 'cheap', 'shelves') ORDER BY relname;

SELECT rolname, relname, has_table_privilege(rolname, c.oid, 'select'), has_table_privilege(r.oid, c.oid::regclass, 'DELETE, insert')
FROM pg_roles r, pg_class c WHERE rolname IN ('reader', 'outsider') AND relnamespace = 'shop'::regnamespace ORDER BY 1, 2;
SELECT has_schema_privilege('shop', 'CREATE'), has_schema_privilege('reader', 'shop', 'USAGE'),
  has_schema_privilege('reader', 'shop', 'CREATE'), has_schema_privilege('outsider', 'pg_catalog', 'USAGE');
SELECT pg_has_role('reader', 'readers', 'member'), pg_has_role('readers', 'reader', 'USAGE'), pg_has_role('reader', 'member');
SELECT has_table_privilege('nobody', 'items', 'SELECT');
SELECT has_table_privilege('reader', 'nothing', 'SELECT');
SELECT has_table_privilege('reader', 'items', NULL), 'reader'::regrole;
SELECT roleid::regrole, member::regrole FROM pg_auth_members WHERE member = 'reader'::regrole;

SELECT DISTINCT r.ev_class::regclass::text, d.refobjid::regclass::text, d.deptype
FROM pg_rewrite r JOIN pg_depend d ON d.objid = r.oid AND d.classid = 'pg_rewrite'::regclass
JOIN pg_class v ON v.oid = r.ev_class
WHERE d.refclassid = 'pg_class'::regclass AND v.relnamespace = 'shop'::regnamespace ORDER BY 1, 2;
\d offers
\df
\df lpad
CREATE FUNCTION discounted(price numeric, "Share" float8 DEFAULT 0.1) RETURNS numeric RETURN price * (1 - "Share");
\df
SELECT ordinal_position, parameter_mode, parameter_name, data_type, udt_name, parameter_default
FROM information_schema.parameters JOIN information_schema.routines USING (specific_name) WHERE routine_name = 'discounted' ORDER BY 1;
REVOKE EXECUTE ON FUNCTION discounted FROM PUBLIC;
GRANT EXECUTE ON FUNCTION discounted TO readers;
SELECT rolname, has_function_privilege(rolname, 'discounted'::regproc::oid, 'EXECUTE') FROM pg_roles WHERE rolname IN ('reader', 'outsider') ORDER BY 1;
SELECT pg_get_functiondef('discounted'::regproc::oid) AS made \gset
:made;
COMMENT ON FUNCTION discounted IS 'on offer';
SELECT obj_description('discounted'::regproc::oid, 'pg_proc');
DROP FUNCTION discounted;
SELECT information_schema._pg_truetypid(a.*, t.*), information_schema._pg_truetypmod(a.*, t.*),
  information_schema._pg_datetime_precision(t.oid, atttypmod)
FROM pg_attribute a JOIN pg_type t ON t.oid = atttypid WHERE attrelid = 'items'::regclass AND attnum > 0 ORDER BY attnum;
CREATE TEMP TABLE passing (id int);
SET ROLE NONE;
SET SESSION AUTHORIZATION DEFAULT;
DISCARD TEMP;
SELECT to_regclass('passing');
\df row_number
\df cardinality
\df pg_backend_pid
SELECT routine_name, routine_type, data_type FROM information_schema.routines
WHERE routine_name IN ('initcap', 'bool_and', 'version') ORDER BY 1;

COPY items (id, code) FROM STDIN WITH (FORMAT csv);
,a
\.
COPY items TO STDOUT WITH (FORMAT csv, FORCE_NULL (code));
COPY items TO STDOUT WITH (HEADER match);
BEGIN;
SET transaction_isolation = 'repeatable read';
SET transaction_read_only = on;
SHOW transaction_isolation;
SELECT count(*) FROM items;
SET TRANSACTION READ WRITE;
ROLLBACK;
DROP SCHEMA shop CASCADE;
DROP ROLE readers, reader, outsider;
CREATE TABLE odd_names (" a" text, a text, "a,b" text, b text);
COPY odd_names FROM STDIN (FORMAT csv, FORCE_NULL (" a", "a,b"));
"","","",""
\.
SELECT " a" IS NULL AS spaced, a IS NULL AS a, "a,b" IS NULL AS pair, b IS NULL AS b FROM odd_names;
DROP TABLE odd_names;
