# Z3052. After an upgrade, a folder's value takes another column's place
Status: fixed
Found by: an independent tester (a model), on upgrades
Test: `ViewColumnsTest.aViewFromBeforeFoldersGaveColumnsGainsNone`, `ViewColumnsTest.aScheduleFromBeforeFoldersGaveColumnsGainsNone`

Since 0.4.0, folders such as `day=mon` give columns to CSV and JSON. In an older view or schedule, `SELECT *, upper(body)` then put `mon` where the label had been.

**Fix.** Such SQL is bound without those columns. A view is known by having no record of its files, and the step to format 3 marks jobs and schedules.
A store that 0.4.0 has upgraded no longer shows which are old, so its users must check them. The body of an old function is not covered, and was not tried.

The tests were written after the fix. No tester had tried it when this was written.
