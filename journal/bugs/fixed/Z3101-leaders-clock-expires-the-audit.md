# Z3101. A leader whose clock is far ahead deletes the whole audit
Status: fixed
Found by: an independent tester (a model), as one half of Z3007
Test: `AuditLogTest.aClockThatIsAheadOfTheStoresExpiresNoRecord`

The leader's clock was set 100 days ahead during its chores, and all records went. Their age was judged by that one clock.

**Fix.** The audit goes by the earlier of the leader's clock and the store's, which is read from an empty object. The newest log entry's time would cost no write, but an idle cluster would then expire nothing. The test was seen to fail first.

The leader's other chores that go by age, such as forgetting usage and the answers of views that were never made, wait while it is over 6 hours ahead of the store. That part has no test.
