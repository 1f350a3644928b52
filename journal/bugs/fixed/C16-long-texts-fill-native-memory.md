# C16. Very long texts tear the link between workers
Status: fixed
Found by: an independent tester (a model), on the call path
Test: `LongTextsTest.textsThatWaitForASlowGatewayLeaveTheLinksTheirMemory`, `ConnectionsTest.bodiesThatAreNotYetDeliveredAreBounded`, `OutboxTest.nothingFollowsAFrameThatCouldNotBeWritten`, `SharingTest.longTextsAmongShortOnesCrossTheLinksWhole`, `GatewayClientTest.aLongBodyArrivesWholeAndItsConnectionServesOn`

Requests of 15 MB to a gateway that read slowly waited in native memory, without a bound, until the links between workers could get none. A worker now starts no request to a gateway while 32 MB of bodies
are undelivered there. By arithmetic that limits a worker to 400 MB/s at a round trip of 80 ms. [G20](G20-torn-ask.md) covers a frame that fails all the same.

That was not enough. An independent tester (a model) ran the case again, and native memory still ran out: a worker's log had `OutOfMemoryError`. Frames of 15 MB between the workers took the rest, since each was held
whole by its sender and by its receiver.

A message of over 512 kB now goes in parts, as its link takes them (`Parts`). At both ends the parts wait in 8 MB of heap for the node, and then on disk. A long HTTP/1.1 body is written in parts too.

**Cost.** Each message between an asker and an owner is built on the heap and copied once more. Long texts may pass through both disks.
