# Z1120. A queued job fires the JobStuck alert
Status: fixed
Found by: a review of resource groups
Test: `JobMetersTest.aQueuedJobIsNotStalled`

`job_stalled_seconds` grew while a job waited for a place under its group's `max_running`. So a job that was queued behind a long one raised a critical alert after 11 minutes.

**Fix.** That wait is no stall, like a wait for batches. If the job ahead of it is stuck, that one fires the alert.
