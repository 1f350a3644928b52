# Z6004. The manual's nightly load lets a late file overwrite newer rows
Status: fixed
Found by: a reviewer (a model), from the manual's own caveat; shown by an independent tester (a model)
Test: `NightlyPipelineTest.thePageDoesWhatItSays`

Monday's quarantined file was delivered again after Tuesday's, as the manual advises. A closed ticket was open again, with its old text.

The recipe's `MERGE` updated every match. It now stores each row's time of change and file, and leaves a row alone if both say that it is newer. The test runs the page's own statement on files that come late, twice, or cut off and then mended.

The comparison is written as `DO NOTHING` for older rows, so a row without a time reaches the update and fails on `NOT NULL`. As a condition of the update, it would have been dropped in silence. The cost is two more columns.
