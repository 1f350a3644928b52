# Z2607. An error from PostgreSQL shows a hidden row's values
Status: fixed
Found by: an independent tester (a model), on privileges and erasure
Test: `PostgresCatalogTest.aHiddenRowThatCannotBeReadTellsAViewsReaderNothing`

Where a view's filter was not sent to the server, hidden rows were computed there and decoded here. The server's error quoted one. And the reader's
own comparison was sent, so whether a hidden `NaN` failed the scan told that row's other values.

The server's errors about values (classes 22 and P0) now give only their code, to anyone, as our own do. `SealViews` keeps a reader's conditions out of a view
that may hide fetched rows, so the outcome no longer depends on them. The cost: such a reader's query fetches all that the view's own conditions leave.

An unreadable hidden row still fails the view for everyone. Raising its error only if it passes the view would need errors that travel in rows.

The tests above were not run without the fix, and no tester has tried to break it yet.
