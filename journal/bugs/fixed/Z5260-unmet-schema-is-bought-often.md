# Z5260. `schema_enforcement_failed` is taken for a gateway's fault
Status: fixed
Found by: a reviewer (a model), on providers' specifications
Test: `OddGatewaysTest.aSchemaThatWasNotMetIsTriedOnceMore`, `DoubtfulRepliesTest.oneRowDoesNotLoosenASchemaThatWorksAndAChangeOfServerDoes`

The reason matched `fail`, so its row was bought until the evidence convicted it. It now gets one more try, and then fails as `off_schema`. On Bedrock it is a 400, whose wording we have not seen. If that names the schema, it no longer loosens a schema that has had an answer.
