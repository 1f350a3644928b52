# Z5520. Owners that wait with large requests leave a token limit unused
Status: open
Found by: the control plane's simulation, once a change had shifted its schedules
Test: `FaultScheduleTest.aTokenLimitIsUsedThoughOwnersWaitWithLargeRequestsAtOnce`

A pool gives a gateway of 2 million tokens a minute four owners, and one request in fifty takes 200,000. With seed 127, no request was sent for 15 s, long after the last fault, and that minute used 82% where 85% is required. No limit was passed.

Three such requests followed the gap. By reading, an owner sends nothing while it waits for room for one, which is two fifths of its share, and here several waited at once. Why the fourth was silent too was not traced.
The figure is the same with and without [loans to owners that are behind](../a-jobs-end.md). No fix was tried.
