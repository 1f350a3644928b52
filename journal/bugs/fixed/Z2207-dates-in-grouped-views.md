# Z2207. A grouped view that casts a date is always refreshed in full
Status: fixed
Found by: an independent tester (a model), on a nightly pipeline
Test: `RefreshByRowsTest.groupsThatCastTextsToDatesAreKeptUntilOneIsAWordForTheTime`

A text such as `'today'` makes a row hold only for its refresh. Only the pieces of plain writes said whether they had met one, so any other plan with such a cast was taken to have.
Every plan now tells its submitter, in `Submitter.Totals`. That includes the plans that find the changed groups, since a row that the filter drops today reaches no other.

An independent tester (a model) then tried a few statements, and found no fault.
