# S1. An empty reply to a multipart upload commits a file that does not exist
Status: fixed
Found by: an independent tester (a model), on the control plane and S3
Test: `S3FaultsTest.anEmptyReplyDoesNotProveThatAnUploadWasCompleted`

S3 sends 200 to `CompleteMultipartUpload` before it has done the work, and can then end the reply with no body. The SDK makes a result with no fields of that,
and `S3Upload.finish` took any result for success. `CREATE TABLE AS` and `OPTIMIZE` then committed a file that was never there.

`finish` now believes no reply. It always asks for the object's metadata, and succeeds only if the object carries this upload's id. Otherwise the
write fails with 58030, which a job tries again. It costs one `HEAD` for each file of over 5 MB.
