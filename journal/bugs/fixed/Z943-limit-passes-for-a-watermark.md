# Z943. A volatile count passes for a watermark, so a write runs past its limit

Status: fixed
Found by: an independent tester (a model), on volatile functions, against PostgreSQL
Test: `VolatileFunctionsTest.aWriteOfSeveralRowsThatItWouldHaveSeenIsRefused`

`WHERE rows_so_far() < cap` inserted three rows where PostgreSQL inserts two, in any order. With a constant for `cap`, [the guard](Z341-volatile-function-misses-its-own-rows.md) refused it. With a column, it took the call for a watermark.

**Fix.** A function with any aggregate but `max` or `min` is no watermark. In a one-row subquery of `WHERE` it is still allowed, since PostgreSQL calls it once there. [Z1280](Z1280-limit-of-max-and-min.md) later removed the exception for watermarks.

**Not a bug.** If one row meets such a condition, the write goes through, though PostgreSQL may then find more. It gives our result when that row comes last.
