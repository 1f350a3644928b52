# Z840. A write that was rolled back looks committed

Status: fixed
Found by: an independent tester (a model), in the console
Test: `AuditRecoveryTest.theStateOfAWriteSaysWhetherItCommitted`, `ConsoleOutcomesTest.aReloadedPageLearnsThatItsRunWasRolledBack`, `ConsoleOutcomesTest.aReloadedPageLearnsThatItsRunCommitted`

A page was reloaded during the second of two inserts. It said nothing, and the system tables showed the first as `finished`, though the table was empty.

A statement's state was fixed when it ended, and the page knew its Run only in memory. A write now [takes its state from its transaction](../../audit-trail.md), and the page keeps its last Run in `sessionStorage` and asks after it.
