# F10. A dropped materialized view's answers are never erased if it is made again, or while any job has failed
Status: fixed
Found by: an independent tester (a model), reproducing a reviewer's suspicions
Test: `ViewFilesTest.onlyWhatNoViewCanStillUseIsCollected`

A new view took up its name's answers however old they were, and renewed them. And the clean-up waited for the oldest unfinished job of any kind.

Answers that were claimed over a day ago are now set aside for the clean-up, and the new view starts afresh, as the manual said. It pays for what the model's stored answers lack.
The clean-up waits only for jobs that create a view of that name.
