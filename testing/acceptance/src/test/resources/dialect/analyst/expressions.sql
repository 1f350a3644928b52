SELECT 'users'::regclass::text, concat('users'::regclass, ''), (SELECT 'users'::regclass)::text, coalesce('users'::regclass, 'orders'::regclass)::text, format('%s', 'users'::regclass), 'int4'::regtype || 'x'
SELECT pg_typeof(1)::text
SELECT to_char(1234.5, 'L9,999.99'), to_char(1234.5, 'FM$999,999.00'), to_char(0.256, 'FM990.0%'), to_char(-12, '999PR'), to_char(12, 'SG999'), to_char(12, 'MI999')
SELECT to_char(0, '999'), to_char(0, 'FM999'), to_char(0, '9.99'), to_char(0.5, 'FM9.99'), to_char(0, 'FM9.99'), to_char(5, 'fm00')
SELECT to_char(-5, '000'), to_char(123456, '999'), to_char(-123456, 'FM999.9'), to_char(12, '9,999'), to_char(-12, '9,999'), to_char(-12, 'S9,999')
SELECT to_char(-1234.5, '$9,999.99'), to_char(12, '999 999'), to_char(5551234567, 'FM(999) 999-9999'), to_char(12.5, '999D99 "EUR"'), to_char(12, '99k'), to_char(0.1::float8, '0.99999999999999999999')
SELECT to_char(1234567.891::real, '9999999.999'), to_char(2.5::float8, '9'), to_char(-0.001, '0.99'), to_char(-0.001::float8, '0.99'), to_char(1, '9th'), to_char(12, '999FM')
SELECT to_char(0.125::float8, '0.99'), to_char(1e20::float8, '999999999999999999999.99'), to_char(12, '€999'), to_char(-12.5, '99.9S'), to_char(12.5, 'FM99.9MI')
SELECT to_number('abc12', '999')
SELECT to_number('', '99')
SELECT to_number('$1,234.50', 'L9,999.99'), to_number('$1,234.50', '$9,999.99'), to_number('1,234.50', '9999.99'), to_number('12-34', '99999'), to_number('1.234,50', '9G999D99'), to_number('12%', '99%')
SELECT to_number('12.30', '99.9'), to_number('12', '99.99'), to_number('  12', '99'), to_number('-12', '99'), to_number('12-', '99S'), to_number('1,234', '999,999')
SELECT to_number('1,234,567.8', '9,999,999.99'), to_number('1234', '9,999'), to_number('12.5', '999999D99'), to_number('1,234.5', '999G999G999D99')
SELECT to_date('March 5 2026', 'Mon DD YYYY')
SELECT to_date('2026-02-30', 'YYYY-MM-DD')
SELECT to_date('20260305', 'YYYY-MM-DD')
SELECT to_date('2026--03', 'YYYY-MM')
SELECT to_date('1 2026 2', 'MM YYYY MM')
SELECT to_date('05032026', 'FMDDMMYYYY')
SELECT to_date('2026-3-5 25', 'YYYY-MM-DD HH24')
SELECT to_date('2026-13-01', 'YYYY-MM-DD')
SELECT to_date('2026-10', 'IYYY-IW'), to_date('2026-10-3', 'IYYY-IW-ID'), to_date('2026 10', 'YYYY WW'), to_date('2026-Q2', 'YYYY-"Q"Q'), to_date('202603', 'YYYYMM'), to_date('3/7/26', 'MM/DD/YY')
SELECT to_date('3/7/26', 'MM/DD/YYYY'), to_date('March 5, 2026', 'Month DD, YYYY'), to_date('Mar 5', 'Mon DD'), to_date('2026-00-00', 'YYYY-MM-DD'), to_date('2026-03-05 10:00', 'YYYY-MM-DD'), to_date('', 'YYYY')
SELECT to_date('2026 - 03', 'YYYY-MM'), to_date('5th March 2026', 'DDth Month YYYY'), to_date('2026-03-05', 'YYYYMMDD'), to_date('026', 'YY'), to_date('0026', 'YY'), to_date('-44', 'YYYY')
SELECT to_date('05-MAR-26', 'DD-MON-RR')
SELECT to_timestamp('2026-03-05 13:20', 'YYYY-MM-DD HH:MI')
SELECT to_timestamp('2026-03-05 00:20', 'YYYY-MM-DD HH:MI')
SELECT to_timestamp('2026-03-05 10:20:30.123456', 'YYYY-MM-DD HH24:MI:SS.MS')
SELECT to_timestamp('2026-03-05 10:20:30', 'YYYY-MM-DD HH24:MM:SS')
SELECT to_timestamp('2026-03-05T10:20:30.123Z', 'YYYY-MM-DD"T"HH24:MI:SS.MS"Z"'), to_timestamp('2026-03-05T10:20:30', 'YYYY-MM-DDTHH24:MI:SS'), to_timestamp('2026-03-05', 'YYYY-MM-DD HH:MI'), to_timestamp('2026-03-05 1:20 pm', 'YYYY-MM-DD HH12:MI AM'), to_timestamp('2026-03-05 10:20 -05:30', 'YYYY-MM-DD HH24:MI TZH:TZM'), to_timestamp('10:20', 'HH24:MI')
SELECT to_timestamp(1700000000123 / 1000.0), to_timestamp(1700000000.1234567), to_timestamp('1700000000'), to_timestamp('05/Mar/2026:10:20:30 +0200', 'DD/Mon/YYYY:HH24:MI:SS TZHTZM'), to_timestamp('2026-03-05 10:20:30. 5', 'YYYY-MM-DD HH24:MI:SS.US')
SELECT to_char(date '2026-03-05', 'Day, FMMonth FMDD, YYYY'), to_char(date '2026-03-05', 'YYYY "Q"Q'), to_char(date '2026-03-05', 'YYYY-Qq Week WW'), to_char(date '2026-03-05', 'TMMonth TMDay TMDD'), to_char(date '2026-03-05', 'yyyy-MM-dd HH:mm:ss'), to_char(date '2026-03-05', 'YYYY-MM-DDTHH24:MI:SSZ')
SELECT to_char(date '2026-03-05', 'Yyyy Mm Dd mON DDSP'), to_char(time '13:05', 'HH12:MI AM'), to_char(interval '100 hours 5 min', 'HH24:MI:SS'), to_char(interval '-90 min', 'HH24:MI'), to_char(3725 * interval '1 s', 'FMHH24:FMMI:SS.FMMS'), to_char(timestamp '2026-03-05', 'TZ OF tz')
SELECT to_char(date '2026-03-05', 'DDFM Monthth'), to_char(interval '-1 day -3 hours', 'DD HH HH24')
SELECT '2026-03'::date
SELECT 'March 2026'::date
SELECT '2026-03-05 10'::timestamp
SELECT '2026-03-05 10am'::timestamp
SELECT '13/01/2026'::date
SELECT '2026-03-05T10:00:00+0530'::timestamptz, '20260305T102030'::timestamp, '20260305 1020'::timestamp, '5 March 2026 3:00 PM PST'::timestamptz, 'Thu Mar 05 10:00:00 UTC 2026'::timestamptz, '03/05/26'::date
SELECT '2026-03-05 10:00 Europe/Paris'::timestamptz, 'Thu, 05 Mar 2026 10:00:00 GMT'::timestamptz, '2026-03-05 10:00 +05'::timestamp, '1030'::time, '2026-03-05 10:00:00.1234567'::timestamp, '2026-03-05 10:00 GMT+2'::timestamptz
SELECT '2026-Mar-05'::date, '05-Mar-26'::date, '2026-03-05 24:00'::timestamp, '2026-03-05Z'::timestamptz, '2026-03-05  10:00'::timestamp
SELECT interval '1 quarter'
SELECT interval '1 2'
SELECT interval '1e2 s'
SELECT extract(week FROM interval '15 days')
SELECT date_trunc('month', '2026-03-05')
SELECT extract(dow FROM '2026-03-05')
SELECT timestamptz '2026-07-05' AT TIME ZONE '+0530'
SELECT generate_series(timestamptz '2026-03-07', '2026-03-10', '1 day', 'America/New_York')
SELECT interval '1.5 months', interval '1 day ago', interval '90' minute, interval 'P1Y2M3DT4H', interval '-1 2:03', interval '1 week 2d 3h 4m'
SELECT '5'::interval, '1 day 02:03:04.5'::interval(0), interval '1 day' / 7, extract(epoch FROM interval '1 year 1 mon'), date_trunc('hour', interval '1 day 02:03'), age(date '2026-03-31', date '2026-02-28')
SELECT age(timestamp '2026-03-01', '2024-01-31 10:00'), age('2024-01-31'::date, '2026-03-01'), date '2026-01-31' + interval '1 month', (3 || ' days')::interval, make_interval(days => 3, secs => 1.5), extract(quarter FROM interval '-5 months')
SELECT interval '1 hour' * 1.5::numeric, date_part('epoch', date '2026-01-01'), date_add(timestamptz '2026-03-07 12:00+00', '1 day', 'America/New_York'), date_subtract(timestamptz '2026-03-07 12:00+00', '1 day'), make_date(year => 2026, month => 1, day => 2), date '2026-01-01' - '2025-01-01'
SELECT date_trunc('month', date '2026-03-05') + interval '1 month - 1 day', date '2026-03-05' AT TIME ZONE 'EST', timezone('UTC+3', timestamptz '2026-03-05'), timestamptz '2026-03-05' AT TIME ZONE '+05:30', timestamptz '2026-07-05' AT TIME ZONE 'CET', timestamptz '2026-07-05' AT TIME ZONE 'MET'
SELECT timestamptz '2026-07-05' AT TIME ZONE 'PST8PDT', timestamptz '2026-07-05' AT TIME ZONE 'AWST', timestamptz '2026-07-05' AT TIME ZONE 'BRT', timestamp '2026-03-08 02:30' AT TIME ZONE 'US/Eastern', timestamp '2026-11-01 01:30' AT TIME ZONE 'US/Eastern', timestamp(0) '2026-01-01 10:00:00.5'
SELECT '1999-01-01 10:00:00.5'::timestamp(0), date_part('second', timestamp '2026-01-01 10:00:01.1')
SELECT 'a' ~ 'a**'
SELECT 'a' ~ '(?P<n>a)'
SELECT regexp_match('a.b', '[\w-.]+')
SELECT 'café' ~ '\ycaf\y', 'un été' ~ '\mété\M', regexp_match('abc01234xyz', '(.*?)(\d+)(.*)'), regexp_match('Mrs X', '(Mr|Mrs)(.*)'), substring('price: 12 usd' FROM '(?<=: )\d+'), regexp_replace('1234567', '(\d)(?=(\d{3})+$)', '\1,', 'g')
SELECT regexp_replace('aa bb', '(.)\1', '\1', 'g'), regexp_replace('é_a-b', '[\W_]+', '', 'g'), 'ABC' ~ '(?i)abc', regexp_replace('a’b!', '[[:punct:]]', '', 'g'), regexp_replace(E'a\u2003b\u00a0c\013d', '\s', '_', 'g'), regexp_match('a=1;b=2;', '\w+=(.*?);')
SELECT regexp_replace('<a>x</a>', '<.*?>', '', 'g'), regexp_match('abab', '(a|b)*'), regexp_match('x', '(a)?(x)'), 'a{b' ~ 'a{b', regexp_split_to_array('a, b;c', '[,;]\s*'), regexp_substr('a1b22', '(\d)(\d)', 1, 1, '', 2)
SELECT regexp_instr('a1b22', '\d+', 1, 2, 1), E'a\nb' ~ '(?n)^b', E'a\nb' ~ '(?m)a.b', E'a\n' ~ 'a$', 'a.b' ~ '***=a.b', 'ab' ~ '[[:<:]]ab'
SELECT regexp_replace('aXb', 'x', '-', 'gi'), regexp_replace('abc', '', '-', 'g'), regexp_replace('aaa', 'a', 'b', 1, 2, 'g'), regexp_replace('aaa', 'a', 'b', 2), regexp_match('http://a.com/x/y', '^https?://(.*?)/')
SELECT regexp_match('aaa', '(a*)(a*?)'), regexp_replace('a😀b', '[^\x00-\x7F]', '', 'g'), 'a' SIMILAR TO '[[:alpha:]_]%', '_' SIMILAR TO '[[:alpha:]_]', regexp_match('a-b', '[\w-]+'), regexp_count('aaa', '^a', 2)
SELECT E'\n' ~ '\D', 'É' ~* '[[:lower:]]'
SELECT lpad(5, 3, '0')
SELECT format('%.2f', 1.5)
SELECT to_ascii('a')
SELECT left('abc', 2::bigint)
SELECT levenshtein('a', 'b')
SELECT pg_size_pretty(123456789)
SELECT initcap('o''neil mc-x'), upper('straße'), lower('İΣ'), lpad(5::text, 3, '0'), split_part('a@b', '@', 2), normalize('é', NFD)
SELECT normalize('é'), 0x1F, get_byte(decode(md5('a'), 'hex'), 0), position('' IN ''), trim(BOTH '"' FROM '"a"'), repeat('a', 70)::name
SELECT 'a' IS NORMALIZED, '{}' IS JSON, 'x' IS NOT JSON, pg_input_is_valid('12', 'integer'), pg_input_is_valid('2026-02-30', 'date'), 'a  '::bpchar
SELECT 'a ' = 'a'::bpchar, string_to_array('a b', ' ') @> '{a}', chr(10), 'abc' LIKE 'a%' ESCAPE '', pg_size_pretty(123456789::numeric), bit_length('a'::bytea)
SELECT octet_length(N'a '), pg_typeof(N'a')::text, 'abc'::"char"::text, starts_with('a', ''), text(1), varchar 'a'
SELECT numeric '1', quote_ident('json'), quote_ident('system_user'), quote_ident('xmltable'), quote_ident('json_array')
SELECT round(2.567::float8, 2)
SELECT '12.5'::int
SELECT 'inf'::float8::int
SELECT round(2.5::float8), round(1234, -2), 1 / 3.0, 10::numeric / 4, 2 ^ 0.5, 1.05 ^ 12
SELECT power(1.1, 1.0 / 3), exp(1.0), ln(10), log(100), log(2, 10), 7 % 2.5
SELECT trunc(12.345, 1), ceil(5 / 2), 1e3, 0.1::real + 0.2, 0.1::real::float8::text, 1e23::float8::text
SELECT 5e-324::float8::text, 2e-323::float8::text, 123456789::real, 1::bigint + 2147483647, width_bucket(0.3::float8, 0, 1, 10), width_bucket(0.7::float8, 0.1, 1.1, 10)
SELECT width_bucket(0.6::float8, 0, 3, 5), (-2) ^ 2, - 2 ^ 2, 12.5::int, ' 12 '::int, true::int + 1
SELECT sign(-2), abs(-2.50), exp(1::float8)::text, 100 * 1.0 / 3, sqrt(2::numeric), radians(180)::text
SELECT floor(-0.5::float8)::text, round(-0.4::float8)::text, 5::numeric(2,-1)
SELECT ('{"a":null}'::jsonb -> 'a')::int
SELECT jsonb_array_length('null')
SELECT jsonb_insert('[1,2]', '{1}', '9'), json_object('{a,1}'), jsonb_object('{a,b}', '{1,2}'), ('{"a":{"b":1}}'::jsonb)['a']['b'], '{"a":1}'::jsonb -> 'a' = '1', '{"a": 1e2}'::jsonb
SELECT jsonb_pretty('{"a":[],"b":{}}'), jsonb_pretty('[]'), to_json(interval '1 day'), to_jsonb(1.50::float8), json_strip_nulls('{"a": null, "b": "\u00e9"}'), '"a"'::jsonb #>> '{}'
SELECT jsonb_exists_any('{"a":1}', '{a}'), jsonb_contains('{}', '{}'), '[1,2]'::jsonb ->> -1, jsonb_extract_path_text('{"a":[1]}', 'a', '0'), json_typeof(' 1'), '{"a":1, "a":2}'::json -> 'a'
SELECT jsonb_concat('{}', '{}'), '1'::jsonb -> 0, to_json('a'::text)::text
SELECT generate_subscripts(ARRAY[1,2], 1, true)
SELECT unnest(ARRAY[1,2]), unnest(ARRAY['a'])
SELECT max(true)
SELECT max('00000000-0000-0000-0000-000000000000'::uuid)
SELECT (1, 2) IS DISTINCT FROM (1, NULL)
SELECT isnull(1)
SELECT string_agg(1, ',')
SELECT array_fill(0, ARRAY[3]), ARRAY[1,2] || '{3}', ARRAY['a'] || 'b'::text, ARRAY[1] || 2.5, (ARRAY[1,2,3])[2:], array_length('{}'::int[], 1)
SELECT 1 = ALL ('{}'::int[]), array_to_string(ARRAY[true, NULL], ',', '-'), ARRAY[]::text[], '{"a b", c}'::text[], array_position(ARRAY['a'], 'a'), max(ARRAY[1])
SELECT nullif(1, 1.0), 1 BETWEEN SYMMETRIC 2 AND 0, 1 AS "a", 2 b, 3 value
SELECT (a, b) OVERLAPS (c, d) FROM unnest('{1:00,2:00,3:00,NULL}'::time[]) a, unnest('{1:00,2:00,3:00,NULL}'::time[]) b, unnest('{1:00,2:00,3:00,NULL}'::time[]) c, unnest('{1:00,2:00,3:00,NULL}'::time[]) d ORDER BY a, b, c, d
SELECT (date '2026-01-01', interval '3 days') OVERLAPS (date '2026-01-03', date '2026-01-09'), (date '2026-01-01', date '2026-01-04') OVERLAPS ('2026-01-03', '2026-01-09')
SELECT jsonb_insert('[1,2]', ARRAY[p::text], '9', a) FROM generate_series(-4, 3) p, unnest(ARRAY[true, false]) a ORDER BY p, a
SELECT jsonb_insert('{"a":1}', '{a}', '2')
SELECT array_fill(1, '{-1}')
SELECT jsonb_insert('{"a":{}}', '{a,b}', '2'), '[1]' IS JSON ARRAY, '1' IS JSON SCALAR, NULL::text IS JSON, '' IS JSON, '{}'::jsonb IS NOT JSON OBJECT, pg_input_is_valid('abc', 'varchar(2)'), pg_input_is_valid('1e9', 'numeric(3)'), pg_input_is_valid('now', 'date'), pg_input_is_valid('99999', 'int2'), 'a' IS NFD NORMALIZED, array_fill(NULL::int, '{2}')
SELECT * FROM json_to_record('{"a": "x", "b": [1, null], "c": "s", "d": 1.5, "e": {"x": 1}, "f": null}') AS (a char(3), b int[], c json, d numeric(3,0), e text, f jsonb)
SELECT * FROM jsonb_to_record(NULL) t (a int)
SELECT * FROM jsonb_to_recordset('[1]') t (a int)
SELECT * FROM jsonb_to_record('{"a": 1.5}') t (a int)
SELECT * FROM jsonb_to_record('{"a": "abc"}') t (a varchar(2))
SELECT ROW(1, NULL, 'a b', '', ARRAY[1, 2], true)::text, concat((1, 2), 'x')
SELECT var_pop(x) FROM unnest('{0, 1e300}'::float8[]) x
SET TimeZone = 'CET'
SELECT to_char(timestamptz '2026-07-01 12:00+00', 'HH24 TZ'), timestamptz '2026-07-01 12:00+00' AT TIME ZONE 'CET'
SELECT (SELECT r::text FROM (SELECT 'users'::regclass r) t), column1::text FROM (VALUES ('users'::regclass)) v
SELECT regexp_match('a.b@c-d.co.uk', '([\w.]+)@((?:[\w-]+\.)+\w+)'), regexp_match('5 lbs', '(\d+)\s*(kg|lbs?)'), regexp_match('A - b - c', '^(.*?)\s*-\s*(.*)$'), regexp_replace('😀a😀', '(?!a)', '-', 'g')
