# Z391. A worker that is killed while frozen keeps its slots for two minutes
Status: fixed
Found by: an independent tester (a model), as a lead
Test: `FrozenOwnersTest.allSlotsComeBackOnceTheFrozenOwnerIsKilled`

**How it showed.** Under `max_in_flight = 8`, the owner was frozen before its first answer, and killed 7 s later. A query of 16 rows took 133 s. The test's rate was 0.

**Cause.** [P7](../P7-lost-owner-passes-max-in-flight.md)'s fix keeps a silent owner's overdue requests' slots until the gateway's timeout. It told a killed owner from a frozen one only at the moment of dropping it.

**Fix.** While it keeps slots for a lost owner, the keeper calls that node once a second, and frees them once its port is closed or another's. A connection that breaks later would not do as the sign, since a cut breaks it too.
