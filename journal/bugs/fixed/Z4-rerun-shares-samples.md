# Z4. When a query string runs again after a conflict, all its statements get the same samples

Status: fixed
Found by: an independent tester (a model), on suspected faults of reruns
Test: `RebindingTest.statementsThatRunAgainKeepTheirOwnSamples`

Three votes on each note became one draw. The earlier statements were repeated under the last one's activity, and a sample's key
holds the statement's id.

Each is now repeated under an activity of its own with its first id, so it finds the samples that it has paid for. See also
[F6](F6-unlisted-rerun.md).
