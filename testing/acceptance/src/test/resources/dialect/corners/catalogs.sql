-- A relation's name is parsed, and printed, as SQL.
CREATE TABLE größen (n int)
CREATE TABLE "Mixed" (n int)
CREATE TABLE "order" (n int)
CREATE TABLE cost$ (n int)
SELECT to_regclass(name)::text FROM unnest(ARRAY['größen', 'CATALOGS."Mixed"', ' catalogs . "order" ', 'Cost$', 'mixed']) name
SELECT has_table_privilege('größen', 'SELECT'), '"order"'::regclass::text
-- A materialized view depends on what it reads, and the standard's catalog does not list it.
CREATE MATERIALIZED VIEW sizes AS TABLE größen
SELECT DISTINCT ev_class::regclass::text FROM pg_depend JOIN pg_rewrite ON pg_rewrite.oid = objid WHERE refobjid = 'größen'::regclass
SELECT count(*) FROM information_schema.tables WHERE table_name = 'sizes'
-- NULL resets a setting.
SET statement_timeout = '1min'
SELECT set_config('statement_timeout', NULL, NULL)
SHOW statement_timeout
SELECT set_config(NULL, '1', false)
