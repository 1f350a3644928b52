# K3. Idle sessions keep other users' and administrators' statements queued
Status: open
Found by: an independent tester (a model), while reproducing what the journal and the manual admitted
Test: `AdmissionTest.aSmallQueryRunsBesideOneUsersClientsThatDoNotRead`

**How it showed.** Some 40 to 90 clients of one user that did not read their results kept everyone else's queries `queued`. So did two users' 70 idle
cursors. It was found a second time as H10.

**Cause.** `Reserves.of` treats only paced statements as cursors. A plain query whose client stalls has no cap for its user, and up to 2 million rows
it takes the reserve for small statements.

**A fix would** treat any statement with a large result as a cursor, and have idle ones give back their memory while others wait. None has been tried.

**The test** covers one user's stalled clients, and not two users' cursors.

The test with clients that do not read showed the bug in two runs of the whole suite under load, and not in a third on an idle machine. It is marked as intermittent; the reason was not traced.
