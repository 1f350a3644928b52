# Z3546. The console lacks a job's failed row, and its call sites after a restart
Status: open
Found by: an independent tester (a model), on the console
Test: `ConsoleTest.aJobThatOneRowFailedCountsThatRow`

These were part of [Z2704](fixed/Z2704-smaller-faults-of-the-console.md). The page shows what the system tables have. `failed_rows` counts only answers that became NULL, and `system.call_sites` lives in a coordinator's memory. The test shows the first.

No fix was tried. Both need new figures in a job's stored progress.
