# E3. A link that is short of native memory drops rows, and the statement succeeds
Status: fixed
Found by: an independent tester (a model), on links and scratch files
Test: `RpcServerTest.aMessageThatCannotBeCopiedClosesTheLinkBeforeAnyLaterOne`, `ExchangesTest.aStreamThatLacksAPageFailsItsReaderAtTheGap`

While large requests to a slow gateway used up a worker's native memory, plain queries returned, and committed, only some of their rows.

`Connection` took messages off its queue and copied them into a batch. If that threw, the batch was gone and the link went on. The test showed a
second way: when the socket itself failed to copy a larger message, the link was closed only by a later task, so the next message's bytes arrived
under the lost one's length.

Now any failure on the link's thread closes it at once. Besides, each page and each end of a stream carries the number of pages before it, and a gap
fails the reader as a lost node does. A number on every page, and not only on the end, also covers a reader that stops at a LIMIT. A stream's message
that cannot be made closes the link too.

It costs 8 bytes a message. A shortage now fails every stream on that link, so their statements are replayed, or get 40001 if they have returned rows.
