# N5. A worker that is started on another store copies the first store's answers into it
Status: fixed
Found by: an independent tester (a model), checking a record against every promise
Test: `NodeDirectoryTest.answersServeOnlyTheStoreThatFirstAdoptedThem`

A worker uploads its spooled answers at its start, and its directory did not say which store they were for.

The directory now records the store's id, and one without an id is adopted. Another store's answers are moved to `answers-of-ID`, and come back if the node is started on that store again.
They take disk space until then, or until someone deletes them. A restored store has a new id, so its workers load their answers from it.
