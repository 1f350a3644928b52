# Z6987. ai_confidence of a call that is a group's key fails with XX000
Status: open
Found by: an independent tester (a model), who tried to break the fixes of views
Test: `ConfidenceTest.aGroupsKeyHasOne`

`SELECT body, ai_classify(...), ai_confidence(ai_classify(...)) FROM t GROUP BY 1, 2` fails before any request, with "a model call or subquery was left in an expression". 0.6.0 does too.

The cause has not been traced. The finder suspects that the key's variable takes the call's place inside the confidence. Grouping by the confidence too works.
