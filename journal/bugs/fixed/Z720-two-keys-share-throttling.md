# Z720. Two gateways on one URL share their throttling state
Status: fixed
Found by: a reviewer (a model), by reading
Test: `PoolTest.aSpentKeyIsLeftAloneThoughAnotherOnItsUrlIsAnswered`

What an owner had learned about a model was kept by URL and remote name. With two API keys on one URL, the healthy key's answers kept ending
the spent key's run of refusals, so the spent key was never left alone.

It is now kept by the gateway's name too.
