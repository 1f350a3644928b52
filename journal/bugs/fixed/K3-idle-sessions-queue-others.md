# K3. Idle sessions keep other users' and administrators' statements queued
Status: fixed
Found by: an independent tester (a model), while reproducing what the journal and the manual admitted
Test: `AdmissionTest.aSmallQueryRunsBesideOneUsersClientsThatDoNotRead`, `AdmissionTest.aLargeQueryRunsBesideTwoUsersCursorsThatFillThePool`, `MemoryPoolTest`

**How it showed.** Some 40 to 90 clients of one user that did not read their results kept everyone else's queries `queued`. So did two users' 70 idle
cursors. It was found a second time as H10.

**Cause.** `Reserves.of` treats only paced statements as cursors. A plain query whose client stalls has no cap for its user, and up to 2 million rows
it takes the reserve for small statements.

**Before the fix** both tests of `AdmissionTest` timed out with the statement `queued`.

**Fix.** A statement whose client has taken no page for a second is idle, and each poll tells its workers so. Other users' idle statements do not count
against a reserve, nor against having the node to oneself. A user's own are passed only by a statement whose result is sure to be small, which is unlikely to
become one more of them. This may overdraw the pool, so it stops at 125%, or 115% for one's own. Each user now has a line of their own to wait in.

**Considered and dropped.** Treating every result that may be large as a cursor would take the reserve from `SELECT ... WHERE id = 5`, and does nothing about
two users. Ending the longest idle statement would fail slow readers that work today.

**Cost and limit.** Large statements pass idle ones one at a time. Once idle statements of several users hold 125% of a pool, others wait again, and
`system.queries` says that it is for memory. A poll has a new field.
