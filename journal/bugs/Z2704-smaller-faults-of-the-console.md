# Z2704. Smaller faults of the console
Status: open
Found by: an independent tester (a model), on the console
Test: `ConsoleTest.aRunThatFailsSaysWhatItSpent`; the fixed part: `ConsoleTest.aLateJobSaysSoAndACancelAfterItsEndIsTooLate`

**Fixed.** A cancel after a job's end says "Too late". On a narrow screen the buttons are no longer pinned over the state, and one hidden job is named in the singular. Those two have no test.

**Open.**
- A failed or stopped statement shows no cost in the Run box.
- A write is not marked as rolled back if a later run ends its failed transaction.
- A job that one row failed shows no failed row, and a resumed job's time includes the time that it lay cancelled.
- After a restart, a job's details have no call sites.
