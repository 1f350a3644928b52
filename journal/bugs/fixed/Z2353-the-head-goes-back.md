# Z2353. Cut connections make statements fail with "the store was replaced"
Status: fixed
Found by: an independent tester (a model), on commits, merges and collection
Test: `LogSafetyTest.headsThatLostTheirLastRaiseAreRaisedAgainWithTheFloor`, `CutWritesTest`

With 30% of the head's PUTs cut, MinIO now and then gave the older value after the newer, and a node took that for a replaced store (XX001).

With [two heads](../../two-heads.md), one lower copy is only behind. Both are raised again if they are a few versions back and the store has the node's entries.
The finder's script passes, in one run of 80 s.
