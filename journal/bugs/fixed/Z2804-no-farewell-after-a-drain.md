# Z2804. A session that outlasts a drain is cut off without 57P01
Status: fixed
Found by: an independent tester (a model), on resource groups and restarts
Test: `CoordinatorDrainTest.theDrainIsShortWhenEveryCoordinatorStops`

The node closed its sockets before it ended its sessions. It now ends them first, and waits a moment for their last message. Its test was not seen to fail before the fix. No tester has tried the fix yet.
