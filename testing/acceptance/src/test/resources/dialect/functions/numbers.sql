SELECT 7 / 2, -7 / 2, -7 % 3, 7::int2 * 2::int2, 7 + 1::int8, 7 / 2.0, 1::real + 1, 1::real + 1::real, 0.1::real = 0.1, 2 ^ 10, 2 ^ 0.5, 2.5 ^ 2, 10.0 ^ -3, 1.0001 ^ 10000
SELECT 10.00 / 3.0, 1 / 3.0, 100000 / 3.0, 0.00001 / 7, 0 / 5.0, 1e20 / 3, 5.5 % 2, -5.5 % 2.25, 1.10 * 2.200, 1.5 + 2.25, 9223372036854775807 + 0.5, 99999999999.99 * 99999999999.99
SELECT round(2.5), round(-2.5), round(2.5::float8), round(1234.567, -2), round(1.5, 4), trunc(-1.99), trunc(1.239, 2), ceil(-0.5), floor(-0.5), ceil(1.2::float8), round(5), round(5, 1), sign(-2.5), abs(-3::int2), abs(-1.50), @ -4
SELECT sqrt(2.0), sqrt(1e10), sqrt(0.0), sqrt(0.0004), sqrt(2), exp(1.0), exp(-20.5), exp(50.0), exp(0.0), ln(2.0), ln(1.0), ln(1.001), ln(1e30), log(100.0), log(2.0), log(2, 1024), log(1000), cbrt(27), power(0, 0), power(0.0, 2.5), power(-8.0, 3)
SELECT div(7.5, 2), mod(9, 4), gcd(12, -18), lcm(4, 6), factorial(20), scale(1.230), min_scale(1.230), trim_scale(1.230), width_bucket(5.35, 0.024, 10.06, 5), width_bucket(-1, 0, 10, 5), width_bucket(3, 10, 0, 5), width_bucket(10.0, 0, 10, 5)
SELECT 5 & 3, 5 | 3, 5 # 3, ~5, 1 << 31, 1::int8 << 40, -8 >> 1, pi(), sin(1), atan2(1, 2), degrees(pi()), radians(180), tanh(0.5), to_hex(-1), to_hex(255::int8)
SELECT 1e15::float8::text, 1e14::float8::text, 123456789.125::float8::text, 0.0001::float8::text, 0.00001::float8::text, 1e6::real::text, 123456::real::text, 0.1::real::float8::text, '-0'::float8::text, 'nan'::float8, '-Infinity'::real, 1.5e300::float8::text
SELECT 2.5::int, 3.5::float8::int, 2.5::float8::int, -0.5::int, 1.239::numeric(5,2), 0.1::float8::numeric, 1234567.1::real::numeric, 1e20::float8::numeric, 123::numeric(5,-1), ' 12 '::int, '+7'::int2, '1e3'::numeric, '.5'::numeric, true::int, 2::bool, 'YES'::bool, 0::numeric(2,2)
SELECT '1_000'::int, '0x1F'::int, '-0b101'::int8, '0o17'::int2, '1_000.5'::numeric
SELECT 'nan'::float8 = 'nan'::float8, 'nan'::float8 > 'inf'::float8, '-0'::float8 = 0, 1.0 = 1.00, greatest(1, 2.5, NULL), least(NULL, 3, 2::int8), nullif(1, 1.0), nullif(2, NULL), 1 IN (2, NULL), 1.0 IN (1, 2), num_nulls(1, NULL, 'a')
SELECT to_char(1234.5, '9,999.99'), to_char(-1234.5, 'FM999,990.00'), to_char(0.5, '99.9'), to_char(0, '999'), to_char(0, 'FM9.99'), to_char(0, '9.99'), to_char(5, '000'), to_char(-5, '0999'), to_char(12345, '99'), to_char(12, 'S999'), to_char(-12, '999MI'), to_char(3, 'FM999th'), to_char(45.678, 'FM990.9"%"'), to_char(1, 'FM9.99'), to_char(1234, '$9,999,999'), to_char(0.25::float8, '0D00'), to_number('-1,234.50', '9,999.99')
SELECT i, small * small, big / i, price * ragged, price + ragged, price / i, price % 3, price < ragged, ratio * 2, price * big * big, -price, price::int, price::float8, small::numeric FROM sample
SELECT i, CASE WHEN small > 0 THEN i / small WHEN flag THEN -1 END, CASE WHEN flag THEN price ELSE 0 END, coalesce(price, ragged, 1 / (i - i)), small > 0 AND 10 / small > 2, price > 0 OR ratio > 30, NOT (price > 0 AND ratio > 30), price IS DISTINCT FROM ragged, small IN (1, i, NULL) FROM sample
SELECT 2147483647 + 1
SELECT 32767::int2 + 1::int2
SELECT (-9223372036854775807 - 1) / -1
SELECT abs(-2147483647 - 1)
SELECT 1 / 0
SELECT 1.0 % 0
SELECT 1::float8 / 0
SELECT 1e300::float8 * 1e300::float8
SELECT 1e-300::float8 * 1e-300::float8
SELECT 1e39::real
SELECT 1e-50::real
SELECT 'nan'::float8::int
SELECT 999.995::numeric(5,2)
SELECT '1.5'::int
SELECT '99999999999'::int
SELECT '1e999'::float8
SELECT sqrt(-1)
SELECT ln(0.0)
SELECT power(-2, 0.5)
SELECT asin(2)
SELECT '1' + '2'
SELECT 1 + true
SELECT lcm('-9223372036854775808'::int8, 0::int8), "numeric"(1.5::float8), 'a'::national character varying(3), 'a'::nchar(2)
