# Z3104. One simulated schedule passes the quota by one request
Status: open
Found by: a developer (a model), on running 20,000 seeds of the simulation
Test: `FaultScheduleTest.theQuotaHoldsWhenALongCutOfTheGatewayHeals`

With seed 13164, 48 requests arrive in one second under a quota of 47. That second follows the end of a long cut between all workers and the gateway, during which both coordinators were isolated by turns.

It was not traced, and no fix was tried. Any change in the number of store requests moves the schedule, and the test may then pass with no fix.
