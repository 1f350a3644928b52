# K26. The simulations fail on seeds outside CI's range
Status: open
Found by: an independent tester (a model), reproducing what the documents admit
Test: `GatewaysTest.aVectorThatWaitsForTheStoreIsNotAskedForAgain`

Of 42,000 further seeds of `ScheduleTest`, 18 failed, and none on a wrong answer. In 16, a call site's first vector waited in `Flight.acceptIfComparable` for the store to say whose
vectors the model has, and was asked for again meanwhile. Two had a few tokens too many or too few in the ledger, and were not traced. One seed of `FaultScheduleTest` used too little of a quota.

The first kind is fixed: a call whose reply waits for that check is no longer hedged. The test makes it certain with a slow store.

A change in when statements' ends are announced moved every schedule, and the marked seed, 4735, passed without a fix. Seeds up to 11,064 now pass. The marked test runs the next, in which
a worker still counts as slow when the schedule ends. That was not traced.

The schedules moved again when the catalog's head got a second key. The first seed that fails is now 5804, in the same way. The first to catch a lease that is counted from its receipt is now 2663, so all checks run 3,000 seeds.
A store with two winners no longer loses a commit in 2,000 seeds. It is caught by the members' differing views.
A second developer (a model), who had written the second key but not this change, accepted it: no seed that had to pass was dropped, and 11065 now must pass too.

**The slow worker, traced.** In seeds 5804 and 6440 the worker really is frozen twice in a row, so the verdict is right. It then has a minute's probation, and `Schedule.checkMembers` looks after 21 s. So that check asks too much, and the product is not at fault. It was left as it is.
[Z3104](fixed/Z3104-one-request-over-the-quota.md)'s fix moved seed 5804, and the marked test now runs 6440. Of seeds 3,000 to 15,999, only it and 13676 fail, both on that check. The ledger's few tokens were not looked into.

**That check is replaced.** If a worker is slow when a schedule ends, all nodes must see the same members but for that verdict. After the probation's minute they must see it lifted too. Seeds 6440 and 13676 now pass.
The ledger's few tokens may have been [Z1151](fixed/Z1151-a-reply-without-a-payer-is-estimated.md).

Seeds 3,000 to 10,999 of `FaultScheduleTest` pass too. The bug stays open, with no failing test, because the 42,000 seeds of `ScheduleTest` were not run again, and the low use of a quota was never traced.
