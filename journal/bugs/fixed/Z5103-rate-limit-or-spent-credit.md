# Z5103. Rate limits and spent credit are confused
Status: fixed
Found by: an independent tester (a model), on other systems' reported faults
Test: `PhrasesTest.anErrorMeansWhatItsWordsSay`

Alibaba codes its limit for a minute as `insufficient_quota`, which failed the job. A 429 that said "Insufficient balance" made it wait. Both wordings are now known. An endless 429 in other words still holds a job, which quotes it.
