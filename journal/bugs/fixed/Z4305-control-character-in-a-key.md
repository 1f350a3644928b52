# Z4305. One key with a control character fails a whole listing
Status: fixed
Found by: an independent tester (a model), as a lead on loads
Test: `BucketLoadsTest.aKeyMayHaveAnyCharacter`

S3 lists keys in XML, which cannot hold a character such as U+0001. The reply could not be parsed, so no pattern over that folder could be read.

Listings now ask for URL-encoded keys, which the client decodes if the reply says that they are. The test was seen to fail first. Only MinIO was tried. It cost nothing.
