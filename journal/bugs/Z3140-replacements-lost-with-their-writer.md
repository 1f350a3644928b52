# Z3140. Replaced answers come back if a new file is lost together with its writer
Status: open
Found by: a developer (a model), fixing Z2007
Test: `ReplacementsTest.aFileThatIsLostWithItsWriterJustAfterItsUploadBringsNoAnswerBack`

This is what [Z2007](Z2007-lost-replacements-go-unnoticed.md) left. A worker that is lost with its disk within about a second of an upload has not entered that file in the manifest. If the file then vanishes before it is compacted, nothing misses it. The same holds for a young series of several parts at an upgrade.

Entering the file first would make every kill between the two steps look like a lost file, and fail statements.

**Fixed for two workers or more.** The second worker dropped its replica at the upload. It now keeps replacements until the manifest names their file, and uploads them again if their writer is lost (`ReplacementsTest.aReplicaIsKeptUntilTheLossOfItsFileWouldBeNoticed`). No tester has tried this.

**Open for a lone worker.** After both faults the store is, byte for byte, what a loss just before the upload leaves, so no reader can tell. Only holding each replacement back from its row until it is entered would cure that, and would stop such statements whenever the store is slow.
