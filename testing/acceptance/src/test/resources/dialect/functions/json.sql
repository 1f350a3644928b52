SELECT '{"b": 1.50, "aa": [1e2, true, null], "a": "x\n\u00e9", "b": 2.0}'::jsonb, ' {"a" :  1} '::json, '-0'::jsonb, '"\ud83d\ude00"'::jsonb, '{"a":1}'::json::jsonb, '1.5'::jsonb::int, 'true'::jsonb::bool, '{"a": 1.0}'::jsonb = '{"a": 1}', '[1]'::jsonb < '{}', '"a"'::jsonb < '1'
SELECT j -> 'a', j ->> 'a', j -> 'b' -> 1, j -> 'b' ->> -1, j -> 'c', j ->> 'c', j -> 'z', j -> 0, j #> '{b,0}', j #>> '{d,e}', j ->> 'd', j #>> '{}', json_typeof(j -> 'b'), json_array_length(j -> 'b'), json_extract_path_text(j, 'd', 'e') FROM (SELECT '{"a": "x\"y", "b": [1.0 , {"k":2},3e1], "c": null, "d": {"e" : false}}'::json AS j) AS t
SELECT j -> 'a', j ->> 'a', j -> 'b' -> 1, j ->> 'c', j #> '{b,-1}', j ? 'c', j ?| '{z,a}', j ?& '{z,a}', j @> '{"b": [{}]}', j @> '{"b": 1}', j - 'a', j - '{a,b}'::text[], j #- '{b,0}', j || '{"a": 1}', jsonb_strip_nulls(j), jsonb_pretty(j), jsonb_typeof(j), jsonb_extract_path(j, 'd') FROM (SELECT '{"a": "x\"y", "b": [1.0 , {"k":2},3e1], "c": null, "d": {"e" : false}}'::jsonb AS j) AS t
SELECT '[1, 2]'::jsonb @> '1', '["a"]'::jsonb ? 'a', '[1]'::jsonb || '2', '[1, 2, 3]'::jsonb - -1, '["a", 1]'::jsonb - 'a', jsonb_set('{"a": [1]}', '{a,5}', '2'), jsonb_set('{"a": 1}', '{b}', '2', false), jsonb_set('{"a": {}}', '{a,b}', '"x"'), '1'::jsonb -> 0, jsonb_pretty('{"a": []}'), '"x"'::jsonb #>> '{}'
SELECT to_json('a"b'::text), to_jsonb(1.50), to_json(ARRAY[1, NULL]), to_json(timestamp '2024-01-02 03:04:05'), to_json(date '2024-01-02'), to_json('nan'::float8), json_build_object('a', 1, 2, NULL, 'c', '{"x":1}'::json), jsonb_build_object('b', true, 'a', ARRAY['x']), json_build_array(1, 'a', NULL), json_build_object(), array_to_json(ARRAY['a']), json_strip_nulls('{"a": null, "b": [null, {"c": null}]}')
SELECT * FROM jsonb_each('{"a": 1, "b": [2]}')
SELECT * FROM json_each_text('{"a": "x", "b": null}')
SELECT * FROM jsonb_array_elements('[1, {"a": 2}]')
SELECT * FROM json_array_elements_text('["a", null, 1]')
SELECT * FROM jsonb_object_keys('{"b": 1, "a": 2}')
SELECT '{"a": }'::json
SELECT '1 2'::jsonb
SELECT ''::json
SELECT '"\u0000"'::jsonb
SELECT '"a"'::jsonb::int
SELECT jsonb_array_length('{}')
SELECT json_build_object('a')
SELECT json_build_object(NULL, 1)
SELECT jsonb_build_object(NULL, 1)
SELECT jsonb_object_agg(k, 1) FROM (VALUES (NULL::text)) v (k)
SELECT jsonb_object('{NULL,1}')
SELECT '1'::json = '1'::json
SELECT j FROM unnest(ARRAY['null', '[]', '[[]]', '[1]', '{}', '"a"', '1', 'true']::jsonb[]) AS j ORDER BY j
SELECT jsonb_set('[]', '{a}', '1', false)
SELECT jsonb_path_query_array(j, '$.**'), jsonb_path_query_array(j, '$.**.a'), jsonb_path_query_array(j, '$.a.size()'), jsonb_path_query_array(j, '$.size()'), jsonb_path_query_array(j, '$.*[*].type()'), jsonb_path_query_array(j, '$.a[1 to 2, 0, 3 to last, 9]'), jsonb_path_query_array(j, '$[last]'), jsonb_path_query_array(j, '$.**[0]'), jsonb_path_query_array(j, '$.** ? (@.type() == "number")') FROM (VALUES ('{"a": [1, "Ab", {"a": "b\nc"}, [2, 3], null], "b": {"c": "ab"}}'::jsonb), ('[]'), ('"ab"'), ('[[{"a": 2}], true]')) v (j)
SELECT jsonb_path_query_array(j, '$.** ? (@ starts with "a")'), jsonb_path_query_array(j, '$.** ? (@ like_regex "^a" flag "i")'), jsonb_path_query_array(j, '$.** ? (@ like_regex "b.c|^c")'), jsonb_path_query_array(j, '$.a ? (!(@ like_regex "x"))'), j @@ '$.a[*] > 1', j @@ '$.a > 5', j @@ '$.a.size() == 5 && exists($.b)', j @@ '$ starts with "a"', jsonb_path_match(j, '$.b.c == "ab"') FROM (VALUES ('{"a": [1, "Ab", {"a": "b\nc"}, [2, 3], null], "b": {"c": "ab"}}'::jsonb), ('[]'), ('"ab"'), ('[[{"a": 2}], true]')) v (j)
SELECT jsonb_set('{"a": 1}', '{a,NULL}', '2')
SELECT jsonb_insert('[1]', '{0,NULL}', '2')
SELECT jsonb '{"a": 1}' #- '{a,NULL}'
SELECT jsonb '{}' #- '{NULL}', jsonb_set('{"a": 1}', '{a,b,NULL}', '2'), jsonb_set('{"a": 1}', '{b,NULL}', '2')
SELECT jsonb_extract_path(j, VARIADIC p), jsonb_extract_path_text(j, VARIADIC p), json_extract_path_text(j::json, VARIADIC ARRAY['a', '0']), jsonb_extract_path(j, VARIADIC '{a}') FROM (VALUES ('{"a": ["x", null]}'::jsonb), ('"s"'), (NULL)) v (j), (VALUES ('{a,0}'::text[]), ('{a,1}'), ('{}'), ('{a,NULL}'), (NULL)) w (p)
SELECT concat(VARIADIC a), concat_ws('-', VARIADIC a), concat_ws(NULL, VARIADIC a), concat(VARIADIC ARRAY[true, NULL]) FROM (VALUES ('{1,NULL,2}'::int[]), ('{}'), (NULL)) v (a)
SELECT format('%s/%L', VARIADIC ARRAY['a', NULL]), num_nulls(VARIADIC '{1,NULL}'::int[]), num_nonnulls(VARIADIC ARRAY[1, 2]), jsonb_build_array(VARIADIC ARRAY[1, 2.5]), jsonb_build_object(VARIADIC ARRAY['k', 'v'])
SELECT concat(VARIADIC 1)
SELECT concat('a', VARIADIC ARRAY['b'])
SELECT concat(VARIADIC ARRAY['b'], 'a')
SELECT lower(VARIADIC ARRAY['b'])
