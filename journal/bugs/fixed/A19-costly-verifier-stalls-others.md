# A19. A costly password verifier stalls other users
Status: fixed
Found by: an independent tester (a model), on access
Test: `LoginThrottleTest.aCostlyCheckWaitsForItsTurnAndIsNotRunWithoutOne`

Wrong sign-ins against a verifier of a million iterations held all the threads that carry sessions. The check now waits for its turn, as in
[A14](A14-throttle-misses-ldap.md), and runs on a platform thread, which the system can preempt. Iterations were not capped, since an administrator
may want many.
