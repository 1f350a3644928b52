# Z3900. A load buys unstored answers twice if a test of its paths needs them
Status: open
Found by: the developer who fixed Z3346
Test: `FilteredLoadsTest.anAnswerThatIsNotStoredIsBoughtOnceThoughAGateNeedsIt`

An `only_new` load groups by an answer that is not stored, and tests a folder in `HAVING`. The query that finds its files ([the design](../files-that-count-as-loaded.md)) buys each answer again. 0.4.0 had no such query.

A fix must carry each row's file through the write itself. None was tried.
