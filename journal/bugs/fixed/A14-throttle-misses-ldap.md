# A14. The login throttle does not cover LDAP
Status: fixed
Found by: an independent tester (a model), on access
Test: `LoginThrottleTest.aCostlyCheckWaitsForItsTurnAndIsNotRunWithoutOne`, `LoginThrottleTest.rightPasswordsInParallelAllPassAFewAtATime`

The throttle held back only the verdict, so 150 parallel guesses all reached the directory. A password that is sent whole is now checked only once it
has its turn, and at most four at a time for one user and address. Counting each attempt as a failure up front would have been simpler, but would
refuse a pool that opens 30 connections with the right password.
