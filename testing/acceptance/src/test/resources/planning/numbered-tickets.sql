-- 100 tickets in two files, each with a body of its own. Every 4th is open, every 8th is a refund
-- too, and the odd ones have a label. There are 5 subjects, and 10 teams of which 2 are in teams.
CREATE TABLE tickets (id int, status text, category text, label text, subject text, team int, body text);
CREATE VIEW numbered AS
SELECT n, CASE WHEN n % 4 = 0 THEN 'open' ELSE 'closed' END AS status, CASE WHEN n % 8 = 0 THEN 'refund' ELSE 'other' END AS category,
  CASE WHEN n % 2 = 1 THEN 'known' END AS label, 'subject ' || n % 5 AS subject, n % 10 AS team, 'ticket ' || n AS body
FROM generate_series(1, 100) n;
INSERT INTO tickets SELECT * FROM numbered WHERE n <= 50;
INSERT INTO tickets SELECT * FROM numbered WHERE n > 50;

-- Three notes for each ticket.
CREATE TABLE notes AS SELECT n AS id, (n + 2) / 3 AS ticket, 'note ' || n AS body FROM generate_series(1, 300) n;

CREATE TABLE teams (id int, name text, topic text);
INSERT INTO teams VALUES (1, 'core', 'bug'), (2, 'money', 'billing'), (42, 'idle', 'none');

-- Too many to compare an answer with one by one. The first two are the labels.
CREATE TABLE topics AS SELECT n, coalesce((ARRAY['bug', 'billing'])[n], 'topic ' || n) AS topic FROM generate_series(1, 200000) n;
