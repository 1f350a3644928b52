# Z963. Cleared answers stay in a stopped job's folder
Status: fixed
Found by: an independent tester (a model), on the table of outcomes
Test: `OneOutcomeTest.erasingAModelsAnswersErasesThoseThatAStoppedJobKept`

After `CLEAR MODEL CACHE`, a cancelled job kept its files of outcomes until `DROP JOB`. They hold every answer that it had, even those that its rows leave out.

The files' names now begin with their namespace, and erasing it deletes them. A resumed job has another namespace, so it never looks for them. The rows that a job has staged still stay until it is dropped or commits.
