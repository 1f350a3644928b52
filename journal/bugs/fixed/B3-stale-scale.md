# B3. After a numeric column's scale grows, pgjdbc's pooled connections round its values to the old scale
Status: fixed
Found by: an independent tester (a model), on real drivers
Test: `SessionsTest.aPreparedStatementFollowsAColumnsNewScale`

After `numeric(5, 1)` became `numeric(9, 4)`, a prepared statement in pgjdbc gave 1.2 for 1.2345. The driver keeps a statement's description, and rounds to its scale.
`PortalRunner.sameColumns` compared names and types, but not modifiers, so the driver was never told. It now compares all that the description holds, which also covers the
length of a `varchar`. The driver then prepares the statement anew, at the cost of one round trip.
