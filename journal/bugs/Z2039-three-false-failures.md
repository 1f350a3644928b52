# Z2039. Three false failures of refreshes and jobs
Status: open
Found by: an independent reviewer (a model), on what the journal admits
Test: `NarrowedReadingsTest.aDrawThatNothingUsesDoesNotFailARacedJob`; for the open part, `LimitsInUseTest.aJobOutlivesAMoveThatRaisesALimitAndRenamesItsModel`

None of them writes a wrong row.

- **Fixed.** `REFRESH` failed with 42804 once a source's `int` had become a `long`. It now casts to the view's own type, and fails only on a value that does not fit.
  `LaterLoadsTest.aViewIsRefreshedFromWiderIntegersThatFit` shows that on Parquet, and was seen to fail first. It was not tried on Iceberg, or by a tester.
- **Fixed.** An unused `random()` in a union failed a raced job with 40001. `Candidates.repeat` now counts only the columns that something reads. The test was an expected failure before. No tester has tried the fix.
- **Open.** A gateway's move that raises a limit and renames the model fails running jobs. That is the stated cost of [Z271](fixed/Z271-a-move-fails-running-jobs.md). The test reproduces it.
  The name is part of an answer's identity, so a job that took the new one would mix two models and buy its answers again unasked. Staying at the old URL needs a second quota at the leader, which was not built.
