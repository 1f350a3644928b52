# K1. A query string that fails has committed its first statements

Status: fixed
Found by: an independent tester (a model), on what the manual admits
Test: `RebindingTest.aQueryStringThatFailsCommitsNothing`

`DELETE FROM kept; SUBMIT JOB reload AS INSERT INTO kept SELECT * FROM typo` failed, and `kept` was empty. `SUBMIT`, `RESUME` and
the first call on a new gateway need committed state, so outside `BEGIN` they committed what came before them.

They now fail with 25001 whenever something is staged, as they did inside `BEGIN`, and `Caller.commitBefore` is gone. Staging the
job in the same commit would not have served `WAIT FOR JOB` in the same string, nor the gateway.

Cost: a string that makes a change and then submits a job, or makes a gateway and calls it, has to be sent in two parts.
