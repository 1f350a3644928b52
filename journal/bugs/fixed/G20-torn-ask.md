# G20. A row gets its neighbour's answer, and it is stored
Status: fixed
Found by: an independent tester (a model), on real gateways' habits
Test: `OutboxTest.nothingFollowsAFrameThatCouldNotBeWritten`

When native memory ran out between an ask's header and its text, the header stayed in the message. The owner read the next ask as that text, and stored its answer under the first one's key.

`Outbox.add` now drops the message and closes the link if any frame cannot be written, in either direction. Only undoing the frame would leave its call waiting for ever, while both ends already ask
again for what a closed link loses. Calls that were open at that owner may be bought again. Memory still runs out in that case: see [C16](C16-long-texts-fill-native-memory.md).

An answer that was stored under the wrong key looks like any other. It took texts of many megabytes, and `CLEAR MODEL CACHE` removes it.
