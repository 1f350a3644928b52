UPDATE sales SET note = 'x' WHERE id IN (SELECT min(id) FROM sales GROUP BY shop)
UPDATE sales SET (amount, note) = (SELECT r, r::text FROM (SELECT floor(random() * 0) + low AS r FROM tiers WHERE low <= id * 10 ORDER BY low DESC LIMIT 1) t) WHERE id % 50 = 0
DELETE FROM sales WHERE random() < 2 AND id % 7 = 0
MERGE INTO sales USING (SELECT g * 3 AS n FROM generate_series(6000, 7000) g) s ON id = n WHEN MATCHED AND shop = 1 THEN DELETE WHEN MATCHED THEN UPDATE SET (note, shop) = (SELECT max(name), n % 20 FROM tiers) WHEN NOT MATCHED THEN INSERT VALUES (n, 0, 1, 'new')
MERGE INTO sales USING (VALUES (1), (1)) s (n) ON id = n WHEN MATCHED THEN DELETE
WITH r AS (SELECT shop, sum(amount) AS total FROM sales GROUP BY shop) DELETE FROM sales WHERE shop NOT IN (SELECT shop FROM r WHERE total = (SELECT max(total) FROM r))
