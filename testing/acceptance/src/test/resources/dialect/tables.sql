CREATE TABLE tickets (id bigint NOT NULL, agent integer, status varchar(10) DEFAULT 'open', body text, price numeric(8,2), created_at timestamp, tags text[], data jsonb)
INSERT INTO tickets VALUES (1, 10, 'open', 'Refund please', 12.50, '2026-12-01 08:00', ARRAY['refund', 'urgent'], '{"a": 1, "b": [1, 2], "c": {"d": "x"}}'), (2, 10, 'closed', 'late parcel', 3, '2026-12-02 09:30', '{shipping}', '{"a": 2, "b": []}'), (3, 20, 'open', NULL, NULL, '2026-12-02 09:30', '{}', NULL)
INSERT INTO tickets VALUES (4, NULL, 'open', 'Zoë''s 100% refund', 40, '2026-12-31 23:59:59', NULL, '{"a": null}'), (5, 20, NULL, '', 12.5, NULL, '{refund,NULL}', '[1]'), (6, 40, 'closed', 'Refund please', -1, '2027-01-01', '{a,b,c}', '"text"')
CREATE TABLE agents (agent integer, name text, team char(4), hired date)
INSERT INTO agents VALUES (10, 'ana', 'east', '2020-01-31'), (20, 'bo', 'west', '2024-02-29'), (30, 'cy', 'e', NULL), (NULL, 'dee', NULL, '2026-12-02')
CREATE TABLE nothing (n integer)
CREATE VIEW open_tickets (number) AS SELECT id, agent, price * 2 AS doubled FROM tickets WHERE status = 'open'
