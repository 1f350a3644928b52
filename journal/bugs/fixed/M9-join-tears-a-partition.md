# M9. A join tears a window's partition when it has a call
Status: fixed
Found by: an independent tester (a model), on where model calls are placed
Test: `CallCountTest.makesTheStatedCalls` (windows.calls)

`SkipUnjoinedGroups` tested a join's key below a window or an aggregate even if the key, such as `price::text`, tells 1.0 from 1.00, which one partition holds.
It now takes down only keys that are the same for equal values. With any other key, all groups are asked about.
