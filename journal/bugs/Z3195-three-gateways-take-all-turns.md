# Z3195. Agreement statements that wait for three gateways hang one on a fourth
Status: open
Found by: a developer (a model), reviewing the fix of Z2034
Test: `SampleTurnTest.learnersThatWaitForThreeGatewaysLeaveATurnForAFourth`

[Z2034](Z2034-one-gateway-takes-all-turns.md) keeps the last two of five turns for gateways that hold none, and two more stalled gateways use those up. No fix was tried. A waiting learner would have to give up its sample's memory.
