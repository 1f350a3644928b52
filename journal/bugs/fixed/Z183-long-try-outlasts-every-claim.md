# Z183. A job on a busy table never commits if a try takes over 15 minutes

Status: fixed
Found by: a developer (a model), following a lead on jobs
Test: `JobEndingsTest.aJobThatLosesAgainAfterItsClaimHasLapsedClaimsAgain`

Each claim lasted 15 minutes, so a job whose rewrite takes longer lost every race. The test, on a clock of its own, saw the next
claim last 15 minutes again. No real job was run for that long.

A claim that lapsed is now followed by one twice as long. Cost: other writers of that table wait for longer. The claim still ends
with the job, and a takeover starts again from 15 minutes.
