# Z381. Small differences from PostgreSQL in `to_char`, timestamps and JSON paths
Status: fixed
Found by: an independent tester (a model), as a lead that a developer (a model) then reproduced
Test: `DialectTest.functionsAgree`, for times and json

Each case failed the test before its fix.

| Case | Gave | PostgreSQL, and now |
|---|---|---|
| `to_char` with `FMOF` | `+01` | `+1` |
| `OF` at an offset with seconds | `-03:30:52` | `-03:30` |
| `Y,YYYTH` | `2,021` | `2,021ST` |
| `'2024-1-5 1011'` or `'Jan 5 2024 1011'` as a timestamp | 22007 | 10:11 on that day |
| `jsonb_set('{"a": 1}', '{a,NULL}', '2')`, and so `jsonb_insert` and `#-` | the input | 22004 |
| `'{}' #- '{NULL}'` | 22004 | `{}` |

The lead's own spelling, `'2024-01-05 1011'`, was read rightly: a clock without colons was known only after a full ISO date. It may now follow any date. One such line moved from `unsupported.sql` to the cases that are compared.
In 1,440 spellings, none that both systems accept has another value. The type `time` accepts a date before such a clock, which PostgreSQL refuses.
