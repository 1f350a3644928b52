# Z3188. A function of 0.2.0 stays STABLE if its entry was written again
Status: open
Found by: a developer (a model), reviewing the fix of Z2010
Test: `OldEntriesTest.aFunctionOfUnknownVolatilityBecomesVolatileThoughAGrantRewroteItsEntry`

A grant or a rename added the field by whose absence [Z2010](Z2010-old-functions-count-as-stable.md) knows an old function. The test's entry is written by hand, and no old release was run.

The entry equals that of a declared `STABLE` function. Each other field was checked against the history: `unused` is older than functions, `types` is empty for tables, and the upgrade fills `calls`.
The oid is no help, since `CREATE OR REPLACE` keeps it. So one entry and one statement have two right outcomes: `max(id) + 1` is a duplicate id for one user, and the number of a batch for another.

| option | verdict |
|---|---|
| Make every old function that reads a table volatile | Fails the loads of all who declared theirs `STABLE`, as the error told them to |
| Only those whose body adds to a maximum or a count | Fails the numbers of batches, and misses a function such as `is_new(x)` |

Either would also fail unfinished jobs for good, since their snapshots are upgraded too. Neither was built.
