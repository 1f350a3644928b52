# Z2051. A node on a copy of a store raises the copy's head
Status: fixed
Found by: an independent reviewer (a model), on the design
Test: `CatalogsTest.aCopyWhoseHeadIsBehindOrLacksItsTwinIsLeftAsItIs`

A node's first read raised a head that was behind its log, and only then was the store's location checked. With [two heads](../../two-heads.md), it would also have made the twin in every copy of an older store.

A reader now checks the location before any write. Reading first through the tools' read-only view would have done too, but reads the checkpoint and the log twice at each start.
The test was written after the fix. The finder's script passes.
