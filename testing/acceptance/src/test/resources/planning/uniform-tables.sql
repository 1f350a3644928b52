-- Three tables of one shape, with NULLs and repeated texts. k is unique. tickets has two files.
CREATE TABLE tickets (k int, g int, s text, t text);
INSERT INTO tickets SELECT n, nullif(n % 7, 0), 'ticket ' || nullif(n % 17, 3), CASE WHEN n % 3 > 0 THEN 'subject ' || n END FROM generate_series(1, 12) n;
INSERT INTO tickets SELECT n, nullif(n % 7, 0), 'ticket ' || nullif(n % 17, 3), CASE WHEN n % 3 > 0 THEN 'subject ' || n END FROM generate_series(13, 24) n;
CREATE TABLE notes (k int, g int, s text, t text);
INSERT INTO notes SELECT n, nullif(n * 5 % 13, 4), 'note ' || n, 'ticket ' || nullif(n % 5, 0) FROM generate_series(3, 20) n;
CREATE TABLE teams (k int, g int, s text, t text);
INSERT INTO teams VALUES (1, 2, 'bug', 'core'), (2, 2, 'billing', NULL), (4, NULL, NULL, 'field'), (6, 30, 'bug', 'web');
-- Far more rows than any LIMIT takes, each of them twice.
CREATE TABLE many (k int, g int, s text, t text);
INSERT INTO many SELECT n % 23, nullif(n % 7, 0), 'item ' || n % 31, 'subject ' || nullif(n % 11, 0) FROM generate_series(1, 150) n, generate_series(1, 2) twice;
