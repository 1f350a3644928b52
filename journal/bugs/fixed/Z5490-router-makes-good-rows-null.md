# Z5490. An undeclared router makes good rows NULL
Status: fixed
Found by: an independent tester (a model), on the fix of Z5105, before its release
Test: `OddGatewaysTest.aRouterThatGivesSomeTextsToAnUndeclaredModelFailsTheStatementAndNoRow`

A gateway answered under two names, and chose by the text. Once one name was known, a text that always went to the other was convicted as a bad row, and was NULL under the `null` policy.
A model did answer it, so the row is good. The statement now fails with 39000, and names `served_as`. [What a reply means](../../what-a-reply-means.md#names) has the price.
