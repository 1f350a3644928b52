# Z2007. Replaced answers come back if the file of their replacements is cut or gone
Status: fixed
Found by: a reviewer (a model), on what the project admits
Test: `ReplacementsTest.aMissingFileOfAnEarlierReleaseIsNamed`, `ReplacementsTest.replacementsAreRecordedWhileTheirSeriesGrowsAndAfterItIsMerged`

Up to 300 of 300 rows got old answers with no error. Only a mark in a file's name said that it replaces answers, and the manifest learned of a file after up to ten minutes.

- An answer is marked if any older one is stored, or if the store did not say.
- Files of earlier formats all count as marked, and an upgrade enters them in the manifest.
- A segment of replacements is entered within about a second, and taken out before its writer merges it away.

**Cost.** One write of the manifest a second while answers are replaced. Damage to an old segment now fails the statements that find an older answer in its shards.

**Left.** A file that is deleted within that second while its writer is lost. An upgrade also leaves out a series of several parts that is under an hour old, since an old worker that is still stopping would merge it. The test needs the new code, so it was not seen to fail.

What is left is [Z3140](Z3140-replacements-lost-with-their-writer.md).

An independent tester (a model) then tried an upgrade and 12 rounds of replacements with kills and wipes, but no clock steps or deleted files. None of 3,000 answers was missing or stale.
