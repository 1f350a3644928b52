# Z1563. A line break in a bucket's path fails the statement
Status: fixed
Found by: an independent tester (a model), on testing attachments
Test: `BucketLocationTest.onlyObjectsUnderThePrefixAndOutsideTheStoreAreRead`

The pattern for `s3://` URIs did not match a line break. One path with a trailing carriage return failed a statement with 22023 under either policy, and the message showed the location's URL. Such an object is now read, or is missing for its own row.
