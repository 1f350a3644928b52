# Z6725. A distant backup beside 40 jobs does not end in time
Status: open
Found by: an independent tester (a model), with a script of its own
Test: none yet

A backup over a distant link, beside 40 running jobs, had not ended after 110 s.

**Cause.** Not traced. Each pass lists every folder and reads every manifest again.

No fix has been tried.
