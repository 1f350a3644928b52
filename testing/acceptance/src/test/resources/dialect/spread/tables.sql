CREATE TABLE sales (id integer, shop integer, amount float8, note text)
INSERT INTO sales SELECT g, g % 20, g % 977 / 10.0, 'note ' || g FROM generate_series(1, 20000) g WHERE g % 3 = 0
INSERT INTO sales SELECT g, g % 20, g % 977 / 10.0, 'note ' || g FROM generate_series(1, 20000) g WHERE g % 3 = 1
INSERT INTO sales SELECT g, g % 20, g % 977 / 10.0, 'note ' || g FROM generate_series(1, 20000) g WHERE g % 3 = 2
CREATE TABLE tiers AS SELECT * FROM (VALUES (0, 'bronze'), (40000, 'silver'), (90000, 'gold')) v (low, name)
CREATE TABLE attr AS SELECT * FROM (VALUES (1, 'num', '1', '[1, 2]'::jsonb), (2, 'text', 'abc', '{}')) v (id, kind, v, j)
CREATE TABLE edges AS SELECT a AS src, (a * 7 + b) % 200 AS dst FROM generate_series(0, 199) a, generate_series(1, 10) b
CREATE TABLE letters AS SELECT n, 'first ' || n || '. second. third ' || n % 3 || '. fourth. fifth ' || n AS body FROM generate_series(1, 29) n
