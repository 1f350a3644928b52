# Z5108. An upload that is not ready costs the discount
Status: fixed
Found by: an independent tester (a model), on other systems' reported faults
Test: `ProviderRulesTest.azuresBatchesKeepTheirDiscount`, `ProviderRulesTest.aCancelWhileAnUploadIsPendingMakesNoBatchAndLeavesNoFile`

As at Azure, a file was `pending` for 3 s, and a creation meanwhile got a 400. That was taken as final, so all 200 rows were bought live. The creation now waits for the file. See [providers' rules](../../providers-rules.md).
