# Z1720. Long texts that a call computes from short rows fill the heap
Status: fixed
Found by: an independent tester (a model), on running the finders' scripts of earlier bugs
Test: `LongTextsTest.longTextsThatACallComputesFromShortRowsFitInMemory`

`ai_complete(repeat('a', 15000000 - 1000 * id) || ...)` over 60 ids failed with 53200 before any call, on workers of 1 GB. It was a regression: scans now begin with full pages, and a whole sub-batch started before its arguments' size was known.

**Fix.** Where arguments can be far larger than their rows, `ArgumentTrial` first computes them under [Z1781](Z1781-long-values-after-short-rows.md)'s budget of bytes. Only the rows that fit start, or move on to their next step.
Starting with one row and doubling was the first idea. It would leave the first packs short, and still fail where long texts follow short ones.

The test now computes 960 MB in one sub-batch, which no such node can hold, so it no longer depends on how full the heap is.

**Cost.** Arguments that use `repeat`, `format`, `replace` and their like are computed twice. That was not timed. A search in a learned order has no trial. An independent tester (a model) then found no regression, but did not try the bug's own trigger.
