# Z801. A swap of a key that is gone fails instead of being lost
Status: fixed
Found by: a reviewer (a model), who compared the code with the services' documents
Test: `S3FaultsTest.aSwapOfACellThatIsGoneIsLost`

Amazon S3 is reported to answer `If-Match` on a missing key with 404, and only 412 counted as a lost swap. It was seen against a scripted server only.

**Fix.** `NoSuchKey` is a lost swap too, so the caller reads the cell again. A missing bucket is still an error.
