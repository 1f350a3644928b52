# Z1280. A volatile limit that is made of `max` and `min` passes for a watermark
Status: fixed
Found by: a model, which noted it as a limit of Z1221's fix
Test: `VolatileFunctionsTest.aLimitThatIsMadeOfMaxAndMinIsRefused`, `VolatileFunctionsTest.aConditionIsRefusedUnlessPostgresCallsItsFunctionOnce`

With `span()` as `max(id) - min(id)` of the target, `WHERE span() < cap` inserted three rows where PostgreSQL inserts two.

**Cause.** [The guard](Z341-volatile-function-misses-its-own-rows.md) took any call that `WHERE` compares with a column for a harmless watermark, unless its body had something from a list of unsafe parts.
[Z943](Z943-limit-passes-for-a-watermark.md) and [Z1221](Z1221-count-without-an-aggregate.md) each made that list longer.

**Fix.** The exception and its list are gone, and a function's body no longer earns it one. A call is allowed only where PostgreSQL makes it once, before the first row is written (`FirstSubqueries`).

**Rejected.** Allowing just `column > f()`, where `f` is a bare `max`. Even that differs: PostgreSQL raises the mark with each row, so of 3, 3, 4, 5 it inserts only one 3.
They agree if the source is strictly ascending, which a statement's shape does not show.

**It costs** a load with `WHERE at > last_loaded()` the word `STABLE`, or `(SELECT last_loaded())`. Functions that an earlier release stored count as stable until they are replaced.
