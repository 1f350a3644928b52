# C16. Very long texts tear the link between workers
Status: open
Found by: an independent tester (a model), on the call path
Test: `LongTextsTest.textsThatWaitForASlowGatewayLeaveTheLinksTheirMemory`, `ConnectionsTest.bodiesThatAreNotYetDeliveredAreBounded`, `OutboxTest.nothingFollowsAFrameThatCouldNotBeWritten`

Requests of 15 MB to a gateway that read slowly waited in native memory, without a bound, until the links between workers could get none. A worker now starts no request to a gateway while 32 MB of bodies
are undelivered there. By arithmetic that limits a worker to 400 MB/s at a round trip of 80 ms. [G20](G20-torn-ask.md) covers a frame that fails all the same.

That is not enough. An independent tester (a model) ran the case again, and native memory still ran out and closed links, 2 of 2. By reading, frames of 15 MB between the workers take the rest: each is held
whole by its sender and by its receiver, and nothing bounds them across links. A fix must send long texts in parts, or charge them.
