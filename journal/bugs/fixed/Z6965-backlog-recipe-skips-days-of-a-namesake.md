# Z6965. The recipe for a backlog skips the days that a namesake in another schema has loaded
Status: fixed
Found by: an independent tester (a model), trying to break the fix of [Z6027](Z6027-backlog-stops-at-an-empty-day.md)
Test: `PipelineFilesTest.theManualsLoadOfABacklogPassesADayThatGivesNoRow`

The new recipe looked in `system.loaded_files` by the table's name alone, so a trial copy's days never loaded. It now names the schema too.

The recipe's subquery reads the files without a quarantine, so a malformed file fails the statement and is named, as it was with the old recipe.
