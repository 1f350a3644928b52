# Z6940. Refused rows keep a worker on its old API key
Status: fixed
Found by: an independent tester (a model), on the operator's tools
Test: `KeyFileTest.anyAnswerToTheNewKeyEndsTheDoubtThatRefusedRowsRaised`

After a key file was replaced, a job with some refused rows sent about 900 requests with the old key and a dozen with the new one. Once the old key was revoked with 403 or 400, queries failed with 39000.

**Cause.** A row's 400 puts an unproved key in doubt ([Z3843](Z3843-new-key-refused-with-403.md)), and refusals come sooner than answers. The new key's answers then counted for nothing, since it was no longer the chosen one.

**Fix.** Any answer to the file's key accepts it. The test failed first. In the tester's script, no job sends the old key after its revocation, and an idle worker's first query sends it up to 19 times and succeeds.
