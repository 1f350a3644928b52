# Z5105. What another wrote is stored as the model's answer
Status: fixed
Found by: an independent tester (a model), on other systems' reported faults
Test: `OddGatewaysTest.aSpellOfOddRepliesCostsNoRowAndIsExplainedAndCounted`, `OddGatewaysTest.onceTheNameIsKnownAStandInForEverythingFailsTheStatementUntilItIsDeclared`, `BatchRaceTest.aBatchsNameCountsAsALiveRepliesWould`, `BatchRaceTest.aBatchUnderTheModelsOwnNameRulesOutALaterOneUnderAnother`

A guardrail's notice and a fallback's answers were returned, and served again, since only embeddings' names were checked. A chat reply now counts only under no name, the requested one, one in `served_as`, or one on which probes agree. [What a reply means](../../what-a-reply-means.md) has the options that lost.
