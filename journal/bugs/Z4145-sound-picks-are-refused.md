# Z4145. Some sound picks of files are refused for their spelling
Status: open
Found by: an independent tester (a model), on the fix of Z3505
Test: `PickedLoadsTest.theNewestDayMayBeHeldBackByExists`

This is a regression from the fixes of Z3505 and Z3506. A load whose picks seem to disagree fails with 0A000, and records nothing: see [the design](../files-that-count-as-loaded.md).
An extreme that only holds a file back, or breaks a tie, is told from a pick by its form.

`NOT IN`, `NOT =` and `IS DISTINCT FROM` now count as `<>`, `IN (SELECT max(...))` as `=`, and `1 = rn` as `rn = 1`. A `max` in a difference, as in `max(day) - day >= 1` or `max(ts) - min(ts) > ...`, now only holds back,
as in `day < max(day)`; three cases of `whatBreaksTiesOrHoldsBackLosesNoBacklog` were seen to fail first. No tester has tried that. These are still refused:

- the oldest day, with the newest held back by `EXISTS`;
- the oldest day, with each day's `max(filename)`;
- `ORDER BY abs(...)`, a comparison with an average, and each key's first two versions. 0.4.0 ran these rightly.

The fix of Z3500 likewise refuses `GROUP BY` an unstored answer with `HAVING max(day) < 3`, even if every day passes.

`abs` and an average have no direction to read, so they may pick one snapshot or order a queue. Undoing the fixes was rejected, since the guess that they replace lost files.
