# Z2753. A job gives no reason while its PostgreSQL server stalls
Status: fixed
Found by: an independent tester (a model), on others' leads
Test: `StandstillTest.aSilentServerIsNamed`

After 90 s of a stopped backend, `waiting_for` was NULL. It now [names the table and the wait](../../standstills.md). No tester has tried the fix yet.
