-- A character beyond U+FFFF is one character to a lookbehind, and no match starts inside it.
SELECT regexp_match('a 🎉 party', '(?<=🎉 )\w+'), regexp_replace('🎉x', '(?<!🎉)x', 'y'), 'a🎉b' ~ '(?<=a.)b', regexp_replace('x🎉yz', '(?<!x)(.)', '[\1]', 'g')
SELECT '𠮷a' ~ '\ya', '𠮷a' ~ '𠮷\Ya', '𠮷a' ~ '\ma', regexp_replace('a𠮷 b', '\M', '|', 'g'), regexp_replace('🎉🎉', '(?<!.)|q', '|', 'g'), regexp_match('🎉🎉a', '(?<!q)(.+?)')
-- A pattern that backtracks ignores case as any other does.
SELECT 'ı' ~* 'I(?!x)', 'ı' ~* 'I', 'É' ~* 'é(?!x)', 'aA' ~* '(a)\1', 'éÉÉ' ~* '^(é)\1{2}$', 'aA' ~ '(a)\1'
