# Z3195. Agreement statements that wait for three gateways hang one on a fourth
Status: fixed
Found by: a developer (a model), reviewing the fix of Z2034
Test: `SampleTurnTest.learnersThatWaitForThreeGatewaysLeaveATurnForAFourth`, `SampleTurnTest.soTheyDoForAPoolThatAlsoHasTheirGateway`

[Z2034](Z2034-one-gateway-takes-all-turns.md) kept the last two of five turns for gateways that hold none, and two more stalled gateways used those up. A pool with one stalled gateway and one healthy one waited too.

A gateway that holds no turn now always gets one, once all others are stalled. Each turn past the fifth has half the memory of the one before, down to 1/512 of the heap. Its proxy leaves more rows to the model, under the same promise.
Taking a waiting learner's memory was rejected: it would have to draw its sample again.

Only the first test was seen to fail. No tester has tried the fix.
