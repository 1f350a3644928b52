-- The kinds of statement that dbt's models need. psql must print the same as for PostgreSQL.
CREATE ROLE viewers;
CREATE SCHEMA IF NOT EXISTS "dw";
SELECT count(*) FROM pg_namespace WHERE nspname = 'dw';

-- A seed.
CREATE TABLE "dw"."seed" ("id" integer, "state" varchar(6), "seen" timestamp without time zone);
TRUNCATE TABLE "dw"."seed";
INSERT INTO "dw"."seed" ("id", "state", "seen") VALUES (1, 'open', '2026-01-01'::timestamp), (2, 'closed', NULL);

-- A table and a view are built under another name, and swapped in.
BEGIN;
CREATE UNLOGGED TABLE "dw"."facts__new" AS (SELECT * FROM "dw"."seed");
ALTER TABLE "dw"."facts__new" RENAME TO "facts";
CREATE VIEW "dw"."report__new" AS (SELECT id FROM "dw"."facts");
ALTER TABLE "dw"."report__new" RENAME TO "report";
COMMIT;

-- The next run must know which views its cascade will drop.
SELECT DISTINCT reader.relname, source.relname
FROM pg_class reader
JOIN pg_depend own ON own.refobjid = reader.oid AND own.deptype = 'i' AND own.classid = 'pg_rewrite'::regclass
JOIN pg_depend used ON used.objid = own.objid AND used.deptype = 'n' AND used.refclassid = 'pg_class'::regclass
JOIN pg_class source ON source.oid = used.refobjid AND source.oid <> reader.oid
JOIN pg_namespace n ON n.oid = reader.relnamespace
WHERE n.nspname NOT LIKE 'pg\_%' AND n.nspname = 'dw';
BEGIN;
CREATE TABLE "dw"."facts__new" AS (SELECT * FROM "dw"."seed");
ALTER TABLE "dw"."facts" RENAME TO "facts__old";
ALTER TABLE "dw"."facts__new" RENAME TO "facts";
COMMENT ON TABLE "dw"."facts" IS $remark$One row for each ticket's state$remark$;
COMMENT ON COLUMN "dw"."facts"."id" IS $remark$The key$remark$;
GRANT SELECT, INSERT ON "dw"."facts" TO viewers;
REVOKE INSERT ON "dw"."facts" FROM viewers;
COMMIT;
DROP TABLE IF EXISTS "dw"."facts__old" CASCADE;
DROP VIEW IF EXISTS "dw"."report__old" CASCADE;
SELECT tablename, 'table' FROM pg_tables WHERE schemaname ILIKE 'DW'
UNION ALL SELECT viewname, 'view' FROM pg_views WHERE schemaname ILIKE 'DW'
UNION ALL SELECT matviewname, 'materialized' FROM pg_matviews WHERE schemaname ILIKE 'DW' ORDER BY 1;
SELECT grantee, privilege_type FROM information_schema.role_table_grants
WHERE grantor = current_role AND grantee <> current_role AND table_schema = 'dw' AND table_name = 'facts';

-- An increment goes through a temporary table, whose columns the target is made to match.
CREATE TEMPORARY TABLE "step" AS (
  SELECT * FROM (VALUES (2, 'reopened'::varchar(20), 0.5), (3, 'new', 1.5)) v (id, state, score)
  WHERE id >= (SELECT max(id) FROM "dw"."facts"));
SELECT * FROM (SELECT * FROM "step") shape WHERE false LIMIT 0;
BEGIN;
SELECT column_name, data_type, character_maximum_length, numeric_precision, numeric_scale
FROM INFORMATION_SCHEMA.columns WHERE table_name = 'step' ORDER BY ordinal_position;
ALTER TABLE "dw"."facts" ADD COLUMN "state__wide" character varying(20);
UPDATE "dw"."facts" SET "state__wide" = "state";
ALTER TABLE "dw"."facts" DROP COLUMN "state" CASCADE;
ALTER TABLE "dw"."facts" RENAME COLUMN "state__wide" TO "state";
ALTER TABLE "dw"."facts" ADD COLUMN "score" numeric, DROP COLUMN "seen";
DELETE FROM "dw"."facts" AS target WHERE (id) IN (SELECT DISTINCT id FROM "step" AS source);
DELETE FROM "dw"."facts" USING "step" WHERE "step".id = "dw"."facts".id AND "step".state = "dw"."facts".state;
INSERT INTO "dw"."facts" ("id", "state", "score") (SELECT "id", "state", "score" FROM "step");
COMMIT;
SELECT * FROM "dw"."facts" ORDER BY id;
MERGE INTO "dw"."facts" AS target USING (SELECT id + 1 AS id, state FROM "step") AS source ON (source.id = target.id)
WHEN MATCHED THEN UPDATE SET "id" = source."id", "state" = source."state"
WHEN NOT MATCHED THEN INSERT ("id", "state") VALUES ("id", "state");
MERGE INTO "dw"."facts" AS target USING "step" AS source ON (FALSE)
WHEN NOT MATCHED THEN INSERT ("id", "state") VALUES ("id", "state");
SELECT * FROM "dw"."facts" ORDER BY id, state, score;

-- The documentation of what was built.
SELECT c.relname, c.relkind, about.description, a.attname, pg_catalog.format_type(a.atttypid, a.atttypmod),
  column_about.description, pg_get_userbyid(c.relowner) = current_user
FROM pg_catalog.pg_namespace n
JOIN pg_catalog.pg_class c ON c.relnamespace = n.oid
JOIN pg_catalog.pg_attribute a ON a.attrelid = c.oid
LEFT JOIN pg_catalog.pg_description about ON about.objoid = c.oid AND about.objsubid = 0
LEFT JOIN pg_catalog.pg_description column_about ON column_about.objoid = c.oid AND column_about.objsubid = a.attnum
WHERE upper(n.nspname) = 'DW' AND NOT pg_is_other_temp_schema(n.oid) AND c.relpersistence IN ('p', 'u')
  AND a.attnum > 0 AND NOT a.attisdropped
ORDER BY c.relname, a.attnum;
DROP SCHEMA IF EXISTS "dw" CASCADE;
DROP ROLE viewers;
