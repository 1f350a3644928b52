# Z841. A cancel that comes too late says nothing

Status: fixed
Found by: an independent tester (a model), in the console
Test: `ConsoleOutcomesTest.aCancelThatComesAfterTheCommitSaysSo`

The page ignored the notice of `CANCEL QUERY`. A cancel that is accepted can also lose to a commit under way, so the console now waits for the statement's end, and reports any but `cancelled`.
Messages stay in view at the foot of the window. In the header they scrolled away, and were clipped at 390 px.
