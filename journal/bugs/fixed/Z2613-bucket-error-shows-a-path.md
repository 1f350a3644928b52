# Z2613. A bucket's error shows a hidden path
Status: fixed
Found by: an independent tester (a model), on privileges and erasure
Test: `BucketLocationTest.onlyObjectsUnderThePrefixAndOutsideTheStoreAreRead`

A 403 or 503 for a location's file reached a view's reader with the whole URL. `ConfinedFiles` now names only the location, and logs the rest.

The tests above were not run without the fix, and no tester has tried to break it yet.
