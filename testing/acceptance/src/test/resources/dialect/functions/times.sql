SELECT date '2024-1-5', date '20240105', date '1/5/2024', date 'Jan 5, 2024', date '5 January 2024', date '2024-Jan-05', date '1/5/24', date '0044-03-15 BC', date '2024-01-05 23:00+09', date 'Friday, January 5 2024', date 'epoch', date '2024/01/05', date '12345-01-01'
SELECT timestamp '2024-01-05T10:20:30.1234567', timestamp '2024-01-05 1:02 pm', timestamp '2024-01-05 24:00', timestamp '2024-01-05 10:00+02', timestamptz '2024-01-05 10:00+02', timestamptz '2024-01-05T10:00:00Z', timestamptz '2024-07-05 10:00 America/New_York', timestamptz '2024-01-05 10:00 -0330', timestamptz '2024-01-05 10:00 PST', timestamptz '2024-01-05 +05:30', timestamptz '2024-01-05 10:00 UTC+3', time '4:05', time '23:59:59.5', time '12:00 am', timestamp '2024-01-05 10:00:00.567'::timestamp(1), timestamp '1969-12-31 23:59:59.5'
SELECT interval '1 year 2 months 3 days 04:05:06.5', interval '1.5 years', interval '1.5 months', interval '1.5 weeks', interval '-1 day 2 hours', interval '1 day -2 hours', interval '90 minutes', interval '1 2:03', interval '1-2', interval '3 days ago', interval 'P1Y2M3DT4H5M6S', interval '0', interval '5', interval '1h30m', interval '100 hours', interval '-1 mon', interval '250 ms', interval '@ 1 decade', interval '-00:00:01', interval '1:02.5'
SELECT date '2024-01-31' + 1, date '2024-03-01' - date '2024-02-01', date '2024-01-31' + interval '1 month', date '2024-01-31' + time '10:00', timestamp '2024-03-31' - interval '1 month 1 hour', timestamp '2024-03-01' - timestamp '2024-01-01 12:00', timestamp '2024-01-01' - date '2024-02-01', time '23:00' + interval '2 hours', time '10:00' - time '12:30', timestamp '2024-01-01' + '1 day', date '2024-01-02' - '2024-01-01', date '2024-01-01' = timestamp '2024-01-01', date '2024-01-01' < timestamptz '2024-01-01 01:00'
SELECT interval '1 month' * 1.5, interval '1 month 1 day' / 7, 2 * interval '13 hours', -interval '1 day', interval '1 day' = interval '24 hours', interval '1 month' > interval '29 days', justify_hours(interval '50 hours'), justify_days(interval '65 days'), justify_interval(interval '1 mon -1 hour'), age(timestamp '2024-03-01', timestamp '2023-01-31 12:00'), age(date '2020-01-15', date '2024-03-01'), interval '26 hours'::time, time '01:00'::interval
SELECT f, extract(epoch from t), date_part(f, t), date_part(f, t::timestamptz), date_part(f, t::date) FROM unnest(ARRAY['microseconds', 'milliseconds', 'second', 'minute', 'hour', 'day', 'dow', 'isodow', 'doy', 'week', 'month', 'quarter', 'year', 'isoyear', 'decade', 'century', 'millennium', 'epoch']) AS f, unnest(ARRAY[timestamp '2021-01-03 10:20:30.123456', '2000-12-31', '0044-03-15 BC']) AS t
SELECT f, date_part(f, interval '-14 years -5 months 3 days 27:05:06.5') FROM unnest(ARRAY['microseconds', 'second', 'minute', 'hour', 'day', 'month', 'quarter', 'year', 'decade', 'epoch']) AS f
SELECT extract(second from time '10:20:30.5'), extract(epoch from date '2024-01-01'), extract(epoch from interval '1 day'), extract(milliseconds from timestamp '2024-01-01 00:00:01'), extract(julian from date '2024-01-01'), extract(timezone from timestamptz '2024-01-01'), extract(year from date '2024-01-01')
SELECT u, date_trunc(u, timestamp '2021-08-15 10:20:30.123456'), date_trunc(u, timestamptz '1969-08-15 10:20:30.5', 'Asia/Kolkata'), date_trunc(u, date '2000-08-15') FROM unnest(ARRAY['milliseconds', 'second', 'minute', 'hour', 'day', 'week', 'month', 'quarter', 'year', 'decade', 'century', 'millennium']) AS u
SELECT date_trunc('hour', interval '1 day 02:03'), date_trunc('year', interval '14 months'), date_bin('15 minutes', timestamp '2024-01-01 10:20', timestamp '2001-01-01'), make_date(2024, 2, 29), make_time(1, 2, 3.5), make_timestamp(2024, 1, 2, 3, 4, 5), make_timestamptz(2024, 1, 2, 3, 4, 5, 'Europe/Paris'), make_interval(1, 2, 3, 4, 5, 6, 7.5), to_timestamp(1700000000.25), date(timestamp '2024-01-01 10:00'), 'today'::date = current_date
SELECT timestamptz '2024-07-01 12:00Z' AT TIME ZONE 'america/new_york', timestamp '2024-03-10 02:30' AT TIME ZONE 'America/New_York', timestamp '2024-11-03 01:30' AT TIME ZONE 'America/New_York', timestamptz '2024-07-01 12:00Z' AT TIME ZONE '+02', timestamptz '2024-07-01 12:00Z' AT TIME ZONE 'EST', timestamptz '2024-07-01 12:00Z' AT TIME ZONE interval '-8 hours'
SELECT t, to_char(timestamp '2024-03-02 14:05:06.789', t), to_char(timestamptz '2021-01-03 00:00Z', t) FROM unnest(ARRAY['YYYY-MM-DD HH24:MI:SS.MS US', 'Day, DD Month YYYY', 'FMDay, FMDDth FMMonth', 'dy mon DY MON Dy Mon', 'HH12:MI am PM', 'IYYY-"W"IW-ID', 'YY Q W WW DDD D CC J RM', 'yyyy-mm-dd"T"hh24', 'TZ OF TZH:TZM', 'YYYYMMDD', 'SSSS FF2 BC']) AS t
SELECT to_char(interval '26 hours 5 min', 'HH24:MI:SS'), to_char(date '2024-01-02', 'Mon YYYY'), to_char(time '13:00', 'HH12 AM'), to_date('05/01/2024', 'DD/MM/YYYY'), to_date('20240105', 'YYYYMMDD'), to_date('5 jan 24', 'DD Mon YY'), to_date('March 2024', 'Month YYYY'), to_date('2024', 'YYYY-MM-DD'), to_timestamp('2024-01-05 1:02:03.5 PM', 'YYYY-MM-DD HH12:MI:SS.MS AM'), to_timestamp('2024-01-05T10 -03:30', 'YYYY-MM-DD"T"HH24 TZH:TZM')
SELECT * FROM generate_series(timestamp '2024-01-31', '2024-05-01', '1 month')
SELECT * FROM generate_series(date '2024-01-03', date '2024-01-01', interval '-1 day')
SELECT generate_series(9223372036854775806, 9223372036854775807), generate_series(1, 2, 0.5)
SELECT i, day + small, moment::date, extract(week from day), extract(second from moment), date_trunc('month', moment), moment - day, age(moment, day), day < moment, day >= timestamp '2024-06-01', day < timestamp '2024-06-01 10:00' FROM sample
SELECT date '2023-02-29'
SELECT date '2024-13-01'
SELECT date 'soon'
SELECT time '25:00'
SELECT timestamp '2024-01-01 10:61'
SELECT timestamptz '2024-01-01 10:00 Nowhere/City'
SELECT interval '1 fortnight'
SELECT interval '9999999999 days'
SELECT date '2024-01-01' + 2147483647
SELECT extract(hour from date '2024-01-01')
SELECT date_trunc('eon', now())
SELECT now() AT TIME ZONE 'Nowhere'
SELECT make_date(2024, 2, 30)
SELECT to_date('2024-02-30', 'YYYY-MM-DD')
SELECT to_date('x', 'YYYY')
SELECT interval '1 day' / 0
SELECT date '2024-01-01' + '1'
SELECT generate_series(1, 2, 0)
SET TIME ZONE 'Europe/Berlin'
SELECT timestamptz '2024-03-30 12:00' + interval '1 day', timestamptz '2024-03-30 12:00' + interval '24 hours', timestamptz '2024-06-30 23:00Z'::date, date '2024-06-01'::timestamptz, date_trunc('day', timestamptz '2024-10-27 12:00'), extract(timezone_hour from timestamptz '2024-07-01'), to_char(timestamptz '2024-07-01', 'TZ'), to_json(timestamptz '2024-07-01'), timestamptz '2024-07-01'::text
SELECT to_char(timestamp '0044-03-15 BC', 'IYYY I Y,YYY YYYY'), '05/Jan/2024:10:11:12 +0100'::timestamptz, "timestamp"(date '2026-01-01'), "time"(timestamp '2026-01-01 10:00')
SELECT '1704449472'::timestamp
SET TIME ZONE 'IST'
CREATE TABLE valid (id integer, day date, local timestamp(3), instant timestamptz)
INSERT INTO valid VALUES (1, 'infinity', ' Infinity', '+infinity'), (2, '-infinity', '-infinity', '-infinity'), (3, '2026-03-01', '2026-03-01 10:00', '2026-03-01 10:00Z'), (4, NULL, NULL, NULL)
SELECT *, isfinite(day), isfinite(instant), day::timestamptz, day::timestamp, local::date, instant::date, instant::timestamp(0), local::time, instant AT TIME ZONE 'Asia/Tokyo', local AT TIME ZONE 'EST', to_json(instant), ARRAY[day] FROM valid ORDER BY instant DESC
SELECT day + 1, 1 + day, day - 1, day + time '10:00', day - interval '1 mon', instant + '1 day 1 hour', date_trunc('week', instant), date_trunc('hour', local), date_bin('1 hour', local, '2000-01-01'), to_char(day, 'YYYY'), extract(month FROM day), extract(second FROM instant), date_part('epoch', local), date_part('year', day) FROM valid
SELECT id, day = local, day < instant, (local, 'infinity'::timestamp) OVERLAPS (date '2026-01-01', date '2026-01-02'), count(*) OVER (ORDER BY day RANGE interval '1 day' PRECEDING), coalesce(instant, 'infinity') > now() FROM valid
SELECT min(day), max(local), count(*) FILTER (WHERE instant = 'infinity'), to_timestamp('-inf'::float8) FROM valid
SELECT id FROM valid WHERE day = 'infinity' AND day > timestamptz '2030-01-01' AND local >= date 'infinity' AND instant > date '9999-01-01'
SELECT day - date '2026-01-01' FROM valid
SELECT instant - now() FROM valid
SELECT age(local) FROM valid
SELECT extract(hour FROM 'infinity'::date)
SELECT 'infinity'::time
SELECT '05MAR2026'::date, '5march26 10:00'::timestamp
SELECT to_char(timestamptz '2021-01-05 10:00', 'FMOF OF'), to_char(date '2021-01-05', 'Y,YYYTH Y,YYYth'), to_char(timestamp '2012-01-05', 'FMOF Y,YYYth')
SET TimeZone = 'America/St_Johns'
SELECT to_char(timestamptz '2021-01-05 10:00', 'FMOF OF'), to_char(timestamptz '1800-01-05 10:00', 'FMOF OF')
SELECT t::timestamptz FROM unnest(ARRAY['2024-01-05 1011', '2024-1-5 1011', '2024-01-05  101112', '01/05/2024T1011', 'Jan 5 2024 1011 pm', 'Fri 5 Jan 2024 101112.5+02', 'Thu Mar 05 2026', 'Mon Jan 5 1011']) t
SELECT '3-5-2026 101112'::timestamp
SELECT t::timestamptz, left(t, 16)::timestamp AT TIME ZONE 'MSK' FROM unnest(ARRAY['2011-03-27 01:59 MSK', '2011-03-27 02:10 MSK', '2011-03-27 03:00 MSK', '2014-10-26 01:10 MSK', '2011-03-27 02:10 Europe/Moscow']) t
SELECT z, pg_input_is_valid('18:40 ' || z, 'time'), pg_input_is_valid('2025-05-06 18:40 ' || z, 'time') FROM unnest(ARRAY['Asia/Tokyo', 'Japan', 'Etc/UTC', 'UTC', 'CET', 'MSK', '+02']) z
