# Z1541. A job's join is approximate without a notice
Status: fixed
Found by: an independent tester (a model), on the vector index
Test: `VectorIndexTest.submittingAJobSaysWhetherItIsApproximate`

A job keeps its session's `vector_recall`. The notice was made when the job ran, with no client. At 0.01, a job stored 3,724 of 5,212 pairs, and neither `SUBMIT JOB` nor `WAIT FOR JOB` said so.

`SUBMIT JOB` now gives the notice, also for a schedule. It cannot speak for an index that is built after a schedule was submitted.
