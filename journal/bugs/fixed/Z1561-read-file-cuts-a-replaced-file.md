# Z1561. `read_file` gives the start of a file that has just been replaced
Status: fixed
Found by: an independent tester (a model), on testing attachments
Test: `BucketLocationTest.onlyObjectsUnderThePrefixAndOutsideTheStoreAreRead`

It found the size, and then read that many bytes. While three versions of a file were renamed into place in a loop, 27 of 400 reads gave bytes that were none of them.

It now looks at the file's size and tag again after the read, and fails with 40001 if they differ. Attachments were not affected and make no such request, since their digests are compared before they are sent.
