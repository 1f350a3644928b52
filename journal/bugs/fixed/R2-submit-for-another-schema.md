# R2. A SUBMIT for another schema is skipped, and WAIT says "committed"

Status: fixed
Found by: an independent reviewer (a model), on the design
Test: `JobNamesTest.theSameTextWithAnotherMeaningIsNoRetry`

A script that submitted one text under each tenant's search path filled only the first tenant's table. A retry was told by text
and parameters alone.

`JobDefinition.isRepeatedBy` also compares the time zone, and whether each [recorded name](F1-names-looked-up-again.md) would mean
the same to the new session. It does not bind the text, since a true retry comes after the job has made its table. For a job of
the earlier release it compares `search_path`. Any difference is 42710.

Cost: a retry from a client with another time zone, or with a new temporary table of the same name, is refused too.
