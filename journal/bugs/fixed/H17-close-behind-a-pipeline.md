# H17. A client that closes with over 4 MB in its pipeline goes on spending, and its write commits
Status: fixed
Found by: an independent tester (a model), on stressing nodes
Test: `MessageOrderTest.aCloseIsSeenBehindALongPipeline`

Only the reader notices a close, and it stops once 4 MB wait. A killed client's FIN is behind its unsent data, so its statement went on calling, and committed.

While the inbox is full, the reader now sends the unchanging `server_encoding` setting every 400 ms, which the protocol allows between any two messages. A closed socket answers with a reset, and the next
write fails. A client whose pipeline stays full gets 26 bytes each time. A reader that waits for memory for a large message (K4) still does not probe.
