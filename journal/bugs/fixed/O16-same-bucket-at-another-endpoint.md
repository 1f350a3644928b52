# O16. A backup to the same bucket name at another endpoint is refused
Status: fixed
Found by: an independent tester (a model), on backup, restore and upgrade
Test: `S3StoreTest.theSameNameAtAnotherEndpointIsAnotherPlace`

The check that a backup lies outside its store compared URIs, which leave out the endpoint. `ObjectStore.contains` now compares the
endpoints too. One store under two spellings of its endpoint is still refused as its own target, because that place is not empty.
