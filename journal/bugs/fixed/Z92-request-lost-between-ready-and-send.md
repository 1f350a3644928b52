# Z92. On a starved worker a request can be lost before it is written, and its job hangs
Status: fixed
Found by: a developer (a model), in a run of `JobsTest`
Test: `ConnectionsTest.aClientThatSaidItWasReadyTakesTheRequestHoweverLateItComes`

A job stayed at 99% for over five minutes, once, on a machine with a load of 85. Its worker had counted 1,500 requests and the gateway 1,499, and no timeout came.

`GatewayClient.send` looked for a writable connection again after `ready` had found one. A connection stops being writable when a PING has waited a second, so that could fail, in a scheduled task that logs nothing.
The request then held its permit and its row, and was in no list that times out. `send` now uses the connection that `ready` found. The test shows this fault. That it was the one behind the hang is inferred from the counts.
