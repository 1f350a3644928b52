# Z3188. A function of 0.2.0 stays STABLE if its entry was written again
Status: fixed
Found by: a developer (a model), reviewing the fix of Z2010
Test: `VolatileFunctionsTest.anUpgradedFunctionThatMayBeVolatileMustBeDeclaredAgain`, `VolatileFunctionsTest.anUpgradedWatermarkStaysStable`, `OldEntriesTest.aFunctionOfUnknownVolatilityIsDoubtedThoughAGrantRewroteItsEntry`

A grant or a rename added the field by whose absence [Z2010](Z2010-old-functions-count-as-stable.md) knows an old function, so `next_id()` could store duplicates. No old release was run.

The entry equals that of a declared `STABLE` function. `unused` is older than functions, `types` is empty for tables, the upgrade fills `calls`, `CREATE OR REPLACE` keeps the oid, and 0.2.0 has the format of 0.3.0.
So one entry and one statement have two right outcomes: `max(id) + 1` is a duplicate id for one user, and the number of a batch for another. No rule keeps both. Only the user knows.

| option | verdict |
|---|---|
| Make every old function volatile | Fails every `WHERE at > last_loaded()`, and unfinished jobs for good |
| Only those whose body adds to a maximum or a count | Misses `last_id() + 1` and `is_new(x)` |
| **Ask the user once, where the two meanings can differ** | Chosen |

**Fix.** The upgrade marks each stable function as unconfirmed. `VolatileReads` treats such a call as volatile, unless it is a watermark: it stands in a condition, uses no column of the row, and its body picks a greatest value and counts nothing.
The write then fails with 0A000 and says what to do. `CREATE OR REPLACE` removes the mark, also for a job that is resumed on its old snapshot.

**Cost.** A function that was rightly declared `STABLE` must be declared again if a write of several rows calls it on that write's own table, other than as a watermark.

The first test was seen to fail first. The earlier test asked that the entry become volatile, and now asks for the mark.
