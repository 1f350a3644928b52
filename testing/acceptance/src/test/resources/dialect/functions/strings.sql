SELECT length('a😀é'), octet_length('a😀é'), bit_length('ab'), upper('abC'), lower('ABc'), initcap('hello wORLD-x 1a'), reverse('a😀b'), ascii('😀'), ascii(''), chr(955), repeat('ab', 3), repeat('a', -1)
SELECT substr('a😀cde', 2, 2), substr('abc', 0, 2), substr('abc', -5, 3), substr('abc', 5), substr('abc', 2, 2147483647), substring('abc' from 2), substr('', 1), left('a😀c', 2), left('abc', -1), right('abc', -1), right('abc', 5), overlay('abcdef' placing 'XY' from 2 for 3), position('c' in 'a😀c'), strpos('abc', '')
SELECT btrim('xxaxx', 'x'), trim(leading from '  a '), rtrim('a😀', '😀'), lpad('ab', 5, 'xy'), rpad('ab', 5), lpad('abc', 2), lpad('a', -1), lpad('a', 3, ''), replace('aaa', 'aa', 'b'), replace('a', '', 'b'), translate('abc', 'ab', 'X'), split_part('a,b,,c', ',', 4), split_part('a,b', ',', -1), split_part('a', '', 1), starts_with('abc', 'ab')
SELECT 'a' || 'b', 'a' || 1, 1.50 || 'x', 'a' || true, 'a' || NULL, concat('a', NULL, 1, true), concat_ws('-', 'a', NULL, 2), format('%s|%I|%L|%5s|%-5s|%%|%1$s', 'a', 'B c', 'it''s', 'x', 'y'), quote_ident('user'), quote_literal(E'a\\b'), quote_nullable(NULL), 'd' || date '2024-01-02'
SELECT 'abc'::varchar(2), 'a'::char(3), 'a'::char(3) || 'b', 'a '::char(3) = 'a', length('a '::char(3)), 'a '::varchar = 'a', 'a'::char(3) LIKE 'a', 'B' < 'a', 'é' > 'z', '😀' > 'ｚ', 'a'::name = 'a'::text, 12::char(1), true::text, true::varchar
SELECT md5('abc'), sha256('abc'), encode('abc', 'base64'), encode(repeat('x', 60)::bytea, 'base64'), decode('YWJj', 'base64'), encode('\x00ff5c', 'escape'), 'a\\b\001'::bytea, length('\xdead'::bytea), convert_from('\xc3a9', 'UTF8'), 'A0EEBC999C0B4EF8BB6D6BB9BD380A11'::uuid
SELECT 'abc' LIKE 'a%', 'abc' LIKE '_b_', 'a😀c' LIKE 'a_c', 'abc' LIKE '%b', '' LIKE '%', '' LIKE '_', 'a%' LIKE 'a\%', 'a' LIKE 'a%a', 'aXbXc' LIKE '%X%X_', 'ab' LIKE '%%b%', 'ABC' ILIKE 'a%c', 'a_' LIKE 'a!_' ESCAPE '!', 'a\' LIKE 'a\' ESCAPE '', 'abc' NOT LIKE '%_😀', 'ab' LIKE ANY (ARRAY['x%', 'a%']), 'abc' SIMILAR TO '(a|b)%c', 'a.c' SIMILAR TO 'a.[a-c]', 'abc' SIMILAR TO 'a.c'
SELECT 'abc' ~ '^a.c$', 'ABC' ~* 'b', 'abc' !~ '\d', E'a\nb' ~ 'a.b', 'a cat' ~ '\mcat\M', 'cats' ~ '\ycat\y', 'a]' ~ '[]]', 'a-' ~ '^[\w-]+$', 'x' ~ '[[:alpha:]]', substring('order 123 of 45' from '\d+'), substring('ab' from 'a|ab'), substring('k=v' from '=(.*)'), substring('<a><b>' from '<.*?>'), regexp_like('A', 'a', 'i'), 'a{' ~ 'a{'
SELECT regexp_replace('a1b22', '\d+', '#'), regexp_replace('a1b22', '(\d)+', '<\1\&>', 'g'), regexp_replace('abc', 'x*', '-', 'g'), regexp_replace(E'a\nb', '^', '>', 'gn'), regexp_match('ab', '(a)(x)?(b)'), regexp_match('ab', 'x'), regexp_split_to_array('a, b,c', ',\s*'), regexp_split_to_array('abc', ''), regexp_split_to_array(',a,', ','), regexp_count('banana', 'an'), regexp_substr('a1b22', '\d+', 1, 2), regexp_instr('a😀1', '\d')
SELECT * FROM regexp_matches('a1b2', '([a-z])(\d)', 'g')
SELECT * FROM regexp_split_to_table('a b  c', '\s+')
SELECT i, label LIKE '%a%e%', label = 'open', label < 'open', label IN ('open', ''), length(label), substr(label, small, 3), label || i, coalesce(label, 'none'), CASE label WHEN 'open' THEN 'o' WHEN 'closed' THEN label END, label ~ 'e$', nullif(label, '') FROM sample
SELECT ARRAY[1, 2] || 3, 0 || ARRAY[1], ARRAY[1] || ARRAY[2.5], ARRAY[1] || NULL, ARRAY['a'] || '{b}', (ARRAY[1, 2, 3])[2], (ARRAY[1])[5], (ARRAY[1, 2, 3])[2:], cardinality('{}'::int[]), array_length('{}'::int[], 1), array_position(ARRAY['a', NULL], NULL), array_positions(ARRAY[1, 2, 1], 1), array_remove(ARRAY[1, NULL], NULL), array_replace(ARRAY[1, 2], 2, 5), array_to_string(ARRAY[1, NULL, 2], ',', '*'), string_to_array('a,b,', ','), string_to_array('ab', NULL), array_append(NULL::int[], 1)
SELECT ARRAY['a b', '', 'NULL', NULL, 'q"\', '{'], '{ a , "b c", NULL, "NULL", d\,e }'::text[], '{1,2}'::int[] < '{1,2,0}', ARRAY[1, NULL] = ARRAY[1, NULL], ARRAY[1, 2] @> ARRAY[2], ARRAY[1] && ARRAY[NULL, 1], ARRAY[NULL]::int[] <@ ARRAY[NULL]::int[], 1 = ANY ('{2,NULL}'), 3 > ALL ('{1,2}'), NULL::int = ANY ('{}'), ARRAY[1.5, 2.5]::int[], ARRAY[true], ARRAY[timestamp '2024-01-01'], ARRAY[1]::text
SELECT substr('a', 1, -1)
SELECT split_part('a', ',', 0)
SELECT chr(0)
SELECT 'a' ~ '('
SELECT 'a' ~ '\q'
SELECT 'ab' LIKE 'a\'
SELECT '{1,'::int[]
SELECT '{a,,b}'::text[]
SELECT 'xyz'::uuid
SELECT format('%s %s', 1)
SELECT 1 || 2
SELECT regexp_replace('a1b2c3', '\d', '#', 3), regexp_replace('a1b2c3', '\d', '#', 1, 3), regexp_replace('a1b2c3', '\d', '#', 3, 0), regexp_replace('aA', 'a', '#', 'gi'), true::name, (-3)::oid, 4294967295::oid::int
SELECT regexp_replace(s, '\W', '', 'g'), regexp_replace(s, '[[:punct:]]', '', 'g'), regexp_replace(s, '[^[:alpha:]]', '', 'g'), regexp_replace(s, '\y', '|', 'g'), regexp_match(s, '(?=.)\w+'), initcap(s) FROM (VALUES ('हिंदी में किताबa'), ('ภาษาไทย ที่นี่'), ('ok 😀 ½ ₿ Ⅳx ٣')) v (s)
SELECT class, count(*), sum(i) FROM unnest('{alpha,alnum,word,upper,lower,punct,graph,print,space,blank,cntrl}'::text[]) class, generate_series(1, 600) i WHERE chr(i) ~ ('[[:' || class || ':]]') GROUP BY class
SELECT 'a' SIMILAR TO 'a\'
SELECT 'ÉCOLE' ~* '^[\u0080-\uffff]c', 'ᲀ' ~* 'ᲀ', 'Straße' ~* '^[a-z]+ß[^A-D]$', 'B' ~* '[^a-c]', regexp_replace('A.b', 'a.B', 'x', 'iq'), 'Aa' ~* '(a)\1', 'Я' ~* '[а-я]'
SELECT t, n, regexp_count(t, 'a*', n), regexp_instr(t, 'a*', n), regexp_substr(t, 'a*', n), regexp_replace(t, 'a*', 'x', n) FROM unnest(ARRAY['', 'é', 'éa', NULL]) t, generate_series(1, 4) n
