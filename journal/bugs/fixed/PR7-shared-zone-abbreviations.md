# PR7. A guessed timestamp takes IST for Israel's time
Status: fixed
Found by: an independent tester (a model), with files that other programs write
Test: `UnchangedValuesTest.aSharedAbbreviationIsTheSessionsZone`, `UnchangedValuesTest.aSharedAbbreviationOfAnotherZoneIsRefused`

In Kolkata, `16:15 IST` was read as 19:45. An abbreviation that several zones share now means the session's zone, or is refused. See [the decision](../../reading-files-unchanged.md).
