# Z2710. RESUME JOB from a new session drops the job's budget
Status: fixed
Found by: an independent tester (a model), on the manual's caveats
Test: `ResourceGroupsTest.aResumedJobKeepsItsBudgetUnlessTheSessionNamesIt`

A job under `max_model_calls = 300` made 800 calls once another session resumed it.

It now keeps each limit, and its error policy, unless the resuming session has set or reset that one by name. A role's default and `RESET ALL` do not count: a generous default would lift the job's own limit unasked, and pools reset every connection. Its test was not seen to fail before the fix. No tester has tried the fix yet.
