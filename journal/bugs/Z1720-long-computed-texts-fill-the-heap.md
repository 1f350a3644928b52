# Z1720. Long texts that a call computes from short rows fill the heap
Status: open
Found by: an independent tester (a model), on running the finders' scripts of earlier bugs
Test: `LongTextsTest.longTextsThatACallComputesFromShortRowsFitInMemory`

**How it showed.** `ai_complete(repeat('a', 15000000 - 1000 * id) || ...)` over a table of 60 ids failed with 53200 after a second, on workers of 1 GB, before any call.
No node was lost. It is a regression: ab2ea7d3 returned 47 right rows in the minute that it was given.

**Likely cause,** from reading the code. `CallOperator.admit` starts a whole sub-batch of 16 rows before it knows how large their arguments are. Scans now begin with full pages,
so all 16 texts are computed at once. The same expression outside a call works, since `SlicedPages` begins with one row.

**A possible fix,** not tried. Where `Inflation.isPossible` holds for an argument, let `admit` size its steps as `SlicedPages` does. Packs and requests for embeddings must stay full.

**A way round it.** With `model_sub_batch = 1`, the query returns right rows and the test passes. The test is marked intermittent, since it depends on how full the heap is.
