# Z2032. A cancel does not end a statement whose commit meets a silent store
Status: open
Found by: an independent reviewer (a model), in what [Z413](Z413-held-rows-ignore-a-cancel.md) admits
Test: `SilentCatalogTest.aTimeoutEndsAStatementWhoseCommitMeetsASilentStore`

The session's own thread writes the log's entry, or waits for the thread that does. It ends only when the requests time out, which takes a minute or more. No model call runs meanwhile.

A fix would take a waiting commit out of its queue, and answer 08007 for one that is on its way. None was tried.
