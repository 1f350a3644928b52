# Z191. A retired HTTP/2 connection with a limit of one stream is never closed
Status: fixed
Found by: a reviewer (a model), by reading
Test: `ConnectionsTest.aRetiredConnectionOfOneStreamIsClosed`

Where connections carry one request each, the sweep for idle ones looked only at those that take requests. One that was retired for its errors was no longer among them, and the test waited in vain for its close.

The sweep now looks at all. That costs a walk over the busy HTTP/1.1 connections ten times a second.
