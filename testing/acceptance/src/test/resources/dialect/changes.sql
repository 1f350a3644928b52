-- The table is compared after each statement.
INSERT INTO stock DEFAULT VALUES
INSERT INTO stock VALUES (1), (2)
INSERT INTO stock (label, id) VALUES ('three', '3'), (DEFAULT, 4.4), (5, 5)
INSERT INTO stock SELECT id + 10, price, status FROM tickets
WITH more AS (SELECT 20 AS id) INSERT INTO stock (SELECT id, '1.005', NULL FROM more)
INSERT INTO stock VALUES (30, 1, 'far too long a label')
INSERT INTO stock VALUES (30, 1000000)
INSERT INTO stock VALUES (30, true)
INSERT INTO stock VALUES (30, 1, 'a', 2)
INSERT INTO stock (id, label) VALUES (30)
INSERT INTO stock (id, id) VALUES (30, 30)
INSERT INTO stock (missing) VALUES (30)
INSERT INTO stock (id) SELECT agent FROM agents
UPDATE stock SET amount = amount * 2, label = DEFAULT WHERE amount > 3
UPDATE stock s SET (id, amount) = (s.id + 100, id) WHERE label IS NULL
UPDATE stock SET amount = 10 / (id - 1) WHERE id <> 1
UPDATE stock SET amount = (SELECT max(price) FROM tickets t WHERE t.id = stock.id)
UPDATE stock SET amount = 5 WHERE nullif(id, 1) > 0 AND 10 / (id - 1) = 10
DELETE FROM stock WHERE nullif(id, -1) > 0 AND 1000 / (id + 1) = 200
MERGE INTO stock USING (VALUES (1), (2)) v (n) ON id = n WHEN MATCHED AND nullif(id, 1) > 0 AND 10 / (id - 1) = 10 THEN UPDATE SET amount = 6
INSERT INTO stock VALUES (4)
UPDATE stock SET amount = 0 WHERE false
UPDATE stock SET id = NULL WHERE id = 2
UPDATE stock SET id = 1, id = 2
UPDATE stock SET amount = count(*)
UPDATE stock SET label = name FROM tickets t JOIN agents USING (agent) WHERE t.id = stock.id
UPDATE stock SET amount = t.agent FROM tickets t, agents a WHERE t.agent = a.agent AND t.agent = stock.id * 10
UPDATE stock SET amount = 1 FROM stock
INSERT INTO stock SELECT * FROM stock WHERE id < 3
UPDATE stock SET amount = 7 FROM agents WHERE agent > id * 15
DELETE FROM stock WHERE amount < 0
DELETE FROM stock s USING tickets t WHERE s.id = t.id + 10 AND t.status = 'closed'
DELETE FROM stock WHERE id IN (SELECT id FROM stock ORDER BY id DESC LIMIT 1)
MERGE INTO stock s USING tickets t ON s.id = t.id WHEN MATCHED AND t.status = 'closed' THEN DELETE WHEN MATCHED AND t.id = 3 THEN DO NOTHING WHEN MATCHED THEN UPDATE SET amount = t.price WHEN NOT MATCHED AND t.id > 5 THEN INSERT (id) VALUES (t.id)
MERGE INTO stock USING (VALUES (1), (50), (50)) v (n) ON id = n WHEN NOT MATCHED THEN INSERT VALUES (n, DEFAULT, 'new')
MERGE INTO stock USING (VALUES (4), (4)) v (n) ON id = n WHEN MATCHED THEN UPDATE SET amount = 1
MERGE INTO stock USING (VALUES (4, 1), (4, 2)) v (n, m) ON id = n WHEN MATCHED AND m = 2 THEN UPDATE SET amount = m
MERGE INTO stock USING agents ON id = agent WHEN NOT MATCHED THEN INSERT VALUES (agent)
MERGE INTO stock USING agents ON id = agent WHEN MATCHED THEN DELETE WHEN MATCHED THEN DELETE
DELETE FROM stock
UPDATE stock SET (amount, label) = (SELECT price, left(status, 8) FROM tickets t WHERE t.id = stock.id % 7)
UPDATE stock SET (label, amount) = (SELECT 'n' || count(*), max(price) FROM tickets t WHERE t.id < stock.id) WHERE id % 2 = 0
UPDATE stock SET (amount, label) = (SELECT price, 'x' FROM tickets)
UPDATE stock SET (amount, label) = (SELECT 1, 'x', 2)
