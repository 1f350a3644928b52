# V11. The console's counts of rows and results mislead
Status: open
Found by: an independent tester (a model), on the console
Test: `ConsoleOutcomesTest.aWriteThatReturnsManyRowsShowsItsCount`, `ConsoleOutcomesTest.aWholeResultIsNotCalledItsFirstRows`

**How it showed.** An `INSERT ... RETURNING` of over 500 rows shows no count. A result of exactly 500 rows is called the first 500. A run of 150
statements drops 50 results without a word, and a rolled-back `INSERT` is listed as finished.

**Cause.** The query box stops reading at its 500th row, before the command's tag or the end of the rows. The last two were not traced.

**A fix would** read one row more than it shows, always give a write's tag, and say how many results were left out. None has been tried.

**The test** covers the first two cases.
