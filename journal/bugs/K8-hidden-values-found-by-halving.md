# K8. A view's reader can find hidden values by halving (also A10)
Status: open
Found by: independent testers (models), on what the manual admits and on access
Test: `ViewBarrierTest.theCallsOfAViewDoNotConfirmAGuessAboutAHiddenRow` (expected to fail), `ViewBarrierTest.noEstimateTellsOfAHiddenRow`

A reader compared a column with a guess, and read from a figure whether a hidden row matched.

Fixed: the estimates. Under a barrier, `EXPLAIN` gives no estimate of calls, and `estimated_calls` is 0. That closes the way that worked for any view
and cost nothing.

Open: where the view's own filter calls a model, the reader's comparisons run before it, so `calls` and `cache_hits` still tell whether a hidden row
matched. The cure is to keep comparisons, sort keys and join keys above those calls. It was not made, because `WHERE id = 7` on such a view would then
ask about the whole table, at the reader's cost, where it now makes one call. Time and progress can also show that a file was skipped.
