# Y5. Two short freezes end a session that has temporary tables
Status: fixed
Found by: an independent tester (a model), on small leads
Test: `SessionLimitsTest.aSessionThatIsSeenBetweenTwoAbsencesKeepsItsTemporaryTables`

A session that was missing at two clean-ups, 30 minutes apart, was taken to have been missing in between. The keeper now looks for missing sessions
every 5 s, and one sighting spares their tables. Nothing is dropped while a live coordinator does not answer
([H15](H15-listings-silently-partial.md)).
