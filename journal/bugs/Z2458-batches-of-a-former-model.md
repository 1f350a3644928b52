# Z2458. After a change of model, a job still sends the old one's batches
Status: open
Found by: an independent tester (a model), on stored answers, pools and deadlines
Test: for the fixed part, `DeadlinesTest.aNewRunSendsNoBatchesOfTheModelsFormerName`

About 2,480 lines were uploaded for a name that the run no longer used. A run now first withdraws its job's batches whose model no longer shares answers with its own. A changed price or `pack_rows`, or another default model, withdraws nothing.

An independent tester (a model) then tried a cancel, a rename and a resume, and the fix held.

Until the new run has its plan, the old order stands. On a loaded machine the script once saw 552 more lines sent around a restart. That was not traced. Such batches are withdrawn with the others, and billed for what they finish.
