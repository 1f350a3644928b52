# Q6. A lookbehind takes an emoji for two characters
Status: fixed
Found by: an independent tester (a model), comparing SQL with PostgreSQL
Test: `DialectTest.cornersAgree` (patterns.sql)

Lookbehinds and word edges missed matches after a character beyond U+FFFF, and a match could start inside one. `java.util.regex` steps by code points there only if
the pattern's own text has such a character, and ours are written as escapes. `Backtracker` now ends each pattern with one that is repeated zero times.
