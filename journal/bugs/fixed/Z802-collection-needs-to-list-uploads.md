# Z802. Without the right to list uploads, every collection fails
Status: fixed
Found by: a reviewer (a model), who compared the code with the services' documents
Test: `S3FaultsTest.uploadsThatMayNotBeListedAreLeft`

Listing unfinished uploads needs a permission on the whole bucket, which the manual did not name. A refusal ended a collection before it pruned the log, and failed `VACUUM ... RETAIN` and backups. It was seen against a scripted server only.

**Fix.** A refusal is logged, and the uploads are left. The manual lists the permissions.
