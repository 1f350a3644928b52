-- Every text is distinct, so that no row shares another's call.
CREATE TABLE posts AS SELECT id, id / 2 AS thread, 'post ' || id AS body FROM generate_series(1, 1200) id;
CREATE TABLE replies AS
  SELECT id, CASE WHEN id % 97 > 0 THEN id / 2 END AS post, 'reply ' || id AS body FROM generate_series(6, 2410) id;
CREATE TABLE quotas AS SELECT id, id % 4 AS n FROM generate_series(1, 12) id;
