# Z1311. An older answer stands in for a replacement in a missing segment
Status: open
Found by: a developer (a model), on fixing Z1310
Test: `AnswerStoreTest.anOlderAnswerDoesNotStandInForAReplacementInAMissingSegment`

Look-ups check only runs against the manifest. If a segment of replacements is lost in the half hour before it is compacted, rows get the answers that it had replaced. That breaks promise 9.
`verify` names the file once its writer has finished it. Restore it, or run `CLEAR MODEL CACHE`.
