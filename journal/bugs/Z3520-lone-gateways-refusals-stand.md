# Z3520. A lone gateway's billed refusals of good rows stand
Status: open
Found by: a reviewer (a model), on the manual's promises
Test: `PoolTest.aLoneGatewaysSpellOfRefusalsFailsNoRow`

If a model's only gateway bills for refusing, filtering or cutting off some good rows, and answers others, those rows fail or become NULL with its reason. The manual gave this as a limit of promise 1.

Such a reply is the same as that to a bad row. Only asking again can tell, and promise 1 also says that a billed failure is bought once. So no fix keeps both. A probe finds only a spell that refuses everything and outlasts a round trip. [Pools](../second-opinions.md) are allowed the second purchase. No failure is stored, so the next statement asks again.
