# Z2036. A vector search took 131 s after a full restart
Status: not reproduced
Found by: a developer (a model), in a run under faults
Test: none 

One search took that long with its retries, after every node was killed on MinIO. An independent tester (a model) could not repeat it in four such restarts: see [the working night](../working-night.md). It was not tried again, and its cause is unknown.
