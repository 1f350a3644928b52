# Z2458. After a change of model, a job still sends the old one's batches
Status: fixed
Found by: an independent tester (a model), on stored answers, pools and deadlines
Test: `DeadlinesTest.aNewRunSendsNoBatchesOfTheModelsFormerName`, `DeadlinesTest.noBatchOfTheModelsFormerNameLeavesBetweenTwoRuns`

About 2,480 lines were uploaded for a name that the run no longer used. A run now first withdraws its job's batches whose model no longer shares answers with its own. A changed price or `pack_rows`, or another default model, withdraws nothing.

An independent tester (a model) then tried a cancel, a rename and a resume, and the fix held. But on a loaded machine the script saw 552 more lines sent around a restart. A dead coordinator's job is taken over after half a second, and then planned, and the batches went on meanwhile. The second test was billed 800 lines where 569 were due.

An order now records the run that last compared its models. While that run is gone, no batch is created whose model has changed. Withdrawing them at once was dropped: a run that keeps the old model would then buy its answers live.

**Cost.** One more write of each order at a takeover. Those batches wait for the next run, which withdraws them.
