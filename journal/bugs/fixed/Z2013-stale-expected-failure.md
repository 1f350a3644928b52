# Z2013. Z571 is recorded as fixed, but one of its tests is an expected failure
Status: fixed
Found by: an independent reviewer (a model), on the journal and the tests
Test: `MovedCallsTest.aPredicateHasOneOutcomeWhereItsSubqueryDropsRows`

The test asked that the plan run the predicate once. That was one way to fix [Z571](Z571-write-outside-pieces-loses-its-partners.md), and it [was dropped](Z382-predicate-runs-twice-under-a-subquery.md) because it made up to six times the calls.
The plan still runs it twice, and the table of outcomes makes both runs agree.

The test now checks what a user relies on. With the cache off, and a model that answers at random, no row gets a false count and no text is bought twice. Z571's own two tests cover the lost workers.
The product did not change, so the new test was not seen to fail.
