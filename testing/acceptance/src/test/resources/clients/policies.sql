-- psql must print the same for Lanternfish as for PostgreSQL.
CREATE SCHEMA guarded;
SET search_path = guarded;
CREATE ROLE clerks;
CREATE TABLE notes (id int, spare text, level int);
CREATE TABLE levels (top int, bottom int);
CREATE VIEW of_notes AS SELECT 1 AS id;
CREATE FUNCTION is_low(n int) RETURNS boolean RETURN n < 3;
CREATE POLICY low ON notes FOR SELECT TO clerks USING (level < 3);
\d notes
ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
CREATE POLICY added ON notes AS RESTRICTIVE FOR UPDATE USING (id > 0) WITH CHECK (id > 1);
\d notes
ALTER TABLE notes FORCE ROW LEVEL SECURITY;
ALTER POLICY added ON notes RENAME TO moved;
ALTER POLICY moved ON notes TO clerks WITH CHECK (id > 2);
\d notes
\dp notes
SELECT * FROM pg_policies WHERE schemaname = 'guarded' ORDER BY policyname;
SELECT rowsecurity FROM pg_tables WHERE schemaname = 'guarded' ORDER BY tablename;
CREATE POLICY low ON notes USING (true);
CREATE POLICY bad ON missing USING (true);
CREATE POLICY bad ON of_notes USING (true);
ALTER TABLE of_notes ENABLE ROW LEVEL SECURITY;
CREATE POLICY bad ON notes TO nobody USING (true);
CREATE POLICY bad ON notes USING (id);
CREATE POLICY bad ON notes USING (absent = 1);
CREATE POLICY bad ON notes USING (max(id) = 1);
CREATE POLICY bad ON notes USING (rank() OVER () = 1);
CREATE POLICY bad ON notes USING (generate_series(1, 2) = 1);
CREATE POLICY bad ON notes USING (id = $1);
CREATE POLICY bad ON notes FOR SELECT WITH CHECK (true);
CREATE POLICY bad ON notes FOR INSERT USING (true);
ALTER POLICY low ON notes WITH CHECK (true);
ALTER POLICY low ON notes RENAME TO moved;
ALTER POLICY absent ON notes USING (true);
DROP POLICY absent ON notes;
DROP POLICY IF EXISTS absent ON notes;
DROP POLICY IF EXISTS absent ON missing;
CREATE POLICY listed ON notes USING (level <= (SELECT top FROM levels));
CREATE POLICY called ON notes USING (is_low(id));
DROP ROLE clerks;
DROP TABLE levels;
DROP FUNCTION is_low;
ALTER TABLE levels DROP top;
ALTER TABLE notes DROP level;
ALTER TABLE notes ALTER level TYPE bigint;
ALTER TABLE notes DROP spare;
ALTER TABLE notes RENAME level TO grade;
SELECT qual FROM pg_policies WHERE policyname = 'low';
ALTER TABLE levels RENAME TO grades;
DROP TABLE grades;
DROP TABLE grades CASCADE;
DROP FUNCTION is_low CASCADE;
SELECT policyname FROM pg_policies WHERE schemaname = 'guarded' ORDER BY 1;
ALTER TABLE notes DROP grade CASCADE;
SELECT policyname FROM pg_policies WHERE schemaname = 'guarded' ORDER BY 1;
DROP OWNED BY clerks;
\d notes
DROP ROLE clerks;
DROP SCHEMA guarded CASCADE;
