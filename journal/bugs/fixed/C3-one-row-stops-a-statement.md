# C3. One row that always gets a 429 stops a statement for ever (C3b; C3a is K7)
Status: fixed
Found by: an independent tester (a model), on the call path
Test: `GoodRowsTest.aRowThatIsTurnedAwayForGoodEndsAQueryAndIsNamedByAJob`, `GoodRowsTest.aTextOverTheWholeTokenLimitFailsItsRowUnsent`

Part a is [K7](K7-text-over-the-token-limit.md). In part b, one row always got a 429, and each answered probe reset the clock of the wait. `Monitor` now also times the stretch in which rows are only
turned away, which probes do not end. After a minute it is an outage: a query fails 10 s later, and a job says what it waits for. The row is never made NULL, since a rate limit is not its fault. See [the shared design](C2-nulls-behind-a-cache.md).
