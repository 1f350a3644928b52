# J4. A view holds more rows than its LIMIT allows

Status: fixed
Found by: an independent tester (a model), on jobs and schedules
Test: `StagedPlansTest.piecesShareOutALimitOnlyIfItsReaderTrimsTheirRows`

Pieces that share out a LIMIT can together give too many rows, and only a job's plan has the second LIMIT that trims them.
`LimitedDealing.fits` went by a fragment's shape, so it also took a refresh that was no job.

The planner now marks the fragments whose reader repeats the LIMIT, and `fits` requires the mark. It keeps its test of the shape,
which rules out joins that need all rows.

Cost: outside a job, a refresh whose LIMIT stops calls runs as one streaming statement.
