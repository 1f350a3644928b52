# B7. `adbc_ingest` fails for any Arrow batch over 64 MB, with an error that hides why
Status: fixed
Found by: an independent tester (a model), on real drivers
Test: `MessageOrderTest.copyTakesAllItsRowsInOneMessage`

**How it showed.** A table of 80 MB failed to load, with an error about a closed connection. One of 50 MB loaded.

**Cause.** The driver sends a batch as one CopyData message. pgwire's `Inbox` applies its limit on messages to it, and closes before the refusal can
be read.

**Fix.** CopyData is read in pieces of 16 kB, since its bounds mean nothing. It therefore has no limit, and waits for no turn. Before the fix the test failed with "Broken pipe".
