# Z2035. A write had not ended after 171 s of changing quotas
Status: not reproduced
Found by: a reviewer (a model), on what the project admits
Test: `BlameTest.aWriteEndsThoughItsQuotaKeepsChangingAndATenthOfItsTextsGetABare400`

It was seen once. In the simulation, with a new quota every 2 s and a bare 400 for a tenth of 2,000 texts, the job ends within a minute. Real processes were not tried.
