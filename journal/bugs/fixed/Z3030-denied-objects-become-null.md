# Z3030. A bucket that denies its objects for a moment makes good rows NULL
Status: fixed
Found by: an independent tester (a model), on file readers
Test: `BucketLocationTest.anObjectThatIsDeniedAtFirstIsAskedForAgain`

Behind a proxy that answered 404 for 2 s, a job committed 236 NULLs for 300 images. Restarts of a real MinIO did not show it, though they have for the store's own files. A location believed the first 404.

**Fix.** It asks again as the store does, for up to 20 s. **Cost:** a row whose object is really missing waits that long. The next minute's denials were then believed, which was [Z3240](Z3240-denials-after-a-missing-object.md).

The test was seen to fail first. No tester had tried the fix when this was written.
