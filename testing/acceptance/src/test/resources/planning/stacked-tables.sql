-- Keys repeat, are missing and are NULL. The model refuses one text of each table.
CREATE TABLE lefts AS
  SELECT id, CASE WHEN id % 13 > 0 THEN id * 7 % 23 END AS k,
    CASE id WHEN 9 THEN NULL WHEN 15 THEN 'REFUSEDROW left' ELSE 'text ' || id % 31 END AS body
  FROM generate_series(1, 36) id;
CREATE TABLE rights AS
  SELECT id, CASE WHEN id % 17 > 0 THEN id * id % 29 END AS k,
    CASE id WHEN 4 THEN NULL WHEN 10 THEN 'REFUSEDROW right' ELSE 'text ' || id END AS body
  FROM generate_series(1, 48) id;
