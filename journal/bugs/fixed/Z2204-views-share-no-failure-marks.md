# Z2204. A view cannot be made after another statement has asked its question
Status: fixed
Found by: an independent tester (a model), on a nightly pipeline
Test: `DeadlinesTest.aNightThatOnlyRetriesFailedRowsBuysEachOnceAndCommits`

A view shared the model's answers, but not its marks of failed rows, so it met nothing but unmarked failures. It now reads and leaves marks in both namespaces.
