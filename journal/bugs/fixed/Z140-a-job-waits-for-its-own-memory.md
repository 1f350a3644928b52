# Z140. A job whose LIMIT stops calls can wait for ever for its own memory
Status: fixed
Found by: an independent tester (a model), on query execution
Test: `CrowdTest.aJobThatStreamsDoesNotWaitForItsOwnTasks`

**How it showed.** A job of ten or more `DISTINCT ... LIMIT` arms with model predicates made no call on an idle cluster, and said that other statements held
the memory. On the code before [H2](H2-many-scans-end-a-worker.md)'s fix, the test timed out waiting for the job.

**Cause.** Such a job streams, so all its tasks on a node must be admitted. They were admitted one by one, and only a job's first task is spared the limits.

**Fix.** H2's fix bounds what they need, and they are now admitted in one request. That costs nothing.
