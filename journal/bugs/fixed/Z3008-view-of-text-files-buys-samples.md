# Z3008. A view with agreement over text files buys a sample at each refresh
Status: fixed
Found by: an independent tester (a model), on long runs and proxies
Test: `ProxySamplesTest.aViewOfTextFilesKeepsItsSample`

Ten refreshes for one new row each made over 9,300 calls. Rows of text files have no origin, so they were numbered as they came, and the kept seed drew other rows each time.
In a view, such rows are now drawn by their contents and their number among equal rows, as estimates draw them. That sorts the rows once for each sample. Other statements do without it.

No tester has tried to break the fix yet.
