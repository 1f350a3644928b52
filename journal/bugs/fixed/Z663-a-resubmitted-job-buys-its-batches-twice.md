# Z663. A job that is dropped and submitted again buys its batches twice
Status: fixed
Found by: an independent tester (a model), on deadlines
Test: `DeadlinesTest.aJobThatIsDroppedAndSubmittedAgainBuysNothingTwice`

Before its survey, a job waited only for the batches of its own query id. After `CANCEL JOB`, `DROP JOB` and the same `SUBMIT`, it listed inputs that the cancelled batches were about to answer: 1,199 lines were billed for 800 inputs.

It now waits for all batches under its name. Waiting for every job's cancels would let one user spend another's time, so jobs of different names can still buy the same answer.
