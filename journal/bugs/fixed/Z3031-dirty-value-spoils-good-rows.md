# Z3031. Under `ON_ERROR ignore`, one dirty value drops or changes the good rows
Status: fixed
Found by: an independent tester (a model), on file readers
Test: `DirtyRowsTest`

One `12,5` among 5,000 prices with points left only that row. One `99/99/9999` among American dates dropped 221 rows, and swapped day and month in 132.

A column's first values settle its decimal mark and its order of day and month. That was safe because a value that disagreed failed the load, and `ON_ERROR ignore` swallowed just those errors.

**Fix.** Only a value that is valid under a convention counts as evidence for it. A value that is valid only under another convention, or under two, is a `FieldParser.Doubt`, which always fails the load. A value that
fits no convention is left out as before. The same mistake let `n.a.` or `1.250.000` lift the doubt about `1.250` among semicolons.

A majority vote was not built: a file that joins two countries' exports would still be half wrong. **Cost:** such a load now needs `date_order` or `decimal`. If the only date that shows an order is itself the stray one, it still decides, as it does without `ON_ERROR`.

The test was seen to fail first. An independent tester (a model) then tried the fix, and found Z3348.
