# G4. One cut-off answer makes a model fail good rows for everyone, until the worker restarts
Status: fixed
Found by: an independent tester (a model), on real gateways' habits
Test: `GoodRowsTest.roomForReasoningIsGivenUpIfTheContextCannotHoldIt`

One answer that was cut off after a thought made the worker add 4,096 tokens to every cap. On a context of 4,096, every row was then "too long". Only translations had their cap lowered after a refusal.
Now any cap that no user named is halved after a refusal, down to the function's own, and no such try counts. A refused probe changes between the full cap and the lowest. The lower cap is not remembered for the model, so on such a
context each row costs one refused request more until the worker restarts. See [the shared design](C2-nulls-behind-a-cache.md).
