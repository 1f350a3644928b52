# Z3140. Replaced answers come back if a new file is lost together with its writer
Status: open
Found by: a developer (a model), fixing Z2007
Test: `ReplacementsTest.aFileThatIsLostWithItsWriterJustAfterItsUploadBringsNoAnswerBack`

This is what [Z2007](Z2007-lost-replacements-go-unnoticed.md) left. A worker that is lost with its disk within about a second of an upload has not entered that file in the manifest. If the file then vanishes before it is compacted, nothing misses it. The same holds for a young series of several parts at an upgrade.

Entering the file first would make every kill between the two steps look like a lost file, and fail statements. No fix was built.
