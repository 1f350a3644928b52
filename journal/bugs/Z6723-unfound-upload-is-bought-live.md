# Z6723. An upload that is not found at once is bought live
Status: open
Found by: an independent tester (a model), by reading the code and the manual
Test: `OpenAiBatchesTest.anUploadThatIsNotFoundAtOnceIsWaitedFor`

If a provider cannot find a file for some seconds after its upload, the whole job is bought live.

**Cause.** Only a file that shows as pending is waited for.

No fix has been tried.
