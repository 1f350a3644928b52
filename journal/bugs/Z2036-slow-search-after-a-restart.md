# Z2036. A vector search took 131 s after a full restart
Status: not reproduced
Found by: a developer (a model), in a run under faults
Test: none 

One search took that long with its retries, after every node was killed on MinIO. An independent tester (a model) could not repeat it in four such restarts: see [the working night](../working-night.md). It was not tried again, and its cause is unknown.

**Another lead.** New owners used to list the folders of answers until two listings agreed, which once held a query for 120 s on a full store. [Those listings are gone](../answers-without-listings.md). That they were the cause is not shown.
