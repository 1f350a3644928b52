# Z4121. Long texts leave much of a small token limit unused
Status: open
Found by: an independent tester (a model), on the fix of Z2022
Test: `DenseTextsTest.longTextsThatFitOneMinuteTogetherTakeNoLonger`

A request waits until the minute has room for a token for each of its bytes. So about three times its size lies unused, however quick the answers. [Token limits](../token-limits.md#open-requests) has the figures.

For a single text this is the price of [holding the limit](Z2022-denser-texts-pass-a-token-limit.md): without the model's tokenizer, it looks like one that needs that room.
Batches of embeddings could be made smaller. That would slow a gateway that also has a small limit on requests, and was not tried.
