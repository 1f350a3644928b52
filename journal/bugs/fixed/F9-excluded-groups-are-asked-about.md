# F9. Groups that a plain filter excludes are asked about, if the join's other side has a model predicate
Status: fixed
Found by: an independent tester (a model), while reproducing a reviewer's suspicions
Test: `MovedCallsTest.groupsThatAPlainFilterExcludesAreNotAskedAbout`

**How it showed.** A plain filter left 1 team of 50, yet all 500 notes were sent, because an `ai_filter` stood beside that filter.

**Cause.** `SkipUnjoinedGroups.reduce` gives up if the other side has any call.

**Fix.** The groups are now restricted by the other side without its model predicates, which is read a second time. The test failed with "expected: 11L but was: 101L".
The rule still declines if that side would then run a cast or a division on rows that the model was to reject.
