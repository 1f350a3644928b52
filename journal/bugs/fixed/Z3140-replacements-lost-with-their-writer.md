# Z3140. Replaced answers come back if a new file is lost together with its writer
Status: fixed
Found by: a developer (a model), fixing Z2007
Test: `ReplacedAnswersTest.replacementsOutliveAWorkerThatIsLostAsTheirStatementEnds`, `ReplacementsTest.aFileThatIsLostWithItsWriterJustAfterItsUploadBringsNoAnswerBack`, `ReplacementsTest.aReplicaIsKeptUntilTheLossOfItsFileWouldBeNoticed`

This is what [Z2007](Z2007-lost-replacements-go-unnoticed.md) left. A worker that is lost with its disk within about a second of an upload has not entered that file in the manifest. If the file then vanishes, nothing misses it. A lone worker needed no second fault: if it was lost just before the upload, the old answers came back too.

**Fix.** Rows get a replacement only once its loss would be made good or noticed.

- A second worker keeps its replica until the manifest names the file, and uploads it again if the writer is lost.
- If no other worker takes it, a replacement under `model_cache = 'off'` waits for its upload and for the manifest. The worker then uploads every 100 ms. Other replacements do not wait, since what they replace is no longer used.

The first two tests were seen to fail. The second used to lose the writer at its upload, which no reader can tell from a loss before it. It now loses it the moment that rows may have the answers.

**Cost.** On a lone worker each such answer waits for an upload, and other statements' answers wait behind it. They all stop while the store takes no writes. A LIMIT waits at each of its steps: with an instant gateway, a search of 600 rows took 14.2 s against 1.2 s (Z4103; one run each, by the tester).

**Dropped unbuilt.** Entering the file first would make every kill between the two steps look like a lost file, and fail statements.

An independent tester (a model) then tried the fix, and it held.
