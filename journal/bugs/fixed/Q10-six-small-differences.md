# Q10. Six small differences from PostgreSQL
Status: fixed
Found by: an independent tester (a model), comparing SQL with PostgreSQL
Test: `DialectTest.cornersAgree` (values.sql, patterns.sql, grouping-sets.sql), `DialectTest.whatIsMissingIsRefusedAsUnsupported`

| how it showed | cause | fix |
|---|---|---|
| A percentile's fraction saw a key that its grouping set lacks | it read the row's column | it reads the key as the set has it |
| The wrong overload of a user's function, or 42725 | a rule of its own, which counted casts | the built-in functions' `Resolution` |
| `#>` missed `+1`, and a value under the first of two equal keys | `JsonSearch.follow` | it reads a sign and leading space, and searches every such key |
| `'ı' ~* 'I(?!x)'` was true | `java.util.regex` folded case a second time | it does so only in a backreference |
| `count(DISTINCT (i, 1))` counted `1 day` and `24 hours` apart | rows are compared as text, and an interval with a precision passed for having one spelling | 0A000, as for other intervals |
| An empty frame at infinity, and days in the offset of a `time` | infinity less infinity is NaN; times are widened to intervals | `WindowBinder.bound` handles both |

A call whose overloads PostgreSQL finds ambiguous, and that the old rule settled, now gives 42725.
