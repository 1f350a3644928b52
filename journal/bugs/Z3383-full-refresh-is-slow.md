# Z3383. A full refresh takes about ten times as long as in 0.4.0
Status: open
Found by: an independent tester (a model), on the fixes of views and queries
Test: `StackedViewsTest.aFullRefreshTakesAboutAsLongAsTheFirst`

It is the cost of [keeping equal rows' identities](../kept-identities.md): both versions are read and paired, and the new rows are written twice.

Embeddings took 20 to 28 times as long, since their digest printed each number. It now takes their bits. A refresh of 4,000 embeddings of 1,536 numbers fell from 5.0 to 6.1 s to 1.0 to 1.2 s once warm, on two workers of a busy machine.

The rest was not tried. A fix would pair the rows before it first writes them.
