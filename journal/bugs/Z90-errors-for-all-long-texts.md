# Z90. A gateway that gives 400 or 500 to all long texts for a while makes those rows NULL
Status: open
Found by: a reviewer (a model), on the design of the fix for C2
Test: `GoodRowsTest.aPassingErrorForAllLongTextsOnlyDelaysThem`

While short requests are answered, such a spell looks exactly like a model's limit on its context, and the long rows are convicted within seconds. Controls of the row's size would fail in both cases, so
the rows of a real limit would wait for ever. No fix was tried: it needs a sign that tells the two apart, such as that a text so long was answered before.
