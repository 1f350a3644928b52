# Z1330. A coordinator's first two statements can deadlock
Status: fixed
Found by: a full test run, in which `ConsoleOutcomesTest` hung
Test: `ParametersLoadingTest.theInterfaceHoldsNoInstanceOfItself`

A new coordinator that got two statements at once sometimes bound none ever again, and logged nothing. A loop of restarts met it once in 48, and gave the threads' stacks.

**Cause.** The interface `Parameters` has default methods, and had a constant of its class `Given`. One thread began to initialize each, and waited for the other.

**Fix.** The constant is a method. The test checks that shape, since the race is too rare for one, and was written with the fix.
