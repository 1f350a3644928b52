# K32. Promise 3 gives a second of grace to an early cancel, which the code no longer has
Status: open
Found by: an independent tester (a model), on what the journal and the manual admit
Test: `MessageOrderTest.aCancelThatOvertakesItsStatementStopsIt`

Promise 3 says that a CancelRequest is lost only if it overtakes its statement by over a second. One that arrives before the statement's first byte is dropped at once, as in PostgreSQL.
[P5](fixed/P5-cancel-just-after-its-statement.md) makes a cancel hold from the first byte on. The promise was once reworded to match, which is no fix, and has its words back.

**No server can keep both this and the manual's other sentence,** that a cancel which arrives after its statement has ended does nothing. A cancel names a session and not a statement, so the bytes of an early one
and of a late one are the same. b6bea6cd keeps the second, and `EarlyCancelTest.notTheStatementThatIsSentAfterALateCancel` checks it.

**Considered.** The cancel's connection could be held open for the second, since libpq and pgjdbc wait for its close before they go on. But a watchdog on another thread does not hold up the
session, whose next statement would then fail for no reason. That is commoner than a cancel, which needs a new connection, overtaking a statement on an open one.

Nor does the time since the last statement tell them apart: a late cancel can be held up on its way for any time, and then arrives in an idle session just before the next statement, exactly as an early one does.

0.4.0 gave what is open here as a limit of the promises. That was no fix, and it is an open bug again.
