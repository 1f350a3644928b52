# K30. A missing file of answers goes unnoticed
Status: open
Found by: an independent tester (a model), reproducing what the documents admit
Test: `DamageTest.aMissingFileOfAnswersIsNamed`

Nothing lists the files under `answers/`, so one that is deleted looks like one that expired or was merged. Its answers are bought again, and `verify` passes.

No fix was tried. It needs a record of which files should exist, which every upload, merge and expiry would have to keep right.
