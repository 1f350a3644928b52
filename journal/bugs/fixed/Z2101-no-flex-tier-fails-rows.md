# Z2101. A model with no flex tier gives only NULLs
Status: fixed
Found by: an independent tester (a model), on outside services and formats
Test: `DeadlinesTest.aModelWithoutTheFlexTierIsAskedAtTheStandardOne`

Rows were refused in the flex tier while probes passed at the standard one, which convicted the rows. Now no unbilled failure in that tier counts. Matching one more wording was dropped, since the next gateway has another. See [second opinions](../../second-opinions.md).
