# V11. The console's counts of rows and results mislead
Status: fixed
Found by: an independent tester (a model), on the console
Test: `ConsoleOutcomesTest.aWriteThatReturnsManyRowsShowsItsCount`, `ConsoleOutcomesTest.aWholeResultIsNotCalledItsFirstRows`, `ConsoleOutcomesTest.aLongScriptSaysHowManyResultsAreLeftOut`

An `INSERT ... RETURNING` of over 500 rows showed no count, a result of exactly 500 rows was called the first 500, and a run of 150 statements
dropped 50 results without a word. The three tests failed so.

The query box stopped at its 500th row, before the command's tag or the end of the rows. It now reads one row more than it shows, which can cost
that row's model calls. A write always gives its tag, and the page says how many results it left out.

The tester also saw a rolled-back `INSERT` listed as `finished`. That is unchanged: it is the state of the statement and not of its transaction, as
[the manual](../../../docs/operate/audit.md) says, and the query box says what was rolled back.
